// Follows a channel or a recording: whether it can be played, and a live channel's timeline.
import {applyToken} from './address.js';
import {parsePlaylist, parseRecordingDirectory, parseStartDate} from './playlist.js';
import {getTime, segmentSeconds, Timeline} from './timeline.js';

const retryMilliseconds = 1000;
/** A ban can be lifted, and a private channel can become public, so a refused request is repeated this often. */
const refusalRetrySeconds = 5;
/** A server answers a blocking reload within 12 s. */
const timeoutMilliseconds = 15_000;
/** While a player reloads a playlist, the source is followed for only a few listings of each period. */
const periodSeconds = 40;
const rewindPeriodSeconds = 30;

/** Another token can end these statuses. */
export const tokenStatuses = ['refused', 'expired'];
/** With these the servers refuse all media. */
export const finalStatuses = [...tokenStatuses, 'gone', 'no-recording'];

const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** Returns a playlist's text, or else a status that says why there is none. unavailableStatus is for a 503 or a timeout. */
async function requestPlaylist(url, unavailableStatus = 'unreachable') {
  try {
    const response = await fetch(applyToken(url), {cache: 'no-store', signal: AbortSignal.timeout(timeoutMilliseconds)});
    const text = await response.text();
    if (response.ok) return {text};
    const statuses = {403: text.includes('expired') ? 'expired' : 'refused', 404: text.includes('offline') ? 'offline' : 'unknown', 410: 'gone'};
    return {status: statuses[response.status] ?? unavailableStatus, isClientError: response.status < 500};
  } catch (error) {
    return {status: error.name === 'TimeoutError' ? unavailableStatus : 'unreachable'};
  }
}

export class Channel {
  /** One of connecting, live, ended, offline, unknown, unreachable and finalStatuses. */
  status = 'connecting';
  timeline = new Timeline();
  /** The date of the first entry of the newest broadcast's recording. It is NaN if there is none, and undefined until that is known. */
  rewindDate;
  /** The multivariant playlist of that recording, which outlasts the broadcast. */
  rewindURL;
  #reloadTime = -Infinity;
  /** The latest source playlist: its entries, and the time of its request. */
  #source = {entries: [], requestTime: -Infinity};

  constructor(masterURL) {
    this.masterURL = masterURL;
  }

  /** Adds a playlist of the current timeline. That of an earlier broadcast says nothing about the status. Returns whether it is of the newest. */
  addPlaylist(playlist) {
    const isNewest = this.timeline.addPlaylist(playlist) || this.timeline.entries.length === 0;
    if (isNewest) this.status = playlist.isEnded ? 'ended' : 'live';
    return isNewest;
  }

  /** A channel that was created again counts from 0, but shares no URI with its predecessor. */
  addSourcePlaylist(playlist, requestTime) {
    const known = this.#source.entries, entries = playlist.entries.filter(({uri}) => uri);
    const isSameChannel = !(entries[0]?.sequence <= known.at(-1)?.sequence) || entries.some(({uri}) => known.some((entry) => entry.uri === uri));
    if (!isSameChannel) this.timeline = new Timeline();
    this.#source = {...playlist, entries, requestTime: Math.max(requestTime, this.#source.requestTime)};
    this.addPlaylist(playlist);
  }

  /** Returns whether a server has confirmed that a listing is overdue. A slow link also delays listings, so silence proves nothing. */
  isBroadcasterLate() {
    const positionAtRequest = this.timeline.getBroadcasterPosition() - (getTime() - this.#source.requestTime);
    return positionAtRequest - this.timeline.getEnd() > this.#getListingSeconds();
  }

  /** Returns a time in which the source has at least two listings. */
  #getListingSeconds() {
    return this.#source.partHoldBack ? segmentSeconds : 2 * segmentSeconds;
  }

  /** Reloads the source playlist, whose listings locate the broadcaster. It pauses because a browser has few connections per host. */
  async follow(isPlayerReloading) {
    for (;;) {
      if (!isPlayerReloading() && this.#source.entries.length > 0) this.timeline.partHoldBack = this.#source.partHoldBack;
      const isRefused = tokenStatuses.includes(this.status) && getTime() - this.#reloadTime < refusalRetrySeconds;
      if (isRefused || isPlayerReloading() && getTime() % periodSeconds > this.#getListingSeconds()) await sleep(retryMilliseconds / 10);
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

  /** Updates rewindDate and rewindURL while the channel is live. */
  async followRecording() {
    for (let requestTime = -Infinity; ; await sleep(retryMilliseconds)) {
      if (this.status === 'ended') requestTime = -Infinity;
      if (this.status !== 'live' || this.rewindDate !== undefined && getTime() - requestTime < rewindPeriodSeconds) continue;
      requestTime = getTime();
      const {text = '', status, isClientError} = await requestPlaylist(new URL('rewind.m3u8', this.masterURL));
      if (!text && !isClientError) {
        this.rewindDate ??= NaN;
        continue;
      }
      if (tokenStatuses.includes(status)) await this.#reloadSource(false); // The refusal may apply to the whole channel.
      if (this.status !== 'live') continue;
      this.rewindDate = parseStartDate(text);
      this.rewindURL = new URL(`${parseRecordingDirectory(text)}/master.m3u8`, this.masterURL).href;
    }
  }

  /** Returns whether the next reload can block. */
  async #reloadSource(isBlocking) {
    const url = new URL('source/index.m3u8', this.masterURL);
    if (isBlocking) {
      const {sequence, uri, partCount} = this.timeline.entries.at(-1) ?? {};
      url.searchParams.set('_HLS_msn', uri ? sequence + 1 : sequence);
      if (this.#source.partHoldBack) url.searchParams.set('_HLS_part', uri ? 0 : partCount);
    }
    const requestTime = this.#reloadTime = getTime();
    // While the broadcaster is away, a blocking reload gets 503, or times out because a proxy retries it.
    const {text, status, isClientError} = await requestPlaylist(url, isBlocking ? 'connecting' : 'unreachable');
    if (text) {
      this.addSourcePlaylist(parsePlaylist(text), requestTime);
      return this.status === 'live';
    }
    if (isClientError) [this.timeline, this.#source.entries, this.rewindDate] = [new Timeline(), [], undefined];
    this.status = status;
    return false;
  }
}

/** A finished recording, or a clip. */
export class Recording {
  /** One of connecting, ready, unreachable and finalStatuses. */
  status = 'connecting';

  constructor(masterURL) {
    this.masterURL = masterURL;
  }

  /** Checks the recording whenever its status is not ready. */
  async follow() {
    for (let requestTime; ; await sleep(retryMilliseconds)) {
      if (this.status === 'ready' || finalStatuses.includes(this.status) && getTime() - requestTime < refusalRetrySeconds) continue;
      requestTime = getTime();
      const {status = 'ready'} = await requestPlaylist(this.masterURL);
      this.status = status === 'unknown' ? 'no-recording' : status;
    }
  }
}
