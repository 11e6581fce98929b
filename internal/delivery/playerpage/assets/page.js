// Plays the channel that the last element of the page's path names.

const retryMilliseconds = 2000;
const gapExplanations = {
  shed: 'encoders are in short supply',
  deadline: 'this segment was not encoded in time',
  input: 'this segment could not be encoded',
};

const getElement = (id) => document.getElementById(id);
const video = getElement('video');
const quality = getElement('quality');
const channel = decodeURIComponent(location.pathname.split('/').at(-1));
const playlistURL = new URL(`../hls/${encodeURIComponent(channel)}/master.m3u8`, location.href).href;

let player; // The Hls instance. Absent while offline, and in a browser without Media Source Extensions.
let fragment; // The playlist entry at the playback position.
let retryTimer;

function showState(text) {
  getElement('state').textContent = text;
  getElement('state').classList.toggle('live', text === 'Live');
}

const getLevelName = (level) => level.name || level.uri.split('/').at(-2);

/**
 * Returns the variant that stands in for a gap. Its size is that of the decoded picture. Of two
 * variants with one size, it is the other one than the selected.
 */
function findFallback(selected) {
  const getDistance = (level) => Math.abs(level.width - video.videoWidth) + Math.abs(level.height - video.videoHeight) + (level === selected ? 0.5 : 0);
  return player.levels.reduce((best, level) => getDistance(level) < getDistance(best) ? level : best);
}

function showRendition() {
  const size = video.videoWidth ? `${video.videoWidth}×${video.videoHeight}` : 'nothing yet';
  const selected = fragment && player?.levels[fragment.level];
  const reason = fragment?.tagList.find(([name]) => name === 'EXT-X-SPARECAST-GAP')?.[1].replace('REASON=', '');
  const playing = selected && reason ? findFallback(selected) : selected;
  getElement('rendition').textContent = playing ? `${getLevelName(playing)} (${playing.width}×${playing.height})` : size;
  getElement('fallback').textContent = playing === selected ? '' : `instead of ${getLevelName(selected)}: ${gapExplanations[reason] ?? reason}`;
}

function listQualities() {
  const options = player.levels.map((level, index) => new Option(getLevelName(level), index));
  quality.replaceChildren(new Option('Auto', -1), ...options.reverse());
  quality.disabled = false;
}

/**
 * A MediaSource cannot gain a track. Where audio appears in a video-only stream, this plays what is
 * buffered and then continues with a new MediaSource.
 */
function resetMediaAtNewTrack(hls) {
  let isVideoOnly = false;
  hls.on(Hls.Events.BUFFER_CREATED, (_, {tracks}) => isVideoOnly = !tracks.audio);
  hls.on(Hls.Events.FRAG_PARSING_INIT_SEGMENT, (_, {tracks, frag}) => {
    if (!isVideoOnly || !tracks.audio) {
      return;
    }
    isVideoOnly = false;
    hls.stopLoad();
    const startSeconds = frag.start + 0.2; // A position at the boundary may select the earlier segment.
    video.addEventListener('waiting', () => {
      if (player === hls) {
        hls.detachMedia();
        hls.attachMedia(video);
        hls.startLoad(startSeconds);
        video.play().catch(() => {});
      }
    }, {once: true});
  });
}

function startPlayer() {
  if (!Hls.isSupported()) {
    video.src = playlistURL;
    // Chromium can fail on a live playlist that loads while paused. If autoplay is refused, the controls remain.
    video.play().catch(() => {});
    return;
  }
  player = new Hls({backBufferLength: 30});
  player.on(Hls.Events.MANIFEST_PARSED, listQualities);
  player.on(Hls.Events.FRAG_CHANGED, (_, {frag}) => {
    fragment = frag;
    showRendition();
  });
  player.on(Hls.Events.ERROR, (_, {fatal}) => fatal && restartLater('Reconnecting'));
  resetMediaAtNewTrack(player);
  player.loadSource(playlistURL);
  player.attachMedia(video);
}

function restartLater(state) {
  player?.destroy();
  player = fragment = undefined;
  quality.disabled = true;
  showState(state);
  showRendition();
  clearTimeout(retryTimer);
  retryTimer = setTimeout(startWhenLive, retryMilliseconds);
}

/** The playlists of an ended broadcast remain for a while; they are not played again. */
async function startWhenLive() {
  try {
    const response = await fetch(new URL('source/filled.m3u8', playlistURL));
    if (response.ok && !(await response.text()).includes('#EXT-X-ENDLIST')) {
      startPlayer();
    } else {
      restartLater({200: 'Offline', 404: 'Offline', 410: 'Disabled'}[response.status] ?? 'Reconnecting');
    }
  } catch {
    restartLater('Reconnecting');
  }
}

document.title = `${channel} · Sparecast`;
getElement('channel').textContent = channel;
getElement('playlist').href = playlistURL;
quality.addEventListener('change', () => player.nextLevel = Number(quality.value));
video.addEventListener('resize', showRendition);
video.addEventListener('playing', () => showState('Live'));
video.addEventListener('waiting', () => showState('Buffering'));
video.addEventListener('pause', () => video.ended || showState('Paused'));
video.addEventListener('ended', () => restartLater('Offline'));
video.addEventListener('error', () => restartLater('Reconnecting'));
startWhenLive();
