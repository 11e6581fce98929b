// Plays what the page's address names, and shows its state.
import {applyToken, parseAddress} from './address.js';
import {Channel, finalStatuses, Recording, tokenStatuses} from './channel.js';
import {Controls, getElement, setHidden} from './controls.js';
import {LivePlayer, RecordingPlayer} from './player.js';

const updateMilliseconds = 100;
const gapExplanations = {
  shed: 'encoders are in short supply',
  deadline: 'this segment was not encoded in time',
  input: 'this segment could not be encoded',
};
/** The state and its explanation, for each reason why nothing plays. */
const notices = {
  'connecting': ['Connecting', ''],
  'offline': ['Offline', 'This channel is offline. The video starts by itself when it goes live.'],
  'starting': ['Starting', 'The broadcast is about to start.'],
  'interrupted': ['Interrupted', 'Waiting for the broadcaster. The video continues by itself.'],
  'ended': ['Ended', 'The broadcast has ended. The next one starts here by itself.'],
  'unknown': ['Not found', 'There is no channel with this name. Check the address.'],
  'no-recording': ['Not found', 'There is no such recording. It may have been deleted, or hidden by a ban.'],
  'gone': ['Unavailable', 'This channel has been deleted or disabled.'],
  'refused': ['Private', 'This channel is private, and this link does not give access to it. Ask the site for a new link.'],
  'expired': ['Expired', 'This link has expired. Ask the site for a new link.'],
  'unreachable': ['Reconnecting', 'The connection was lost. Trying again…'],
  'buffering': ['Buffering', ''],
};

const video = getElement('video');
const {name, isRecording, masterURL} = parseAddress(location);
const media = new (isRecording ? Recording : Channel)(masterURL);
const player = new (isRecording ? RecordingPlayer : LivePlayer)(video, media);
const controls = new Controls(player);

function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text; // A screen reader announces each change.
}

/**
 * Returns the variant of the picture on screen, by its size: the player reports a switch up to a segment
 * early. Of two variants with one size, it is the selected one, or for a gap the other.
 */
function findPlayingVariant(selected, isGap) {
  const getDistance = (variant) => {
    const differences = [variant.width - video.videoWidth, variant.height - video.videoHeight].map(Math.abs);
    // Pixels that are not square change only one dimension.
    return 1e4 * Math.min(...differences) + Math.max(...differences) + ((variant === selected) === isGap ? 0.5 : 0);
  };
  return player.session.variants.reduce((best, variant) => getDistance(variant) < getDistance(best) ? variant : best);
}

function showRendition(hasNotice) {
  const {session} = player;
  const isPlaying = !hasNotice && session !== undefined && (video.videoWidth > 0 || Boolean(session.isAudioOnly));
  const selected = isPlaying ? session.getSelectedVariant() : undefined;
  const reason = selected && session.findGapReason();
  const playing = selected && findPlayingVariant(selected, Boolean(reason));
  const size = `${video.videoWidth}×${video.videoHeight}`;
  getElement('playing').classList.toggle('empty', !isPlaying);
  setText('rendition', session?.isAudioOnly ? 'audio only' : playing ? `${playing.name} (${size})` : size);
  setText('fallback', playing === selected || !reason ? '' : `instead of ${selected.name}: ${gapExplanations[reason] ?? reason}`);
}

function update() {
  player.update();
  const {obstacle, canGoLive = false, delay = '', state = notices[obstacle][0]} = player.describe();
  const notice = notices[obstacle]?.[1] ?? '';
  setText('state', state);
  setText('notice', notice);
  setText('delay', delay);
  getElement('player').dataset.state = state;
  setHidden('go-live', !canGoLive);
  setHidden('unmute', !video.muted || notice !== '' || !player.session);
  if (finalStatuses.includes(media.status)) video.removeAttribute('poster'); // It holds the last picture.
  if (player.channel && player.session && !video.poster) video.poster = applyToken(new URL('thumbnail.jpg', masterURL));
  showRendition(notice !== '');
  controls.update();
}

document.title = `${name} · Sparecast`;
getElement('channel').textContent = name;
getElement('playlist').href = applyToken(masterURL);
addEventListener('hashchange', () => {
  getElement('playlist').href = applyToken(masterURL);
  if (tokenStatuses.includes(media.status)) media.status = 'connecting';
});
for (const type of ['seeked', 'ended']) video.addEventListener(type, update);
setInterval(update, updateMilliseconds);
