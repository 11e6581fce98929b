// The player's controls. The browser's own have no timeline for a recording behind a live stream, and their
// fullscreen mode would hide the page's notices.
import {formatSeconds} from './player.js';

const seekStepSeconds = 5;
const idleMilliseconds = 3000;
const unmutedVolume = 0.5;

export const getElement = (id) => document.getElementById(id);

/** A hidden element would lose the keyboard focus to the page's start, so the play button gets it. */
export function setHidden(id, isHidden) {
  const element = getElement(id);
  if (isHidden && element.contains(document.activeElement)) getElement('play').focus();
  element.hidden = isHidden;
}

const isSilent = (video) => video.muted || video.volume === 0;

/** Sound needs a volume above 0. */
const setMuted = (video, muted) => Object.assign(video, {muted, volume: video.volume || (muted ? 0 : unmutedVolume)});

function setAttribute(element, name, value) {
  if (element.getAttribute(name) !== String(value)) element.setAttribute(name, value); // A screen reader announces each change.
}

export class Controls {
  #player;
  #isDragging = false;
  #menuKey = '';
  #idleTimer;
  /** Whether the latest touch began while the controls were invisible. */
  #isRevealingTap = false;

  constructor(player) {
    this.#player = player;
    const {video} = player, root = getElement('player'), timeline = getElement('timeline');
    const listen = (id, type, listener) => getElement(id).addEventListener(type, listener);
    listen('play', 'click', () => this.#togglePause());
    listen('video', 'click', () => this.#togglePause());
    listen('mute', 'click', () => setMuted(video, !isSilent(video)));
    listen('unmute', 'click', () => setMuted(video, false));
    listen('volume', 'input', ({target}) => Object.assign(video, {volume: target.valueAsNumber, muted: false}));
    listen('go-live', 'click', () => player.goLive());
    listen('quality', 'change', ({target}) => player.selectQuality(target.value));
    listen('fullscreen', 'click', () => this.#toggleFullscreen());
    listen('video', 'dblclick', () => this.#toggleFullscreen());
    listen('timeline', 'input', () => this.#isDragging = true);
    listen('timeline', 'change', () => this.#seek(({start}) => start + timeline.valueAsNumber - Number(timeline.min)));
    for (const type of ['change', 'pointerup', 'pointercancel']) listen('timeline', type, () => setTimeout(() => this.#isDragging = false));
    root.addEventListener('pointerdown', ({pointerType}) => this.#isRevealingTap = pointerType === 'touch' && getComputedStyle(root.firstElementChild).opacity !== '1');
    root.addEventListener('click', (event) => event.detail > 0 && this.#isRevealingTap && event.stopPropagation(), {capture: true});
    for (const type of ['pointermove', 'pointerdown', 'keydown', 'fullscreenchange']) root.addEventListener(type, () => this.#restartIdleTimer());
    document.addEventListener('keydown', (event) => this.#handleKey(event));
  }

  #handleKey(event) {
    const {target, key} = event, {video} = this.#player;
    if (event.ctrlKey || event.metaKey || event.altKey || target.matches('select, #volume') || key === ' ' && target.matches('button')) return;
    const action = {
      ' ': () => this.#togglePause(),
      'k': () => this.#togglePause(),
      'm': () => setMuted(video, !isSilent(video)),
      'f': () => this.#toggleFullscreen(),
      'ArrowLeft': () => this.#seek(({position}) => position - seekStepSeconds),
      'ArrowRight': () => this.#seek(({position}) => position + seekStepSeconds),
    }[key];
    if (!action) return;
    event.preventDefault();
    action();
  }

  #isPaused() {
    const {video, preferences} = this.#player;
    return preferences.isPaused || video.paused && Boolean(this.#player.isPlayable()) || video.ended && !this.#player.channel;
  }

  #togglePause() {
    const {video, preferences, session} = this.#player;
    preferences.isPaused = !this.#isPaused();
    if (preferences.isPaused) video.pause();
    // A live session that has ended would start over.
    else if (session && !session.isStarting && !(video.ended && this.#player.channel)) video.play().catch(() => {});
  }

  #toggleFullscreen() {
    if (document.fullscreenElement) document.exitFullscreen();
    else if (document.fullscreenEnabled) getElement('player').requestFullscreen();
    else this.#player.video.webkitEnterFullscreen?.(); // An iPhone has fullscreen only for a video.
  }

  #seek(getPosition) {
    const range = this.#player.getRange();
    if (range) this.#player.seek(Math.min(Math.max(getPosition(range), range.start), range.end));
  }

  #restartIdleTimer() {
    const {classList} = getElement('player');
    classList.remove('idle');
    clearTimeout(this.#idleTimer);
    this.#idleTimer = setTimeout(() => classList.add('idle'), idleMilliseconds);
  }

  update() {
    const {video} = this.#player;
    setAttribute(getElement('play'), 'aria-label', this.#isPaused() ? 'Play' : 'Pause');
    setAttribute(getElement('mute'), 'aria-label', isSilent(video) ? 'Unmute' : 'Mute');
    setAttribute(getElement('fullscreen'), 'aria-label', document.fullscreenElement ? 'Exit fullscreen' : 'Fullscreen');
    getElement('volume').value = video.muted ? 0 : video.volume;
    this.#showTimeline();
    this.#showQualities();
  }

  /** A live timeline counts back from 0, so that its value stays the same during playback. */
  #showTimeline() {
    const timeline = getElement('timeline'), range = this.#player.getRange(), isLive = Boolean(this.#player.channel);
    setAttribute(timeline, 'aria-disabled', !range); // Unlike disabled, this keeps the focus.
    if (range && !this.#isDragging) {
      const [min, max, value] = [range.start, range.end, range.position].map((position) => Math.round(position - (isLive ? range.end : 0)));
      Object.assign(timeline, {min: Math.min(min, max - 1), max, value});
    }
    const value = timeline.valueAsNumber;
    const text = !isLive ? formatSeconds(value) : value < 0 ? `${formatSeconds(-value)} behind live` : 'Live';
    setAttribute(timeline, 'aria-valuetext', text);
    getElement('seek-time').textContent = this.#isDragging ? text : '';
  }

  /** The menu keeps its options between sessions, so that it stays open and focused. */
  #showQualities() {
    const {session, preferences} = this.#player, menu = getElement('quality');
    const key = session?.variants.map(({id, name}) => `${id} ${name}`).join();
    if (!key || key === this.#menuKey) return;
    this.#menuKey = key;
    menu.disabled = false;
    menu.replaceChildren(new Option('Auto', ''), ...session.variants.map(({id, name}) => new Option(name, id, false, id === preferences.quality)));
  }
}
