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
  /** The latest source playlist: its entries, and the time of its request. */
  #source = {entries: [], requestTime: -Infinity};

  constructor(masterURL) {
    this.masterURL = masterURL;
  }

  /** Adds a playlist of the current timeline. That of an earlier broadcast says nothing about the status. */
  addPlaylist(playlist) {
    if (this.timeline.addPlaylist(playlist) || this.timeline.entries.length === 0) this.status = playlist.isEnded ? 'ended' : 'live';
  }

  /** A channel that was created again counts from 0, but shares no URI with its predecessor. */
  addSourcePlaylist(playlist, requestTime) {
    const known = this.#source.entries, {entries} = playlist;
    const isSameChannel = !(entries[0]?.sequence <= known.at(-1)?.sequence) || entries.some(({uri}) => known.some((entry) => entry.uri === uri));
    if (!isSameChannel) this.timeline = new Timeline();
    this.#source = {entries, requestTime: Math.max(requestTime, this.#source.requestTime)};
    this.addPlaylist(playlist);
  }

  /** Returns whether a server has confirmed that a segment is overdue. A slow link also delays listings, so silence proves nothing. */
  isBroadcasterLate() {
    const positionAtRequest = this.timeline.getBroadcasterPosition() - (getTime() - this.#source.requestTime);
    return positionAtRequest - this.timeline.getEnd() > 2 * segmentSeconds;
  }

  /** Reloads the source playlist, whose listings locate the broadcaster. It pauses because a browser has few connections per host. */
  async follow(isPlayerReloading) {
    for (;;) {
      if (isPlayerReloading() && getTime() % periodSeconds > 2 * segmentSeconds) await sleep(retryMilliseconds / 10);
      else if (!await this.#reloadSource(this.status === 'live')) await sleep(retryMilliseconds);
    }
  }

  /** Asks for the source playlist while playback is stalled, because a blocking reload gives no answer for 12 s. */
  async probe(isStalled) {
    for (;;) {
      if (isStalled()) await Promise.all([this.#reloadSource(false), sleep(retryMilliseconds)]);
      else await sleep(retryMilliseconds / 10);
    }
  }

  /** Returns whether the next reload can block. */
  async #reloadSource(isBlocking) {
    const url = new URL('source/index.m3u8', this.masterURL);
    const newestSequence = this.timeline.entries.at(-1)?.sequence;
    if (isBlocking) url.searchParams.set('_HLS_msn', newestSequence + 1);
    // While the broadcaster is away, a blocking reload gets 503, or times out because a proxy retries it.
    const otherStatus = url.search ? 'connecting' : 'unreachable';
    const requestTime = getTime();
    try {
      const response = await fetch(url, {cache: 'no-store', signal: AbortSignal.timeout(timeoutMilliseconds)});
      const text = await response.text();
      if (response.ok) {
        this.addSourcePlaylist(parsePlaylist(text), requestTime);
        return this.status === 'live';
      }
      if (response.status < 500) [this.timeline, this.#source.entries] = [new Timeline(), []];
      this.status = {404: text.includes('offline') ? 'offline' : 'unknown', 410: 'gone'}[response.status] ?? otherStatus;
    } catch (error) {
      this.status = error.name === 'TimeoutError' ? otherStatus : 'unreachable';
    }
    return false;
  }
}
