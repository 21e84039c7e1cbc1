// Tells when the page is to start afresh: video arrives or is on offer, and none is shown. It knows no cause, and so
// also catches those that nobody has found (journal/page-watchdog.md).

/** @typedef {{segments: number, keyframes: number}} Arrivals Counts. */

// A keyframe that has not been shown within 6 s never will be. Other video may have to wait for one.
const PATIENCE_MS = { keyframe: 6000, other: 12_000 };
const LONGEST_SILENCE_MS = 2000; // After which video has stopped arriving.
const MOST_BACKOFF = 16; // A fresh start that did not help doubles the patience.

export class Watchdog {
  #backoff = 1;
  /** @type {Arrivals} */
  #seen = { segments: 0, keyframes: 0 };
  #videoAt = -Infinity;
  #videoDueAt = Infinity;
  #onAir = { since: Infinity, until: -Infinity };

  /** @type {(now: number, isOnAir: boolean) => void} For each answer of the event's site. */
  noteOffer(now, isOnAir) {
    this.#onAir = { since: isOnAir ? Math.min(this.#onAir.since, now) : Infinity, until: now };
  }

  /**
   * Call several times a second. A picture is "excused" if the fan wants none, or has been refused one.
   * @type {(now: number, picture: "shown" | "excused" | "missing", arrivals: Arrivals) => boolean}
   */
  isDue(now, picture, arrivals) {
    this.#noteArrivals(now, arrivals);
    const isOverdue = this.#videoAt >= this.#videoDueAt || this.#onAir.until - this.#onAir.since >= this.#backoff * PATIENCE_MS.other;
    const isDue = picture === "missing" && isOverdue;
    if (picture === "shown") this.#backoff = 1;
    if (isDue) this.#backoff = Math.min(2 * this.#backoff, MOST_BACKOFF);
    if (isDue || picture !== "missing") this.#videoDueAt = this.#onAir.since = Infinity;
    return isDue;
  }

  /** @type {(now: number, arrivals: Arrivals) => void} */
  #noteArrivals(now, { segments, keyframes }) {
    if (now - this.#videoAt > LONGEST_SILENCE_MS) this.#videoDueAt = Infinity;
    if (segments > this.#seen.segments) {
      this.#videoAt = now;
      this.#videoDueAt = Math.min(this.#videoDueAt, now + this.#backoff * (keyframes > this.#seen.keyframes ? PATIENCE_MS.keyframe : PATIENCE_MS.other));
    }
    this.#seen = { segments, keyframes };
  }
}
