// A session plays from one position until it is over. Tracks, codecs and picture sizes can change at a live
// discontinuity, which Media Source Extensions cannot follow, so the player starts another session there.
import {applyToken} from './address.js';
import {clipPlaylist, formatPlaylist, parsePlaylist} from './playlist.js';
import {listBufferedRanges, startPlayback, Stream} from './stream.js';
import {getTime, startupSeconds} from './timeline.js';

/** After a pause that leaves it further behind its target, playback does not catch up by itself. */
const maxCatchUpSeconds = 5;
/** Further ahead of its target, as when a broadcast loses its parts, playback waits once instead of stalling repeatedly. */
const maxLeadSeconds = 2;
const maxHoleSeconds = 1;
const toleranceSeconds = 0.15;
const maxRateChange = 0.1;
/** How long the picture may stand still although later media has arrived. */
const stuckTimeoutSeconds = 1;
/** How long a playlist's end tag may wait for hls.js to load the last part. */
const endTagTimeoutSeconds = 1.5;

/** Corrects two faults of hls.js at the first segment of a playlist with parts. It has no option for either. */
function patchPartLoading({streamController}) {
  const {fragmentTracker} = streamController;
  const shouldLoadParts = streamController.shouldLoadParts.bind(streamController);
  const detectEvictedFragments = fragmentTracker.detectEvictedFragments.bind(fragmentTracker);
  // If the open segment is about as long as the first, hls.js would load the first whole, and then wait until the open one is complete.
  streamController.shouldLoadParts = (details, bufferEnd) => details?.partList?.[0].fragment.sn <= details?.startSN || shouldLoadParts(details, bufferEnd);
  // It takes an appended part's sequence number 0 for none, marks that segment's parts as evicted, and would append them again.
  fragmentTracker.detectEvictedFragments = (stream, timeRanges, playlistType, fragment, part, ...rest) => {
    if (part?.fragment.sn !== 0) detectEvictedFragments(stream, timeRanges, playlistType, fragment, part, ...rest);
  };
}

/** Plays the live playlists up to their next discontinuity. */
export class LiveSession extends Stream {
  isReloading = true;
  /** The session plays once it has media, unless it is far ahead of the target position. */
  isStarting = true;
  /** Whether the viewer has rewound or paused. Otherwise playback follows the target position. */
  isShifted;
  /** The first sequence number that the next session may play. It is set once this one is over. */
  nextSequence;
  timeline;

  #channel;
  #start;
  #runSequence;
  #startPosition;
  /** The channel's position at the video's time 0. The first playlist sets it. */
  #origin;
  #bufferedSequence = -1;
  /** The index of the last buffered part of that segment, or Infinity if it was loaded whole. */
  #bufferedPartIndex;
  /** When a playlist first showed the session's end. */
  #endTime;
  /** Media from this position on was not listed when the session began, and has not been loaded. */
  #awaitedPosition;
  /** The level that is loaded once a segment after sequence has been buffered, or undefined. */
  #pendingSwitch;
  #progress = {currentTime: -1, time: getTime()};

  /** start is the entry that holds position. Without a position, the session follows the broadcaster. */
  constructor(video, preferences, channel, start, position) {
    // The browser evicts played media. With backBufferLength, hls.js can forget a segment's loaded parts, and then stops after it.
    super(video, preferences, {liveDurationInfinity: true});
    patchPartLoading(this.hls);
    this.#channel = channel;
    this.timeline = channel.timeline;
    this.#start = start;
    this.#runSequence = this.timeline.findRunStart(start).sequence;
    this.isShifted = position !== undefined;
    this.#startPosition = position ?? start.start;
    this.#awaitedPosition = this.timeline.getEnd();
    this.hls.on(Hls.Events.FRAG_CHANGED, (_, {frag}) => {
      this.#origin = (this.timeline.findEntry(frag.sn)?.start ?? this.#origin + frag.start) - frag.start;
    });
    this.hls.on(Hls.Events.FRAG_BUFFERED, (_, {frag, part}) => this.#addDownload(frag, part));
    this.hls.on(Hls.Events.ERROR, (_, {fatal, frag, response}) => {
      // A public channel also lists the segments that it saved while signed. hls.js would retry one for over 15 s.
      if (frag && response?.code === 403 && (this.isStarting || video.seeking)) this.#finish(frag.sn + 1);
      else if (fatal) this.#finish(this.#getSequence() + 1);
    });
    this.load(channel.masterURL, -1);
  }

  /** index.m3u8 is never held: the page chooses its own buffer. */
  editMultivariant(text) {
    return text.replaceAll(/filled\.m3u8$/gm, 'index.m3u8');
  }

  editMedia(text) {
    const playlist = parsePlaylist(text), {timeline} = this;
    const clipped = clipPlaylist(playlist, this.#runSequence);
    if (timeline === this.#channel.timeline && this.#channel.addPlaylist(playlist) && !clipped.isEnded) timeline.partHoldBack = playlist.partHoldBack;
    this.isReloading &&= !clipped.isEnded;
    if (this.#origin === undefined && clipped.entries[0]?.uri) this.#locateStart(clipped.entries);
    const isEnded = clipped.isEnded && !this.#awaitsLastPart(clipped.entries.at(-1));
    return formatPlaylist({...clipped, isEnded}, this.#startPosition - this.#origin || 0);
  }

  /** After an end tag, hls.js does not resume a segment of which it has loaded some parts. */
  #awaitsLastPart(lastEntry) {
    this.#endTime ??= getTime();
    if (!lastEntry?.partCount || getTime() - this.#endTime > endTagTimeoutSeconds) return false;
    if (this.#bufferedSequence === lastEntry.sequence) return this.#bufferedPartIndex < lastEntry.partCount - 1;
    return this.hls.inFlightFragments.main.frag?.sn === lastEntry.sequence;
  }

  #locateStart(entries) {
    const {timeline} = this, known = entries.find(({sequence}) => timeline.findEntry(sequence));
    const earlierSeconds = entries.slice(0, entries.indexOf(known)).reduce((sum, {duration}) => sum + duration, 0);
    this.#origin = known ? timeline.findEntry(known.sequence).start - earlierSeconds : this.#start.start;
    // The response may have been held. After a discontinuity that was reached in time, nothing is skipped.
    const target = timeline.getTargetPosition();
    if (!this.isShifted) this.#startPosition = target - this.#origin < startupSeconds ? this.#origin : target + startupSeconds;
    this.#startPosition = Math.max(this.#startPosition, this.#origin);
    this.video.currentTime = this.#startPosition - this.#origin; // hls.js would seek only after the segment's first picture has appeared.
  }

  reportError(code) {
    if (code === 0) this.#channel.status = 'unreachable';
  }

  #addDownload(fragment, part) {
    this.#bufferedSequence = fragment.sn;
    this.#bufferedPartIndex = part?.index ?? Infinity;
    const position = this.timeline.findEntry(fragment.sn)?.start + (part?.fragOffset ?? 0);
    if (position > this.#awaitedPosition - toleranceSeconds) {
      if (!this.video.paused && !this.isShifted) this.timeline.addDownload(fragment.sn, position);
      this.#awaitedPosition = position + (part ?? fragment).duration;
    }
    this.#applyPendingSwitch();
    if (this.isStarting) this.update();
  }

  #getSequence() {
    return this.fragment?.sn ?? this.#start.sequence;
  }

  #finish(nextSequence) {
    this.nextSequence ??= nextSequence;
    this.isReloading = false;
  }

  isOver() {
    return this.nextSequence !== undefined;
  }

  getPosition() {
    return this.video.currentTime ? this.#origin + this.video.currentTime : this.#startPosition;
  }

  hasBroadcastEnded() {
    return this.timeline !== this.#channel.timeline || this.timeline.endedSequence >= this.#start.sequence;
  }

  /** Returns whether the playlists still have the media at the playback position. */
  isListed() {
    return this.timeline === this.#channel.timeline && this.getPosition() >= this.timeline.entries[0].start;
  }

  /** A buffer of parts is short, and hls.js can leave a hole where it discards some of it. */
  applyQuality(options) {
    return super.applyQuality({keepsBuffer: this.timeline.partHoldBack > 0 && !this.isShifted, ...options});
  }

  /**
   * hls.js loads the new level's parts from an earlier keyframe. If they replace the GOP that is being decoded, Chromium
   * shows nothing from the old buffer's end to the next keyframe. So the switch waits for a segment's first part.
   */
  switchLevel(level, keepsBuffer) {
    this.#pendingSwitch = keepsBuffer && this.timeline.partHoldBack > 0 ? {level, sequence: this.#bufferedSequence} : undefined;
    if (this.#pendingSwitch) this.#applyPendingSwitch();
    else super.switchLevel(level, keepsBuffer);
  }

  #applyPendingSwitch() {
    // A stalled video does not wait, since its link may be too slow for the rest of the segment.
    const pending = this.#pendingSwitch, isPlayable = this.video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
    if (!pending || this.#bufferedSequence <= pending.sequence && isPlayable) return;
    this.#pendingSwitch = undefined;
    super.switchLevel(pending.level, true);
  }

  /** Returns false if position is neither buffered nor in this session's playlists. */
  seek(position) {
    const time = position - this.#origin, details = this.hls.latestLevelDetails;
    const isBuffered = listBufferedRanges(this.video).some(({start, end}) => time >= start && time < end);
    if (this.isOver() || !(isBuffered || time >= details?.fragmentStart && time < details.edge)) return false;
    this.isShifted = true;
    this.video.currentTime = time;
    return true;
  }

  /** Steers toward the target position, and detects the session's end. The player calls it several times a second. */
  update() {
    const {video, timeline} = this;
    this.#completeSeek();
    this.#applyPendingSwitch();
    if (video.paused || video.playbackRate === 0 || video.currentTime !== this.#progress.currentTime) this.#progress = {currentTime: video.currentTime, time: getTime()};
    const isMediaGone = this.isRefused || timeline !== this.#channel.timeline || this.#getSequence() + 1 < timeline.entries[0].sequence;
    const isStuck = getTime() - this.#progress.time > stuckTimeoutSeconds && (isMediaGone || !video.seeking && this.#hasLaterMedia());
    if (video.ended || this.#isAtEnd()) this.#finish(this.hls.latestLevelDetails.endSN + 1);
    else if (video.error || this.isRefused && this.isStarting) this.#finish(this.#getSequence() + 1);
    else if (isStuck) this.#finish(this.#getSequence());

    const lag = timeline.getTargetPosition() - this.getPosition();
    this.isShifted ||= video.paused && !video.ended && !this.isStarting && lag > maxCatchUpSeconds;
    if (this.isStarting && this.#bufferedSequence >= 0 && !video.seeking && (this.isShifted || lag > -startupSeconds - toleranceSeconds)) {
      this.isStarting = false;
      startPlayback(video, this.preferences);
    }
    const rate = this.#chooseRate(lag);
    if (video.playbackRate !== rate) video.playbackRate = rate;
  }

  /**
   * The element never ends if the last part was not loaded within endTagTimeoutSeconds. And a stall
   * leaves the last frames unplayed, which would show briefly once the end is known.
   */
  #isAtEnd() {
    const {latestLevelDetails: details, mainForwardBufferInfo: buffer, inFlightFragments} = this.hls;
    return details?.live === false && !this.video.paused && !this.video.seeking && this.#bufferedSequence === details.endSN
      && buffer?.len < startupSeconds && ['IDLE', 'ENDED'].includes(inFlightFragments.main.state);
  }

  /** Returns whether a later segment is buffered, or is listed while hls.js loads nothing. */
  #hasLaterMedia() {
    const {latestLevelDetails: details, mainForwardBufferInfo: buffer, inFlightFragments} = this.hls;
    return this.#bufferedSequence > this.#getSequence() + 1
      || details?.edge - buffer?.end > maxHoleSeconds && buffer.len < startupSeconds && !inFlightFragments.main.state.startsWith('FRAG_LOADING') && Boolean(details.partList);
  }

  /** With B-frames, a segment's first picture is after its start. A seek between them would wait for ever. */
  #completeSeek() {
    const {video} = this, nextStart = listBufferedRanges(video).find(({end}) => end > video.currentTime)?.start;
    if (video.seeking && nextStart > video.currentTime && nextStart < video.currentTime + maxHoleSeconds) video.currentTime = nextStart + 0.001;
  }

  #chooseRate(lag) {
    if (Math.abs(lag) < toleranceSeconds || this.isShifted && lag > 0) return 1;
    if (lag < -maxLeadSeconds && this.isReloading && this.timeline.runSequence <= this.#runSequence) return 0;
    return 1 + Math.sign(lag) * (Math.abs(lag) > 1 ? maxRateChange : maxRateChange / 2);
  }
}

/** Plays a recording or a clip. Its first entry is at the position origin. */
export class RecordingSession extends Stream {
  isShifted = true;
  isStarting = true;
  hasFailed = false;
  #url;
  #origin;
  #startPosition;
  #broadcast;

  /** broadcast is set for a viewer who has rewound a channel. It holds the channel, its timeline and its newestSequence at that time. */
  constructor(video, preferences, url, origin, position, broadcast) {
    super(video, preferences, {backBufferLength: 30});
    [this.#url, this.#origin, this.#startPosition, this.#broadcast] = [url, origin, position, broadcast];
    this.timeline = broadcast?.timeline;
    this.hls.once(Hls.Events.FRAG_BUFFERED, () => {
      this.isStarting = false;
      startPlayback(video, preferences);
    });
    this.hls.on(Hls.Events.ERROR, (_, {fatal}) => this.hasFailed ||= fatal);
    this.load(url, position - origin);
  }

  isOver() {
    return this.hasFailed || this.video.ended || this.video.error !== null;
  }

  getPosition() {
    return this.video.currentTime ? this.#origin + this.video.currentTime : this.#startPosition;
  }

  getDuration() {
    return this.hls.latestLevelDetails?.edge ?? 0;
  }

  hasBroadcastEnded() {
    return this.timeline !== this.#broadcast.channel.timeline || this.timeline.endedSequence >= this.#broadcast.newestSequence;
  }

  getRange() {
    const position = this.getPosition();
    return {start: this.#origin, end: Math.max(position, this.#origin + this.getDuration()), position};
  }

  /** Returns the constructor's last parameters for a session of the same recording at position. */
  listRestartParameters(position) {
    return [this.#url, this.#origin, position, this.#broadcast];
  }

  seek(position) {
    const time = position - this.#origin;
    if (this.hasFailed || this.isStarting || time < 0 || time > this.getDuration()) return false;
    this.#startPosition = position;
    this.video.currentTime = time;
    return true;
  }

  update() {}
}

/** Leaves everything to the browser's own HLS player, where there are no Media Source Extensions. */
export class NativeSession {
  variants = [];

  constructor(video, preferences, url, timeline) {
    Object.assign(this, {video, timeline});
    video.src = applyToken(url);
    startPlayback(video, preferences);
  }

  isOver() {
    return this.video.ended || this.video.error !== null;
  }

  getPosition() {
    return this.video.currentTime;
  }

  getDuration() {
    return Number.isFinite(this.video.duration) ? this.video.duration : 0;
  }

  getSelectedVariant() {}

  seek(position) {
    this.video.currentTime = position;
    return true;
  }

  update() {}

  close() {
    this.video.removeAttribute('src');
    this.video.load();
  }
}
