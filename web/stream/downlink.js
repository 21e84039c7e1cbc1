// Measures the bandwidth of a downlink that the HTTP stream has filled. A live stream arrives at its own bitrate, which
// says nothing about the line. Only while a queue stands, which the clock frames reveal, is the arrival rate the line's.
//
// A full line drops packets. TCP then delivers nothing until a retransmission has come, and everything at once after it.
// So a reading is the mean since the queue began, and does not wait for the next bytes.

const CLOCK_PERIOD_MS = 250;
const QUEUE_MS = { begins: 80, counts: 200 }; // A keyframe alone can make a shorter queue than that which counts.
const SPAN_MS = { least: 250, most: 2000 };
const BURST_MS = 50; // The first bytes that are late may have been held back for any time, and are not counted.

export class Downlink {
  #clock = { sentAt: Infinity, queuedMs: 0 };
  /** @type {{since: number, bytes: number} | null} It begins with bytes that are late, so a line that only stops is not measured. */
  #count = null;

  /** @type {(now: number, sentAt: number) => void} `sentAt` is when the clock frame would have come through an empty line. */
  noteClock(now, sentAt) {
    this.#clock = { sentAt, queuedMs: now - sentAt };
  }

  /** @type {(now: number, bytes: number) => void} */
  noteBytes(now, bytes) {
    const count = (this.#count = this.#queuedMs(now) > QUEUE_MS.begins ? (this.#count ?? { since: now + BURST_MS, bytes: 0 }) : null);
    if (!count || now <= count.since) return;
    count.bytes += bytes;
    if (now - count.since > SPAN_MS.most) this.#count = { since: (count.since + now) / 2, bytes: count.bytes / 2 };
  }

  /** @type {(now: number) => number | null} Null unless the line is full. */
  kbps(now) {
    const count = this.#count;
    return count && now - count.since >= SPAN_MS.least && this.#queuedMs(now) >= QUEUE_MS.counts ? (8 * count.bytes) / (now - count.since) : null;
  }

  /** @param {number} now */
  #queuedMs(now) {
    return Math.max(this.#clock.queuedMs, now - this.#clock.sentAt - CLOCK_PERIOD_MS);
  }
}
