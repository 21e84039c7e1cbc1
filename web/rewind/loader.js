// Follows the chain of slices from some moment on, and passes on each verified segment once.

import { uptime } from "../time.js";
import { SLOT_MS, slotAt } from "./format.js";
import { Refusal, sleep } from "./servers.js";

/**
 * @typedef {import("./format.js").Slice} Slice
 * @typedef {import("./format.js").Segment & {rung: string}} Segment
 * @typedef {object} Start
 * @property {number} ms On the event's clock.
 * @property {(entry: import("./format.js").Entry) => boolean} [wasShown] For an exact start. Without it, a keyframe nearby will do.
 * @property {boolean} [stepsBack] A break that `ms` lies in does not count, so the start is before it. Otherwise it is after it.
 * @typedef {object} Owner
 * @property {() => boolean} hasRoom
 * @property {() => import("./rung_gauge.js").Wish} wish
 * @property {(segment: Segment) => void} onSegment
 */

const POLL_MS = 100;
export const NEAR_MS = 1000; // A keyframe so near to a seek's target will do.
export const LONGEST_STILL_MS = 3000; // A longer one is a break in the event, and is skipped.
const LEAST_SLICE_MS = 1000;

export class Loader {
  /** Whether the event's last segment has come. */
  isDone = false;
  /** @type {number} The start's time, once that has been moved out of any break. */
  startMs;
  #archive;
  #gauge;
  #owner;
  #stop = new AbortController();
  /** @type {Start | null} Until the slice with its keyframe has been found. */
  #start;
  #rung = ""; // Of the last segment.
  /** @type {Set<number>} Of a slice that is not whole yet. */
  #passed = new Set();

  /**
   * @param {import("./archive.js").Archive} archive
   * @param {import("./rung_gauge.js").RungGauge} gauge
   * @param {Start} start
   * @param {Owner} owner
   */
  constructor(archive, gauge, start, owner) {
    this.#archive = archive;
    this.#gauge = gauge;
    [this.#start, this.startMs] = [start, start.ms];
    this.#owner = owner;
    this.#run(slotAt(Math.max(start.ms, archive.head.from_ms)));
  }

  close() {
    this.#stop.abort();
  }

  /** @param {number} slot */
  async #run(slot) {
    const { signal } = this.#stop;
    for (let keepsRung = false; slot !== 0 && !signal.aborted; ) {
      if (!this.#owner.hasRoom()) {
        await sleep(POLL_MS);
        continue;
      }
      const { from_ms, to_ms, ended, rungs } = this.#archive.head;
      const asked = slot < slotAt(from_ms) ? slotAt(this.#archive.range.fromMs) : Math.min(slot, ended ? slotAt(to_ms) : Infinity);
      const rung = keepsRung || this.#passed.size > 0 ? this.#rung : this.#gauge.choose(rungs, this.#owner.wish());
      try {
        slot = await this.#archive.slice({ rung, slot: asked, signal }, (slice) => this.#read(slice, asked, rung));
        keepsRung = slot === asked && !this.#start;
      } catch (error) {
        if (error instanceof Refusal && error.status === 503) this.#gauge.note(rungs, rung, 1);
        if (!signal.aborted) this.#archive.refresh(LEAST_SLICE_MS); // The window or the secret folder may have moved on.
      }
    }
    this.isDone = slot === 0;
  }

  /** @type {(slice: Slice, slot: number, rung: string) => Promise<number>} Returns the slot to go on with. */
  async #read(slice, slot, rung) {
    const { entries } = slice;
    const elsewhere = this.#beginsEarlier(slice) ? slice.previous : this.#leaveBreak(slice);
    if (elsewhere) return elsewhere;
    if (this.#rung && rung !== this.#rung && entries[0]?.keyframe === false) return slot; // That is no switch point.
    this.#start = null;
    const began = uptime();
    for await (const segment of slice.segments) {
      if (this.#passed.has(segment.id)) continue;
      this.#passed.add(segment.id);
      this.#rung = rung;
      this.#owner.onSegment({ ...segment, rung });
    }
    this.#passed.clear();
    if (entries.length > 0) this.#gauge.note(this.#archive.head.rungs, rung, (uptime() - began) / Math.max(entries[entries.length - 1].bornMs - entries[0].bornMs, LEAST_SLICE_MS));
    return slice.next;
  }

  /** @param {Slice} slice */
  #beginsEarlier({ previous, entries }) {
    if (!this.#start || previous < slotAt(this.#archive.head.from_ms)) return false;
    const { wasShown } = this.#start;
    return !entries.some((entry) => entry.keyframe && (wasShown?.(entry) ?? entry.bornMs <= this.startMs + NEAR_MS));
  }

  /** @param {Slice} slice It has the keyframe before a seek's target. If that lies in a break, this returns the slot to go on with. */
  #leaveBreak({ next, entries }) {
    const before = entries.findLast(({ bornMs }) => bornMs <= this.startMs);
    const after = entries.find(({ bornMs }) => bornMs > this.startMs);
    const resumesMs = after?.bornMs ?? next * SLOT_MS;
    if (!this.#start || this.#start.wasShown || !before || resumesMs - before.bornMs <= LONGEST_STILL_MS) return 0;
    if (this.#start.stepsBack) {
      this.startMs = before.bornMs - Math.max(resumesMs - this.startMs, NEAR_MS);
      return slotAt(Math.max(this.startMs, this.#archive.head.from_ms));
    }
    this.#start = null;
    return after ? 0 : next;
  }
}
