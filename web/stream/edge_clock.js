// The event's time, as one edge tells it. Each time was read before it came, and after its request was made. The first
// bound is the estimate. The second says how much older than estimated everything may be, as after a freeze of the page.

const DRIFT = 200e-6; // Between two quartz clocks. The estimate gives way at this pace, or drift would look like a queue.

export class EdgeClock {
  /** Infinite until the edge has told the time. */
  doubtMs = Infinity;
  #offset = -Infinity; // From uptime() to the event's time.
  #toldAt = 0;

  /** @type {(now: number, eventMs: number, askedAt: number) => number} For a clock frame. Returns its time by uptime(). */
  note(now, eventMs, askedAt) {
    const at = this.place(now, eventMs, DRIFT * (now - this.#toldAt));
    this.#toldAt = now;
    this.doubtMs = Math.min(this.doubtMs, Math.max(at - askedAt, 0));
    return at;
  }

  /** @type {(now: number, eventMs: number, driftMs?: number) => number} For any time of the event that has passed. Returns it by uptime(). */
  place(now, eventMs, driftMs = 0) {
    const before = this.#offset - driftMs;
    this.#offset = Math.max(before, eventMs - now);
    if (before > -Infinity) this.doubtMs = Math.max(this.doubtMs - (this.#offset - before), 0);
    return eventMs - this.#offset;
  }
}
