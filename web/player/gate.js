// Keeps the page from showing a moment twice, or too late.
//
// Each stream begins at the last keyframe, since a decoder needs that. So after a pause, a break or a change of way,
// it repeats what a player has had before. The gate outlasts streams, viewers and players, and marks each segment:
//
//   repeated  a player has had it, or a later one. It is decoded, but neither drawn nor heard.
//   bornAt    its birth by uptime(). Nor is it drawn or heard once isOverdue() says so.
//   delayMs   the age at which the newest segment came.

import { sleptMs, uptime } from "../time.js";

export const OLDEST_MS = 5950; // The promise, less a refresh or two.
const LONGEST_TRANSIT_MS = 1000;
const LONGEST_SEGMENT_MS = 1000;

export const isOverdue = (bornAt) => uptime() - bornAt > OLDEST_MS;

export class Gate {
  #newest = { id: -1, bornAt: -Infinity, cameAt: -Infinity };
  delayMs = 0; // The age at which the newest segment came.
  unseenMs = 0; // For how long new video has been passing. The player sets it to 0 while it shows pictures.

  // The number of the newest segment that has passed, or -1.
  get newestId() {
    return Number(this.#newest.id);
  }

  // `segments` is a ReadableStream as from segments.js. The result ends early if segments are held up on their way.
  admit(segments) {
    let offset = Infinity; // From the sender's clock to ours, by the quickest segment.
    const transform = (segment, next) => {
      const now = uptime();
      offset = Math.min(offset, now - segment.sentMs);
      if (now - segment.sentMs - offset > LONGEST_TRANSIT_MS) return next.terminate();
      segment.bornAt = segment.sentMs + offset - segment.ageMs;
      segment.repeated = !this.#isNew(segment);
      if (!segment.repeated) this.#note(now, segment);
      segment.delayMs = this.delayMs;
      next.enqueue(segment);
    };
    return segments.pipeThrough(new TransformStream({ transform }));
  }

  // Numbers decide, since two viewers' clocks differ a little. But a later event may have lower ones.
  // Births are compared without uptime()'s leaps, since the clock may only have been set.
  #isNew({ id, bornAt }) {
    return id > this.#newest.id || bornAt - sleptMs() - this.#newest.bornAt > OLDEST_MS;
  }

  #note(now, { id, bornAt }) {
    this.unseenMs += Math.min(now - this.#newest.cameAt, LONGEST_SEGMENT_MS);
    this.delayMs = now - bornAt;
    this.#newest = { id, bornAt: bornAt - sleptMs(), cameAt: now };
  }
}
