// Tells when the page is to start afresh: video arrives or is on offer, and none is shown. It knows no cause, and so
// also catches those that nobody has found (journal/page-watchdog.md).

/** @typedef {{segments: number, keyframes: number}} Arrivals Counts. */

// A keyframe that has not been shown within 6 s never will be. Other video may have to wait for one.
// So must a change of rung, and then for the page's delay too.
const PATIENCE_MS = { keyframe: 6000, other: 12_000, changeOfRung: 24_000 };
const LONGEST_SILENCE_MS = 2000; // After which video has stopped arriving.
const MOST_BACKOFF = 16; // A fresh start that did not help doubles the patience.

export class Watchdog {
  #backoff = 1;
  #hadOnlyAudio = false;
  /** @type {Arrivals} */
  #seen = { segments: 0, keyframes: 0 };
  #videoAt = -Infinity;
  #unshownSince = { segment: Infinity, keyframe: Infinity };
  #onAir = { since: Infinity, until: -Infinity };

  /** @type {(now: number, isOnAir: boolean) => void} For each answer of the event's site. */
  noteOffer(now, isOnAir) {
    this.#onAir = { since: isOnAir ? Math.min(this.#onAir.since, now) : Infinity, until: now };
  }

  /**
   * Call several times a second. A picture is "excused" if the fan wants none, or has been refused one.
   * While audio plays, it is "awaited" in the rung without video, and "stopped" if the encoder sends none.
   * @type {(now: number, picture: "shown" | "excused" | "awaited" | "stopped" | "missing", arrivals: Arrivals) => boolean}
   */
  isDue(now, picture, arrivals) {
    const patienceMs = this.#backoff * (picture === "awaited" ? PATIENCE_MS.changeOfRung : PATIENCE_MS.other);
    this.#noteArrivals(now, arrivals);
    const isBack = this.#hadOnlyAudio && picture === "missing"; // It has been read, and gets its own time to be shown.
    this.#hadOnlyAudio = picture === "awaited" || picture === "stopped";
    const isWanted = picture !== "shown" && picture !== "excused" && !isBack;
    const { segment, keyframe } = this.#unshownSince;
    const waitedMs = Math.max(picture === "stopped" ? 0 : this.#videoAt - segment, this.#onAir.until - this.#onAir.since);
    const isOverdue = waitedMs >= patienceMs || this.#videoAt - keyframe >= this.#backoff * PATIENCE_MS.keyframe;
    const isDue = isWanted && isOverdue;
    if (picture === "shown") this.#backoff = 1;
    if (isDue) this.#backoff = Math.min(2 * this.#backoff, MOST_BACKOFF);
    if (isDue || !isWanted) this.#unshownSince.segment = this.#unshownSince.keyframe = this.#onAir.since = Infinity;
    return isDue;
  }

  /** @type {(now: number, arrivals: Arrivals) => void} */
  #noteArrivals(now, { segments, keyframes }) {
    if (now - this.#videoAt > LONGEST_SILENCE_MS) this.#unshownSince = { segment: Infinity, keyframe: Infinity };
    if (segments > this.#seen.segments) {
      this.#videoAt = now;
      this.#unshownSince.segment = Math.min(this.#unshownSince.segment, now);
      if (keyframes > this.#seen.keyframes) this.#unshownSince.keyframe = Math.min(this.#unshownSince.keyframe, now);
    }
    this.#seen = { segments, keyframes };
  }
}
