// Measures the bandwidth of a downlink that the HTTP stream has filled. A live stream arrives at its own bitrate, which
// says nothing about the line. Only while a queue stands, which the clock frames reveal, is the arrival rate the line's.

const CLOCK_PERIOD_MS = 250;
const QUEUE_MS = { begins: 80, counts: 200 }; // A keyframe alone can make a shorter queue than that which counts.
const MEASURE_MS = 300;
const OUTAGE_MS = 500; // A line that is silent for this long is interrupted, and not narrow.

export class Downlink {
  #clock = { sentAt: Infinity, queuedMs: 0 };
  /** @type {{since: number, bytes: number} | null} */
  #count = null;
  #heardAt = -Infinity;

  /** @type {(now: number, sentAt: number) => void} `sentAt` is when the clock frame would have come through an empty line. */
  noteClock(now, sentAt) {
    this.#clock = { sentAt, queuedMs: now - sentAt };
  }

  /** @type {(now: number, bytes: number) => number | null} Returns the bandwidth in kbit/s when a measurement ends. */
  noteBytes(now, bytes) {
    const queuedMs = Math.max(this.#clock.queuedMs, now - this.#clock.sentAt - CLOCK_PERIOD_MS);
    const count = now - this.#heardAt < OUTAGE_MS ? this.#count : null;
    this.#heardAt = now;
    this.#count = queuedMs > QUEUE_MS.begins ? (count ?? { since: now, bytes: 0 }) : null;
    if (!count || !this.#count) return null;
    count.bytes += bytes;
    if (now - count.since < MEASURE_MS || queuedMs < QUEUE_MS.counts) return null;
    this.#count = { since: now, bytes: 0 };
    return (8 * count.bytes) / (now - count.since);
  }
}
