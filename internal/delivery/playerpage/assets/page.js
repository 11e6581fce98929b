// Plays the channel that the last element of the page's path names.
import {Channel} from './channel.js';
import {getLevelID, NativeSession, Session} from './session.js';
import {segmentSeconds} from './timeline.js';

const updateMilliseconds = 100;
const gapExplanations = {
  shed: 'encoders are in short supply',
  deadline: 'this segment was not encoded in time',
  input: 'this segment could not be encoded',
};
/** The state and its explanation, for each reason why nothing plays. */
const notices = {
  connecting: ['Connecting', ''],
  offline: ['Offline', 'This channel is offline. The video starts by itself when it goes live.'],
  starting: ['Starting', 'The broadcast is about to start.'],
  interrupted: ['Interrupted', 'Waiting for the broadcaster. The video continues by itself.'],
  ended: ['Ended', 'The broadcast has ended. The next one starts here by itself.'],
  unknown: ['Not found', 'There is no channel with this name. Check the address.'],
  gone: ['Unavailable', 'This channel has been deleted or disabled.'],
  unreachable: ['Reconnecting', 'The connection was lost. Trying again…'],
  buffering: ['Buffering', ''],
};

const getElement = (id) => document.getElementById(id);
const video = getElement('video');
const qualityMenu = getElement('quality');
const name = decodeURIComponent(location.pathname.split('/').at(-1));
const channel = new Channel(new URL(`../hls/${encodeURIComponent(name)}/master.m3u8`, location.href).href);

/** The viewer's choices, and the measured bandwidth, outlive each session. */
const preferences = {quality: '', isPaused: false, bandwidth: undefined};
let session;
/** What the viewer last saw of the channel: nothing, a broadcast, or its end. */
let progress = 'nothing';
let isStalled = false;

function closeSession() {
  preferences.bandwidth = session?.getBandwidth() ?? preferences.bandwidth;
  session?.close();
  session = undefined;
}

/** Starts a session once the target position is listed. Until then, the previous one's last picture stays. */
function startSessionIfReady() {
  const canStart = channel.status === 'live' || channel.status === 'ended'; // A broadcast may be shorter than the playback delay.
  const start = canStart && channel.timeline.findStart(session?.timeline === channel.timeline ? session.nextSequence : 0);
  if (!start) return;
  closeSession();
  session = new (Hls.isSupported() ? Session : NativeSession)(video, channel, start, preferences);
}

/** Returns a key of notices, or undefined while the video plays or the viewer has paused it. */
function findObstacle() {
  const isPlayable = session && session.nextSequence === undefined;
  if (isPlayable && !session.isStarting && (video.paused || video.readyState >= video.HAVE_FUTURE_DATA)) return undefined;
  const {status, timeline} = channel;
  if (status === 'offline') return progress === 'nothing' ? status : 'ended';
  if (status === 'connecting' && timeline.entries.length === 0) return status;
  if (status !== 'live' && status !== 'connecting') return status;
  if (isPlayable && session.levels.length === 0 && progress !== 'broadcast') return 'starting';
  const isJoining = !timeline.isLocated && timeline.entries.length > 2;
  if (!isPlayable && !isJoining && progress !== 'broadcast') return 'starting';
  return isWaitingForBroadcaster(isPlayable) ? 'interrupted' : 'buffering';
}

/** Returns whether the broadcaster's absence, and not the viewer's link or a server, has stopped playback. */
function isWaitingForBroadcaster(isPlayable) {
  const {timeline} = channel;
  if (session?.timeline !== timeline) return channel.isBroadcasterLate();
  if (!isPlayable) return channel.isBroadcasterLate() || timeline.entries.some(({sequence, isDiscontinuity}) => isDiscontinuity && sequence >= session.nextSequence);
  const hasUnplayedSegment = session.getPosition() < timeline.getEnd() - segmentSeconds / 2;
  return !hasUnplayedSegment && channel.isBroadcasterLate();
}

function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text; // A screen reader announces each change.
}

const formatSeconds = (seconds) => `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, '0')}`;
const getLevelName = (level) => level.name || getLevelID(level);

/** Relates a session that plays or is paused to the live broadcast, if there is one. */
function describePlayback() {
  const isBehind = session.isBehind(), {timeline} = session;
  if ((isBehind || video.paused) && session.hasBroadcastEnded()) {
    const canGoLive = channel.status === 'live' && channel.timeline.entries.at(-1)?.sequence > channel.timeline.endedSequence;
    return {state: video.paused ? 'Paused' : 'Ended', delay: canGoLive ? 'A new broadcast is live' : 'The broadcast has ended', canGoLive};
  }
  const delaySeconds = Math.max(0, Math.min(timeline.getTargetPosition(), timeline.getEnd()) - session.getPosition());
  return {state: video.paused ? 'Paused' : isBehind ? 'Behind' : 'Live', delay: isBehind ? `${formatSeconds(delaySeconds)} behind live` : '', canGoLive: isBehind};
}

function showState(obstacle) {
  const {state, notice = '', delay = '', canGoLive} = obstacle ? {state: notices[obstacle][0], notice: notices[obstacle][1]} : describePlayback();
  setText('state', state);
  setText('notice', notice);
  setText('delay', delay);
  getElement('state').classList.toggle('live', state === 'Live');
  getElement('go-live').hidden = !canGoLive;
  getElement('unmute').hidden = !video.muted || notice !== '' || !session;
  video.controls = notice === '' && session !== undefined;
}

/**
 * Returns the variant of the picture on screen, by its size: the player reports a switch up to a segment
 * early. Of two variants with one size, it is the selected one, or for a gap the other.
 */
function findPlayingLevel(selected, isGap) {
  const getDistance = (level) => {
    const differences = [level.width - video.videoWidth, level.height - video.videoHeight].map(Math.abs);
    // Pixels that are not square change only one dimension.
    return 1e4 * Math.min(...differences) + Math.max(...differences) + ((level === selected) === isGap ? 0.5 : 0);
  };
  return session.levels.reduce((best, level) => getDistance(level) < getDistance(best) ? level : best);
}

function showRendition(hasPicture) {
  const fragment = hasPicture ? session.fragment : undefined;
  const selected = fragment && session.levels[fragment.level];
  const reason = fragment?.tagList.find(([tag]) => tag === 'EXT-X-SPARECAST-GAP')?.[1].replace('REASON=', '');
  const playing = selected && findPlayingLevel(selected, Boolean(reason));
  const size = `${video.videoWidth}×${video.videoHeight}`;
  getElement('playing').hidden = !hasPicture;
  setText('rendition', playing ? `${getLevelName(playing)} (${size})` : size);
  setText('fallback', playing === selected || !reason ? '' : `instead of ${getLevelName(selected)}: ${gapExplanations[reason] ?? reason}`);
}

function showQualities() {
  const levels = session?.levels ?? [];
  qualityMenu.disabled = levels.length === 0;
  if (levels.length === 0 || qualityMenu.levels === levels) return;
  qualityMenu.levels = levels;
  const createOption = (level) => new Option(getLevelName(level), getLevelID(level), false, getLevelID(level) === preferences.quality);
  qualityMenu.replaceChildren(new Option('Auto', ''), ...levels.map(createOption).reverse());
}

function update() {
  session?.update();
  if (channel.status === 'gone') closeSession();
  if (!session || session.nextSequence !== undefined) startSessionIfReady();
  const obstacle = findObstacle();
  isStalled = obstacle === 'buffering' && !session?.isStarting || obstacle === 'interrupted';
  if (obstacle === 'ended') progress = 'end';
  showState(obstacle);
  showRendition(video.videoWidth > 0 && !notices[obstacle]?.[1] && session !== undefined);
  showQualities();
}

function goLive() {
  closeSession();
  update();
}

document.title = `${name} · Sparecast`;
getElement('channel').textContent = name;
getElement('playlist').href = channel.masterURL;
getElement('unmute').addEventListener('click', () => video.muted = false);
getElement('go-live').addEventListener('click', () => {
  preferences.isPaused = false;
  goLive();
});
qualityMenu.addEventListener('change', () => {
  preferences.quality = qualityMenu.value;
  // Other variants of media that has left the playlists cannot be loaded.
  if (session.timeline !== channel.timeline || session.getPosition() < session.timeline.entries[0].start) goLive();
  else session.selectQuality(preferences.quality);
});
video.addEventListener('play', () => preferences.isPaused = false);
// The element also pauses at a session's end.
video.addEventListener('pause', () => preferences.isPaused ||= video.paused && !video.ended && !video.error && video.readyState > video.HAVE_NOTHING);
video.addEventListener('loadeddata', () => progress = 'broadcast');
video.addEventListener('ended', update);
setInterval(update, updateMilliseconds);
channel.follow(() => session?.isReloading);
channel.probe(() => isStalled);
