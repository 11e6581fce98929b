// One hls.js instance on the video element, with the viewer's choice of quality.
import {applyToken} from './address.js';
import {getVariantID, parseVariants} from './playlist.js';

const isRefusal = (response) => response?.code >= 400 && response.code < 500;

/** The buffer plays on through a lost connection or a server's failure, so only a refusal is final. */
function createLoadPolicy(firstByteTimeoutSeconds) {
  const retry = {maxNumRetry: Infinity, retryDelayMs: 100, maxRetryDelayMs: 500};
  const shouldRetry = (_config, _count, _isTimeout, response) => !isRefusal(response);
  return {default: {maxTimeToFirstByteMs: firstByteTimeoutSeconds * 1000, maxLoadTimeMs: 20_000, timeoutRetry: retry, errorRetry: {...retry, shouldRetry}}};
}

/** Returns a loader class that passes each playlist through editText, and each failure's HTTP status, or 0, to reportError. */
function createPlaylistLoader(editText, reportError) {
  return class extends Hls.DefaultConfig.loader {
    load(context, config, callbacks) {
      super.load(context, config, {
        ...callbacks,
        onSuccess: (response, ...rest) => callbacks.onSuccess({...response, data: editText(response.data, context)}, ...rest),
        onError: (error, ...rest) => (reportError(error.code), callbacks.onError(error, ...rest)),
      });
    }
  };
}

export function startPlayback(video, {isPaused}) {
  if (!isPaused) video.play().catch(() => {}); // If autoplay is refused, the controls remain.
}

export function listBufferedRanges({buffered}) {
  return Array.from({length: buffered.length}, (_, index) => ({start: buffered.start(index), end: buffered.end(index)}));
}

export class Stream {
  /** The variants, highest first, and hls.js's fragment at the playback position. */
  variants = [];
  fragment;
  hls;
  /** Whether a request has got a status 4xx since the last successful playlist. hls.js may retry it without end. */
  isRefused = false;

  /** Subclasses may override editMultivariant, editMedia, reportError and switchLevel. They call load once they are initialized. */
  constructor(video, preferences, configuration) {
    Object.assign(this, {video, preferences});
    const editText = (text, {type}) => type === 'level' ? this.editMedia(text) : this.#selectVariants(this.editMultivariant(text));
    const hls = this.hls = new Hls({
      enableWorker: false, // hls.js skips a segment's last parts if a playlist arrives while its worker parses an earlier one.
      autoStartLoad: false, preserveManualLevelOnError: true, abrEwmaDefaultEstimate: preferences.bandwidth,
      xhrSetup: (request, url) => request.open('GET', applyToken(url)), pLoader: createPlaylistLoader(editText, (code) => this.reportError(code)),
      manifestLoadPolicy: createLoadPolicy(13), playlistLoadPolicy: createLoadPolicy(13), fragLoadPolicy: createLoadPolicy(3), ...configuration,
    });
    hls.on(Hls.Events.FRAG_CHANGED, (_, {frag}) => this.fragment = frag);
    hls.on(Hls.Events.ERROR, (_, {response}) => this.isRefused ||= isRefusal(response));
    hls.on(Hls.Events.LEVEL_LOADED, () => this.isRefused = false);
  }

  /** startTime is a time of the video element, or -1 for that of the playlist. */
  load(url, startTime) {
    const {hls} = this;
    hls.on(Hls.Events.MANIFEST_PARSED, () => {
      const index = this.#findLevel();
      if (index >= 0) hls.loadLevel = hls.startLevel = index;
      hls.startLoad(startTime);
    });
    hls.loadSource(url);
    hls.attachMedia(this.video);
  }

  editMultivariant(text) {
    return text;
  }

  editMedia(text) {
    return text;
  }

  reportError() {}

  #findSelectedAudio() {
    return this.variants.find(({id, height}) => id === this.preferences.quality && height === 0);
  }

  /** hls.js ignores an audio-only variant beside others. */
  #selectVariants(text) {
    this.variants = parseVariants(text);
    const audio = this.#findSelectedAudio();
    this.isAudioOnly = audio !== undefined;
    return audio ? `#EXTM3U\n${audio.lines}` : text;
  }

  #findLevel() {
    return this.hls.levels.findIndex(({uri}) => getVariantID(uri) === this.preferences.quality);
  }

  /** Returns the variant that hls.js has loaded for the playback position. */
  getSelectedVariant() {
    return this.variants.find(({id}) => this.fragment && id === getVariantID(this.hls.levels[this.fragment.level].uri));
  }

  /**
   * Returns why the selected variant has a gap at the playback position, or undefined. Only a complete segment has
   * that tag, so the latest playlist is read, and the predecessor stands in for an open segment.
   */
  findGapReason() {
    const {sn, level} = this.fragment;
    const {tagList} = this.hls.levels[level].details?.fragments.findLast((listed) => listed.sn <= sn) ?? this.fragment;
    return tagList.find(([tag]) => tag === 'EXT-X-SPARECAST-GAP')?.[1].replace('REASON=', '');
  }

  /**
   * Changes to the preferred quality at the same position. With keepsBuffer, only media that is not loaded yet gets it.
   * Returns false if that needs another stream, because Media Source Extensions cannot add or remove the picture.
   */
  applyQuality({keepsBuffer = false} = {}) {
    if (this.isAudioOnly || this.#findSelectedAudio()) return false;
    this.switchLevel(this.#findLevel(), keepsBuffer);
    return true;
  }

  switchLevel(level, keepsBuffer) {
    this.hls[keepsBuffer ? 'loadLevel' : 'nextLevel'] = level;
  }

  close() {
    this.preferences.bandwidth = this.hls.bandwidthEstimate;
    this.hls.destroy();
  }
}
