// Follows a channel: whether it is live, and its timeline.
import {parsePlaylist} from './playlist.js';
import {getTime, segmentSeconds, Timeline} from './timeline.js';

const retryMilliseconds = 1000;
/** A server answers a blocking reload within 12 s. */
const timeoutMilliseconds = 15_000;

/** While a player reloads a playlist, the source is followed for only two segments of each period. */
const periodSeconds = 40;

const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

export class Channel {
  /** One of connecting, live, ended, offline, unknown, gone and unreachable. */
  status = 'connecting';
  timeline = new Timeline();

  constructor(masterURL) {
    this.masterURL = masterURL;
  }

  addPlaylist(playlist) {
    this.status = playlist.isEnded ? 'ended' : 'live';
    if (this.timeline.isRestartedBy(playlist)) this.timeline = new Timeline();
    this.timeline.addPlaylist(playlist);
  }

  /** Reloads the source playlist, whose listings locate the broadcaster. It pauses because a browser has few connections per host. */
  async follow(isPlayerReloading) {
    for (;;) {
      if (isPlayerReloading() && getTime() % periodSeconds > 2 * segmentSeconds) await sleep(retryMilliseconds / 10);
      else if (!await this.#reloadSource()) await sleep(retryMilliseconds);
    }
  }

  /** Returns whether the next reload can block. */
  async #reloadSource() {
    const url = new URL('source/index.m3u8', this.masterURL);
    const newestSequence = this.timeline.entries.at(-1)?.sequence;
    if (this.status === 'live') url.searchParams.set('_HLS_msn', newestSequence + 1);
    // While the broadcaster is away, a blocking reload gets 503, or times out because a proxy retries it.
    const otherStatus = url.search ? 'connecting' : 'unreachable';
    try {
      const response = await fetch(url, {cache: 'no-store', signal: AbortSignal.timeout(timeoutMilliseconds)});
      const text = await response.text();
      if (response.ok) {
        this.addPlaylist(parsePlaylist(text));
        return this.status === 'live';
      }
      if (response.status < 500) this.timeline = new Timeline(); // A channel that is created again counts from 0.
      this.status = {404: text.includes('offline') ? 'offline' : 'unknown', 410: 'gone'}[response.status] ?? otherStatus;
    } catch (error) {
      this.status = error.name === 'TimeoutError' ? otherStatus : 'unreachable';
    }
    return false;
  }
}
