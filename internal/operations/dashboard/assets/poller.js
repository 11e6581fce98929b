/** Calls a function repeatedly, never concurrently, and not while the tab is hidden. */
export class Poller {
  #controller = new AbortController();
  #intervalMs;
  #refresh;
  #handleError;

  /**
   * @param {number} intervalMs
   * @param {(signal: AbortSignal) => Promise<void>} refresh Must change nothing once signal is aborted.
   * @param {(error: Error) => void} handleError
   */
  constructor(intervalMs, refresh, handleError) {
    this.#intervalMs = intervalMs;
    this.#refresh = refresh;
    this.#handleError = handleError;
  }

  /** Aborts the current call, whose response would be outdated, and starts the next at once. */
  async restart() {
    this.stop();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    while (!signal.aborted) {
      await this.#refresh(signal).catch((error) => signal.aborted || this.#handleError(error));
      // A hidden tab gets no animation frames.
      await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), this.#intervalMs));
    }
  }

  stop() {
    this.#controller.abort();
  }
}
