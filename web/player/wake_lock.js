// Keeps the screen on while there is a picture. A browser does that by itself for a <video>, but not for a canvas.

const LINGER_MS = 5000; // Through a short break. A refusal, as on a low battery, is tried again this often.

export class ScreenWakeLock {
  /** @type {WakeLockSentinel | undefined} The browser releases it when the page is hidden. */
  #lock;
  #askedAt = -Infinity;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** Call several times a second while the picture moves. */
  async renew() {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#lock?.release(), LINGER_MS);
    if (this.#lock?.released === false || document.hidden || performance.now() - this.#askedAt < LINGER_MS) return;
    this.#askedAt = performance.now();
    this.#lock = await navigator.wakeLock?.request("screen").catch(() => undefined);
  }
}
