// Chooses what plays, and describes it. Both players have the same methods.
//
// describe returns {obstacle} while nothing can play, which is a key of the page's notices. Otherwise it returns
// {state, delay, canGoLive}. getRange returns the positions {start, end, position} of the timeline, or undefined.
import {finalStatuses, tokenStatuses} from './channel.js';
import {LiveSession, NativeSession, RecordingSession} from './session.js';
import {segmentSeconds} from './timeline.js';

/** A seek stays this far from the oldest listed entry, which is about to leave the playlists. */
const windowMarginSeconds = segmentSeconds;
/** A seek that ends nearer to the target position returns to live. */
const liveMarginSeconds = 1.5;

/** Returns M:SS or H:MM:SS. */
export function formatSeconds(seconds) {
  const [hours, minutes, rest] = [seconds / 3600, seconds / 60 % 60, seconds % 60].map((value) => String(Math.floor(value)));
  return `${hours === '0' ? minutes : `${hours}:${minutes.padStart(2, '0')}`}:${rest.padStart(2, '0')}`;
}

class Player {
  session;
  /** The viewer's choices, and the measured bandwidth, outlive each session. */
  preferences = {quality: '', isPaused: false, bandwidth: undefined};

  constructor(video) {
    this.video = video;
    video.addEventListener('play', () => this.preferences.isPaused = false);
    // The element also pauses at a session's end.
    video.addEventListener('pause', () => this.preferences.isPaused ||= video.paused && !video.ended && !video.error && video.readyState > video.HAVE_NOTHING);
  }

  /** The last picture stays, as the poster, until the next session has one. */
  closeSession() {
    const {video} = this;
    if (this.session && video.videoWidth > 0 && !(this.session instanceof NativeSession)) {
      const canvas = Object.assign(document.createElement('canvas'), {width: 640, height: 640 * video.videoHeight / video.videoWidth});
      canvas.getContext('2d').drawImage(video, 0, 0, canvas.width, canvas.height);
      video.poster = canvas.toDataURL('image/jpeg');
    }
    this.session?.close();
    this.session = undefined;
  }

  startSession(SessionClass, ...parameters) {
    this.closeSession();
    this.session = new SessionClass(this.video, this.preferences, ...parameters);
  }

  /** Returns whether the video plays, or the viewer has paused it. */
  isPlayable() {
    const {session, video} = this;
    return session && !session.isOver() && !session.isStarting && (video.paused || video.readyState >= video.HAVE_FUTURE_DATA && video.playbackRate > 0);
  }

  selectQuality(quality) {
    this.preferences.quality = quality;
    if (this.session && !this.session.applyQuality()) this.restart();
  }
}

export class LivePlayer extends Player {
  channel;
  isStalled = false;
  /** What the viewer last saw of the channel: nothing, a broadcast, or its end. */
  #progress = 'nothing';
  /** The date at which a refusal has interrupted a viewer who had rewound, or undefined. */
  #resumeDate;

  constructor(video, channel) {
    super(video);
    this.channel = channel;
    video.addEventListener('loadeddata', () => this.#progress = 'broadcast');
    channel.follow(() => this.session?.isReloading && !this.session.isRefused);
    channel.probe(() => this.isStalled);
    channel.followRecording();
  }

  update() {
    const {channel, session} = this;
    session?.update();
    const isRecordingRefused = session instanceof RecordingSession && session.isRefused && session.isOver();
    if (isRecordingRefused) channel.rewindDate = undefined;
    if (session?.isShifted && (isRecordingRefused || tokenStatuses.includes(channel.status))) this.#resumeDate = session.timeline.computeDate(session.getPosition());
    if (isRecordingRefused || finalStatuses.includes(channel.status)) return this.closeSession();
    if (session && !session.isOver()) return;
    const {timeline} = channel;
    if (this.#resumeDate !== undefined) return this.#resumeSession();
    if (session && session.timeline !== timeline) return this.#startLiveSession(0);
    if (session) session.nextSequence ??= timeline.entries.at(-1).sequence; // Only a LiveSession knows where it ended.
    // A viewer who has rewound stays behind across a discontinuity, and when the media leaves the live playlists.
    const canContinue = session instanceof LiveSession && session.isShifted && !session.hasBroadcastEnded();
    if (canContinue && this.#startShiftedSession(Math.max(session.getPosition(), timeline.findEntry(session.nextSequence)?.start ?? -Infinity))) return;
    this.#startLiveSession(session?.nextSequence ?? 0);
  }

  /** Continues at resumeDate once the playlists and the recording are known. If neither has that date, a live session follows. */
  #resumeSession() {
    const {status, timeline, rewindDate} = this.channel;
    if (status !== 'ended' && (status !== 'live' || rewindDate === undefined)) return;
    this.#startShiftedSession(timeline.locateDate(this.#resumeDate));
    this.#resumeDate = undefined;
  }

  /** Returns whether the session plays the recording of a broadcast that has ended, which the channel's timeline no longer describes. */
  #isReplaying() {
    return this.session instanceof RecordingSession && this.session.hasBroadcastEnded();
  }

  /** Starts a session once the target position is listed. */
  #startLiveSession(minSequence) {
    const {channel} = this;
    const canStart = channel.status === 'live' || channel.status === 'ended'; // A broadcast may be shorter than the playback delay.
    const start = canStart && channel.timeline.findStart(minSequence);
    if (start && Hls.isSupported()) this.startSession(LiveSession, channel, start);
    else if (start) this.startSession(NativeSession, channel.masterURL, channel.timeline);
  }

  /** Returns false if neither the live playlists nor the recording have position. */
  #startShiftedSession(position) {
    const {channel} = this, {timeline} = channel, entry = timeline.findEntryAt(position), origin = timeline.locateDate(channel.rewindDate);
    const broadcast = {channel, timeline, newestSequence: timeline.entries.at(-1)?.sequence};
    if (this.#isReplaying()) this.startSession(RecordingSession, ...this.session.listRestartParameters(position));
    else if (entry && (position >= this.#getWindowStart() || !(position >= origin))) this.startSession(LiveSession, channel, entry, position);
    else if (position >= origin && position < timeline.getEnd()) this.startSession(RecordingSession, channel.rewindURL, origin, position, broadcast);
    else return false;
    return true;
  }

  #getWindowStart() {
    const {entries} = this.channel.timeline;
    return entries[0].start + (entries.length > 5 ? windowMarginSeconds : 0);
  }

  #getLivePosition() {
    return Math.min(this.channel.timeline.getTargetPosition(), this.channel.timeline.getEnd());
  }

  getRange() {
    const {session, channel: {timeline, rewindDate}} = this;
    if (this.#isReplaying()) return session.getRange();
    if (session?.timeline !== timeline || session instanceof NativeSession) return undefined;
    const end = this.#getLivePosition(), position = session.isShifted || this.video.paused ? Math.min(session.getPosition(), end) : end;
    return {start: Math.min(position, this.#getWindowStart(), ...[timeline.locateDate(rewindDate)].filter(Number.isFinite)), end, position};
  }

  seek(position) {
    if (!this.#isReplaying() && position > this.#getLivePosition() - liveMarginSeconds) this.goLive();
    else if (!this.session.seek(position)) this.#startShiftedSession(position);
  }

  goLive() {
    this.preferences.isPaused = false;
    if (this.session?.isShifted || this.video.paused) this.closeSession();
  }

  selectQuality(quality) {
    const {session} = this;
    if (!(session instanceof LiveSession) || session.isListed()) return super.selectQuality(quality);
    // Other variants of media that has left the live playlists are only in the recording.
    this.preferences.quality = quality;
    const isRecorded = session.timeline === this.channel.timeline && this.#startShiftedSession(session.getPosition());
    if (!isRecorded && !session.applyQuality({keepsBuffer: true})) this.closeSession();
  }

  restart() {
    if (!(this.session.isShifted && this.#startShiftedSession(this.session.getPosition()))) this.closeSession();
  }

  describe() {
    const obstacle = this.isPlayable() ? undefined : this.#findObstacle();
    this.isStalled = obstacle === 'buffering' && !this.session?.isStarting && !this.video.seeking || obstacle === 'interrupted';
    if (obstacle === 'ended') this.#progress = 'end';
    return obstacle ? {obstacle, canGoLive: obstacle === 'buffering' && this.session?.isShifted} : this.#describePlayback();
  }

  #findObstacle() {
    const {session, channel: {status, timeline}} = this;
    const isLoading = session && !session.isOver();
    if (status === 'offline') return this.#progress === 'nothing' ? status : 'ended';
    if (status === 'connecting' && timeline.entries.length === 0) return status;
    if (isLoading && session.isShifted && status === 'ended') return 'buffering';
    if (status !== 'live' && status !== 'connecting') return status;
    const isJoining = timeline.entries.length > 2;
    if (this.#progress !== 'broadcast' && !isJoining && !(isLoading && session.variants.length > 0)) return 'starting';
    return this.#isWaitingForBroadcaster(isLoading) ? 'interrupted' : 'buffering';
  }

  /** Returns whether the broadcaster's absence, and not the viewer's link or a server, has stopped playback. */
  #isWaitingForBroadcaster(isLoading) {
    const {session, channel} = this, {timeline} = channel;
    if (session?.timeline !== timeline) return channel.isBroadcasterLate();
    if (!isLoading) return channel.isBroadcasterLate() || timeline.runSequence >= session.nextSequence;
    const hasUnplayedSegment = session.getPosition() < timeline.getEnd() - segmentSeconds / 2;
    return !hasUnplayedSegment && channel.isBroadcasterLate();
  }

  /** Relates a session that plays or is paused to the live broadcast, if there is one. */
  #describePlayback() {
    const {session, channel, video: {paused}} = this, {timeline, isShifted} = session;
    if (session instanceof NativeSession) return {state: paused ? 'Paused' : 'Live'};
    if ((isShifted || paused) && session.hasBroadcastEnded()) {
      const canGoLive = channel.status === 'live' && channel.timeline.entries.at(-1)?.sequence > channel.timeline.endedSequence;
      return {state: paused ? 'Paused' : 'Ended', delay: canGoLive ? 'A new broadcast is live' : 'The broadcast has ended', canGoLive};
    }
    const position = session.getPosition();
    if (isShifted) return {state: paused ? 'Paused' : 'Behind', delay: `${formatSeconds(Math.max(0, this.#getLivePosition() - position))} behind live`, canGoLive: true};
    return {state: paused ? 'Paused' : 'Live', delay: `Delay ${(timeline.getBroadcasterPosition() - position).toFixed(1)} s`};
  }
}

export class RecordingPlayer extends Player {
  #recording;
  #position = 0;
  #duration = 0;

  constructor(video, recording) {
    super(video);
    this.#recording = recording;
    recording.follow();
  }

  update() {
    const {session, video} = this, recording = this.#recording;
    this.#position = session?.getPosition() ?? this.#position;
    this.#duration = session?.getDuration() || this.#duration;
    if (finalStatuses.includes(recording.status)) {
      this.closeSession();
    } else if (session?.isOver() && !video.ended) { // The next check finds the reason.
      this.closeSession();
      recording.status = 'connecting';
    } else if (session?.isRefused) { // The session continues unless the check is refused too.
      [session.isRefused, recording.status] = [false, 'connecting'];
    } else if (!session && recording.status === 'ready') {
      this.restart();
    }
  }

  restart() {
    if (Hls.isSupported()) this.startSession(RecordingSession, this.#recording.masterURL, 0, this.#position);
    else this.startSession(NativeSession, this.#recording.masterURL);
  }

  getRange() {
    return this.#duration ? {start: 0, end: this.#duration, position: Math.min(this.#position, this.#duration)} : undefined;
  }

  seek(position) {
    this.#position = position;
    if (this.session && !this.session.seek(position)) this.restart();
  }

  describe() {
    const {session, video} = this, {status} = this.#recording;
    if (!session) return {obstacle: status === 'ready' ? 'connecting' : status};
    const state = video.ended ? 'Ended' : !this.isPlayable() ? 'Buffering' : video.paused ? 'Paused' : 'Recording';
    return {state, delay: `${formatSeconds(this.#position)} / ${formatSeconds(this.#duration)}`};
  }
}
