// Plays a channel from one position to its next discontinuity. Tracks, codecs and picture sizes can
// change there, which Media Source Extensions cannot follow, so the page starts another session.
import {clipPlaylist, parsePlaylist} from './playlist.js';
import {getTime, startupSeconds} from './timeline.js';

/** Further behind its target, as after a pause, playback does not catch up by itself. */
const maxCatchUpSeconds = 5;
const toleranceSeconds = 0.15;
const maxRateChange = 0.1;
/** How long the picture may stand still although later media has arrived. */
const stuckTimeoutSeconds = 1;

/** The buffer plays on through a lost connection or a server's failure, so only a refusal is final. */
function createLoadPolicy(firstByteTimeoutSeconds) {
  const retry = {maxNumRetry: Infinity, retryDelayMs: 250, maxRetryDelayMs: 1000};
  const shouldRetry = (_config, _count, _isTimeout, response) => !(response?.code >= 400 && response.code < 500);
  return {default: {maxTimeToFirstByteMs: firstByteTimeoutSeconds * 1000, maxLoadTimeMs: 20_000, timeoutRetry: retry, errorRetry: {...retry, shouldRetry}}};
}

/** Returns the directory of a variant's playlist, which stays the same across broadcasts. */
export const getLevelID = (level) => level.uri.split('/').at(-2);

function startPlayback(video, {isPaused}) {
  if (!isPaused) video.play().catch(() => {}); // If autoplay is refused, the controls remain.
}

export class Session {
  /** The variants, lowest first, and the entry at the playback position. */
  levels = [];
  fragment;
  isReloading = true;
  /** The session loads ahead of the target position, and plays once that has reached it. */
  isStarting = true;
  /** The first sequence number that the next session may play. It is set once this one is over. */
  nextSequence;
  timeline;

  #hls;
  #video;
  #channel;
  #preferences;
  #start;
  #startOffset = 0;
  /** The channel's position at the video's time 0. */
  #origin;
  #bufferedSequence = -1;
  #newestSequence;
  #progress = {currentTime: -1, time: getTime()};

  /** start is a result of Timeline.findStart. */
  constructor(video, channel, start, preferences) {
    const {quality, bandwidth} = this.#preferences = preferences;
    this.#video = video;
    this.#channel = channel;
    this.timeline = channel.timeline;
    this.#start = start;
    this.#origin = start.start;
    this.#newestSequence = channel.timeline.entries.at(-1).sequence;
    const hls = this.#hls = new Hls({
      autoStartLoad: false, backBufferLength: 30, liveDurationInfinity: true, preserveManualLevelOnError: true, abrEwmaDefaultEstimate: bandwidth,
      pLoader: this.#createPlaylistLoader(),
      manifestLoadPolicy: createLoadPolicy(13), playlistLoadPolicy: createLoadPolicy(13), fragLoadPolicy: createLoadPolicy(3),
    });
    hls.on(Hls.Events.MANIFEST_PARSED, () => {
      this.levels = hls.levels;
      const index = this.#findLevel(quality);
      if (index >= 0) hls.loadLevel = hls.startLevel = index;
      // The response may have been held. After a discontinuity that was reached in time, nothing is skipped.
      const lag = this.timeline.getTargetPosition() - start.start;
      this.#startOffset = lag < startupSeconds / 2 ? 0 : lag + startupSeconds;
      hls.startLoad(this.#startOffset);
    });
    hls.on(Hls.Events.FRAG_CHANGED, (_, {frag}) => {
      this.fragment = frag;
      this.#origin = (this.timeline.findEntry(frag.sn)?.start ?? this.#origin + frag.start) - frag.start;
    });
    hls.on(Hls.Events.FRAG_BUFFERED, (_, {frag}) => {
      this.#bufferedSequence = frag.sn;
      if (frag.sn > this.#newestSequence && !video.paused && !this.isBehind()) this.timeline.addDownload(frag.sn);
      this.#newestSequence = Math.max(this.#newestSequence, frag.sn);
      if (this.isStarting) this.update();
    });
    hls.on(Hls.Events.ERROR, (_, {fatal}) => fatal && this.#finish(this.#getSequence() + 1));
    hls.loadSource(channel.masterURL);
    hls.attachMedia(video);
  }

  #createPlaylistLoader() {
    const editResponse = (response, {type}) => {
      if (type !== 'level') return;
      const playlist = parsePlaylist(response.data);
      if (this.timeline === this.#channel.timeline) this.#channel.addPlaylist(playlist);
      const {text, hasEndTag} = clipPlaylist(playlist, this.#start.sequence);
      response.data = text;
      this.isReloading &&= !hasEndTag;
    };
    const reportError = ({code}) => {
      if (code === 0) this.#channel.status = 'unreachable';
    };
    return class extends Hls.DefaultConfig.loader {
      load(context, config, callbacks) {
        context.url = context.url.replace(/filled\.m3u8(?=\?|$)/, 'index.m3u8'); // It is never held: the page chooses its own buffer.
        super.load(context, config, {
          ...callbacks,
          onSuccess: (response, ...rest) => (editResponse(response, context), callbacks.onSuccess(response, ...rest)),
          onError: (error, ...rest) => (reportError(error), callbacks.onError(error, ...rest)),
        });
      }
    };
  }

  #findLevel(quality) {
    return this.levels.findIndex((level) => getLevelID(level) === quality);
  }

  #getSequence() {
    return this.fragment?.sn ?? this.#start.sequence;
  }

  #finish(nextSequence) {
    this.nextSequence ??= nextSequence;
    this.isReloading = false;
  }

  /** Selects the variant with this ID, or else the automatic choice. */
  selectQuality(quality) {
    this.#hls.nextLevel = this.#findLevel(quality);
  }

  getBandwidth() {
    return this.#hls.bandwidthEstimate;
  }

  getPosition() {
    return this.#origin + (this.#video.currentTime || this.#startOffset);
  }

  hasBroadcastEnded() {
    return this.timeline !== this.#channel.timeline || this.timeline.endedSequence >= this.#start.sequence;
  }

  isBehind() {
    return this.timeline.getTargetPosition() - this.getPosition() > maxCatchUpSeconds;
  }

  /** Steers toward the target position, and detects the session's end. The page calls it several times a second. */
  update() {
    const video = this.#video;
    if (video.paused || video.currentTime !== this.#progress.currentTime) this.#progress = {currentTime: video.currentTime, time: getTime()};
    const isMediaGone = this.timeline !== this.#channel.timeline || this.#getSequence() + 1 < this.timeline.entries[0].sequence;
    const isStuck = getTime() - this.#progress.time > stuckTimeoutSeconds && (isMediaGone || this.#bufferedSequence > this.#getSequence() + 1);
    if (video.ended) this.#finish(this.#hls.latestLevelDetails.endSN + 1);
    else if (video.error) this.#finish(this.#getSequence() + 1);
    else if (isStuck) this.#finish(this.#getSequence());

    const lag = this.timeline.getTargetPosition() - this.getPosition();
    if (this.isStarting && this.#bufferedSequence >= 0 && lag > -toleranceSeconds) {
      this.isStarting = false;
      startPlayback(video, this.#preferences);
    }
    const rateChange = Math.abs(lag) < toleranceSeconds || this.isBehind() ? 0 : Math.sign(lag) * (Math.abs(lag) > 1 ? maxRateChange : maxRateChange / 2);
    if (video.playbackRate !== 1 + rateChange) video.playbackRate = 1 + rateChange;
  }

  close() {
    this.#hls.destroy();
  }
}

/** Leaves everything to the browser's own HLS player, where there are no Media Source Extensions. */
export class NativeSession {
  levels = [];
  isReloading = false;
  nextSequence;

  constructor(video, channel, _start, preferences) {
    Object.assign(this, {video, timeline: channel.timeline});
    video.src = channel.masterURL;
    startPlayback(video, preferences);
  }

  getBandwidth() {}

  getPosition() {}

  hasBroadcastEnded() {
    return false;
  }

  isBehind() {
    return false;
  }

  update() {
    if (this.video.ended || this.video.error) this.nextSequence ??= this.timeline.entries.at(-1).sequence;
  }

  close() {
    this.video.removeAttribute('src');
    this.video.load();
  }
}
