// The media's URLs, from the page's: /watch/CHANNEL[?recording=ID][#token=TOKEN]. A fragment reaches no server's log.

const getChannelName = ({pathname}) => decodeURIComponent(pathname.split('/').at(-1));
const getChannelURL = (pageURL) => new URL(`../hls/${encodeURIComponent(getChannelName(pageURL))}/`, pageURL.href).href;

/** Returns url with the page's current playback token, so that a site can renew that during playback. */
export function applyToken(url) {
  const token = new URLSearchParams(globalThis.location?.hash.slice(1)).get('token');
  if (!token) return url;
  const base = getChannelURL(location);
  return String(url).replace(/\/t~[^/]*/, '').replace(base, () => `${base}t~${encodeURIComponent(token)}/`);
}

export function parseAddress(pageURL) {
  const recording = new URLSearchParams(pageURL.search).get('recording');
  const masterURL = `${getChannelURL(pageURL)}${recording ? `r~${encodeURIComponent(recording)}/` : ''}master.m3u8`;
  return {name: getChannelName(pageURL), isRecording: Boolean(recording), masterURL};
}
