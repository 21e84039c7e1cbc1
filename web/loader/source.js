// Answers a player's request for a segment: from the mesh while there is time, and for the rest from the site's CDN.

import { Shelf } from "./shelf.js";

/**
 * @typedef {import("./shelf.js").Ask} Ask
 * @typedef {import("./shelf.js").Range} Range
 * @typedef {(range?: Range) => Promise<ArrayBuffer>} Cdn The player's own way to fetch the segment, or that range of its file.
 */

const SILENCE_MS = 1500; // Cargo comes 25 times a second.
const FORGET_AFTER_MS = 3000;
const NOTICE_MS = 4500; // After the player has seen the segment in its playlist.
const LOOK_MS = 50;
const CDN_TIMES = 2; // The reserve has room for a fetch that takes so much longer than the slowest of late.
const LEAST_EFFORT = 0.3; // A short range still takes a round trip.
const FADING = 0.9; // Of that one's time, with each fetch.

/** @param {BufferSource} bytes */
const hashOf = async (bytes) => [...new Uint8Array(await crypto.subtle.digest("SHA-256", bytes))].map((byte) => byte.toString(16).padStart(2, "0")).join("");

export class Source {
  /** Bytes: what the player has had by each way, and all that has come from the mesh. */
  stats = { meshBytes: 0, cdnBytes: 0, receivedBytes: 0 };
  #shelf = new Shelf();
  #spareMs;
  #now;
  #cargoAt = -Infinity;
  #cdnMs = 0;
  #takesRanges = true; // The CDN does.
  /** @type {Set<() => void>} */
  #waiters = new Set();

  /**
   * @param {() => number} spareMs For how long the player can go on with what it has, beyond the site's reserve.
   * @param {() => number} now
   */
  constructor(spareMs, now = () => performance.now()) {
    this.#spareMs = spareMs;
    this.#now = now;
  }

  get isLive() {
    return this.#now() - this.#cargoAt < SILENCE_MS;
  }

  get wantedRung() {
    return this.#shelf.wantedRung;
  }

  /** @param {import("./shelf.js").Cargo} cargo */
  add(cargo) {
    this.#forgetIfSilent();
    this.#cargoAt = this.#now();
    this.#shelf.add(cargo);
    for (const { bytes } of cargo.parts) this.stats.receivedBytes += bytes.length;
    for (const wake of [...this.#waiters]) wake();
  }

  /** @type {(ask: Ask, signal?: AbortSignal) => Promise<void>} Until the mesh has it, or cannot bring more of it in time. */
  async wait(ask, signal) {
    const askedAt = this.#now();
    for (let awaited; (awaited = this.#shelf.awaited(ask)) && this.isLive && !signal?.aborted; await this.#nextLook()) {
      const isOverdue = awaited === "notice" && this.#now() - askedAt > NOTICE_MS;
      if (!isOverdue && this.#spareMs() > CDN_TIMES * this.#cdnMs * this.#effortFor(ask)) continue;
      if (awaited === "notice") this.#shelf.doubt(ask);
      return;
    }
  }

  /** @type {(ask: Ask, cdn: Cdn) => Promise<ArrayBuffer>} At once. It fails only as `cdn` does for the whole segment. */
  async take(ask, cdn) {
    this.#forgetIfSilent();
    const parcel = this.#shelf.find(ask);
    const made = parcel?.bytes && (await this.#complete(ask, parcel, parcel.bytes, cdn));
    if (made) return made;
    const whole = await this.#fetch(cdn);
    this.#shelf.noteHad(ask, await hashOf(whole));
    return whole;
  }

  /** @type {(ask: Ask, parcel: import("./shelf.js").Parcel, bytes: Uint8Array<ArrayBuffer>, cdn: Cdn) => Promise<ArrayBuffer | null>} */
  async #complete(ask, parcel, bytes, cdn) {
    const { missing, notice } = parcel;
    const lacking = missing ? missing.end - missing.start : 0;
    if (lacking === notice.size || (missing && !this.#takesRanges)) return null;
    if (missing) {
      const base = ask.range?.start ?? 0;
      const rest = await this.#fetch(cdn, { start: base + missing.start, end: base + missing.end }).catch((error) => (error?.name === "AbortError" ? Promise.reject(error) : null));
      this.#takesRanges = rest?.byteLength === lacking;
      if (!rest || !this.#takesRanges) return null;
      bytes.set(new Uint8Array(rest), missing.start);
    }
    parcel.spend();
    if ((await hashOf(bytes)) !== notice.sha256) return null;
    this.#shelf.noteHad(ask, notice.sha256);
    this.stats.meshBytes += notice.size - lacking;
    return bytes.buffer;
  }

  /** @type {(cdn: Cdn, range?: Range) => Promise<ArrayBuffer>} */
  async #fetch(cdn, range) {
    const began = this.#now();
    const bytes = await cdn(range);
    this.#cdnMs = Math.max(this.#now() - began, FADING * this.#cdnMs);
    this.stats.cdnBytes += bytes.byteLength;
    return bytes;
  }

  /** @param {Ask} ask The share of a whole segment's time that the CDN would take for the rest of it. */
  #effortFor(ask) {
    const { missing, notice } = this.#shelf.find(ask) ?? {};
    return missing && notice && this.#takesRanges ? Math.max(LEAST_EFFORT, (missing.end - missing.start) / notice.size) : 1;
  }

  #forgetIfSilent() {
    if (this.#now() - this.#cargoAt > FORGET_AFTER_MS) this.#shelf.clear();
  }

  /** @returns {Promise<void>} A hidden tab's timers are slow, and its messages are not. */
  #nextLook() {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#waiters.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, LOOK_MS);
      this.#waiters.add(wake);
    });
  }
}
