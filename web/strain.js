// The fan's own picture comes first. While this machine drops pictures that came in time, the page uploads less.

const LOOK_MS = 1000;
const DROPPED_SHARE = 0.25; // Of the pictures, in two looks in a row. One is a start, or a stumble.
const FEWEST_PICTURES = 10;
const LEAST_KBPS = 2000; // Less saves next to nothing.
const REST_MS = 20_000; // Without drops. Then the limit doubles, and goes once it is far from binding.

export class Strain {
  /** @type {number | undefined} */
  limitKbps;
  #last = { due: 0, dropped: 0 };
  #lookedAt = -Infinity;
  #changedAt = -Infinity;
  #badLooks = 0;

  /** @type {(now: number, pictures: {due: number, dropped: number} | undefined, uploadKbps?: number) => void} The counts may begin anew. */
  note(now, pictures = { due: 0, dropped: 0 }, uploadKbps = 0) {
    if (now - this.#lookedAt < LOOK_MS) return;
    const [due, dropped] = [pictures.due - this.#last.due, pictures.dropped - this.#last.dropped];
    [this.#lookedAt, this.#last] = [now, { ...pictures }];
    this.#badLooks = due >= FEWEST_PICTURES && dropped > due * DROPPED_SHARE ? this.#badLooks + 1 : 0;
    const kbps = Math.min(uploadKbps, this.limitKbps ?? Infinity);
    if (this.#badLooks >= 2) {
      [this.#changedAt, this.#badLooks] = [now, 0];
      if (kbps > LEAST_KBPS) this.limitKbps = Math.max(Math.round(kbps / 2), LEAST_KBPS);
    } else if (this.limitKbps && now - this.#changedAt > REST_MS) {
      this.#changedAt = now;
      this.limitKbps = uploadKbps > this.limitKbps / 2 ? 2 * this.limitKbps : undefined;
    }
  }
}
