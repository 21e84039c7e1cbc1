// Answers a player's request for a segment: from the mesh while there is time, and for the rest from the site's CDN.

import { Line } from "./line.js";
import { hashOf } from "./request.js";
import { Shelf } from "./shelf.js";
import { Thrift } from "./thrift.js";

/**
 * @typedef {import("./request.js").Request} Request
 * @typedef {import("./request.js").Range} Range
 * @typedef {(range?: Range) => Promise<ArrayBuffer>} Cdn The player's own way to fetch the segment, or that range of its file.
 */

const FORGET_AFTER_MS = 3000;
const NOTICE_MS = 4500; // After the player has seen the segment in its playlist.
const LOOK_MS = 50;
const LEAST_EFFORT = 0.3; // A short range still takes a round trip.
const SPARE_SEGMENTS = 2; // For a mesh that falters. The line may have narrowed, and then old times of the CDN say nothing.
const LEAST_OVERDUE_MS = 400;
const VIEWER_CODE = { bytes: 550_000, longestMs: 4000 }; // A download that takes longer would empty the buffer.
const RANGE_REST_MS = { least: 10_000, most: 600_000 }; // After a range request has failed. It doubles.

export class Source {
  /** Bytes: what the player has had by each way, and all that has come from the mesh. */
  stats = { meshBytes: 0, cdnBytes: 0, receivedBytes: 0 };
  isResting = false;
  #thrift = new Thrift();
  #shelf = new Shelf();
  #line = new Line();
  #spareMs;
  #now;
  #ranges = { restUntil: -Infinity, nextRestMs: RANGE_REST_MS.least };
  /** @type {{wasSteady: boolean} | null} While the viewer is wanted in the mesh. */
  #stay = null;
  /** @type {Set<{began: number, usualMs: number}>} Those under way at the CDN. */
  #fetches = new Set();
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
    return this.#line.hasMesh(this.#now());
  }

  get wantedRung() {
    return this.#shelf.wantedRung;
  }

  /** As the frame's wishes have it. */
  get line() {
    if (this.#line.msFor(VIEWER_CODE.bytes) <= VIEWER_CODE.longestMs) return "free";
    return this.#fetches.size === 0 ? "idle" : "busy";
  }

  /** @param {number} bytes A player chooses its quality by how fast segments come. A wait for the mesh says nothing of that, so it is told this. */
  msFor(bytes) {
    return this.#line.msFor(bytes);
  }

  /** @param {boolean} isPaused Call several times a second. Returns whether the mesh is wanted. It joins only while the player has what it needs. */
  review(isPaused) {
    const now = this.#now();
    if (this.#isCrowded(now)) {
      this.#thrift.makeWay(now);
      this.#line.doubt();
    }
    this.isResting = !this.#thrift.review(now, isPaused, this.stats, this.#line.isRoomy);
    if (this.isResting) [this.#stay, this.#shelf.wantedRung] = [null, null];
    else if (this.#fetches.size === 0 && this.#spareMs() > 0 && this.#line.fitsMesh) this.#stay ??= { wasSteady: false };
    return this.#stay !== null;
  }

  /** @param {import("./shelf.js").Cargo} cargo */
  add(cargo) {
    this.#forgetIfSilent();
    if (!cargo.isRepeat) this.#line.notePicture(this.#now());
    if (this.#stay) this.#stay.wasSteady ||= this.#line.hasSteadyMesh(this.#now());
    this.#shelf.add(cargo);
    for (const { bytes } of cargo.parts) this.stats.receivedBytes += bytes.length;
    for (const wake of [...this.#waiters]) wake();
  }

  /** @type {(request: Request, signal: AbortSignal) => Promise<void>} Until the mesh has it, or cannot bring more of it in time. */
  async wait(request, signal) {
    const askedAt = this.#now();
    this.#shelf.noteAsked(request);
    if (this.#needsReading(request)) return;
    for (let awaited; (awaited = this.#shelf.awaited(request)) && this.isLive && !signal.aborted; await this.#nextLook()) {
      const isOverdue = awaited === "notice" && this.#now() - askedAt > NOTICE_MS;
      if (!isOverdue && this.#spareMs() > this.#neededMs(request)) continue;
      if (awaited === "notice") this.#shelf.doubt(request);
      return;
    }
  }

  /** @type {(request: Request, cdn: Cdn) => Promise<ArrayBuffer>} At once. It fails only as `cdn` does for the whole segment. */
  async take(request, cdn) {
    this.#forgetIfSilent();
    const parcel = this.#needsReading(request) ? undefined : this.#shelf.find(request);
    const made = parcel?.bytes && (await this.#complete(request, parcel, parcel.bytes, cdn));
    if (made) return made;
    const whole = await this.#fetch(request, cdn);
    this.#shelf.noteFetched(request, await hashOf(whole));
    return whole;
  }

  /** @type {(request: Request, parcel: import("./shelf.js").Parcel, bytes: Uint8Array<ArrayBuffer>, cdn: Cdn) => Promise<ArrayBuffer | null>} */
  async #complete(request, parcel, bytes, cdn) {
    const { missing, notice } = parcel;
    const lacking = missing ? missing.end - missing.start : 0;
    if (lacking === notice.size) return null;
    if (missing) {
      const rest = this.#takesRanges && (await this.#fetchRange(request, cdn, missing));
      if (!rest) return null;
      bytes.set(new Uint8Array(rest), missing.start);
    }
    parcel.empty();
    if ((await hashOf(bytes)) !== notice.sha256) return null;
    this.#shelf.spend(request);
    this.stats.meshBytes += notice.size - lacking;
    return bytes.buffer;
  }

  get #takesRanges() {
    return this.#now() >= this.#ranges.restUntil;
  }

  /** @type {(request: Request, cdn: Cdn, missing: Range) => Promise<ArrayBuffer | null>} */
  async #fetchRange(request, cdn, { start, end }) {
    const base = request.range?.start ?? 0;
    const rest = await this.#fetch(request, cdn, { start: base + start, end: base + end }).catch((error) => (error?.name === "AbortError" ? Promise.reject(error) : null));
    const [isRight, { nextRestMs }] = [rest?.byteLength === end - start, this.#ranges];
    this.#ranges = isRight ? { restUntil: -Infinity, nextRestMs: RANGE_REST_MS.least } : { restUntil: this.#now() + nextRestMs, nextRestMs: Math.min(2 * nextRestMs, RANGE_REST_MS.most) };
    return isRight ? rest : null;
  }

  /** @type {(request: Request, cdn: Cdn, range?: Range) => Promise<ArrayBuffer>} */
  async #fetch(request, cdn, range) {
    const fetch = { began: this.#now(), usualMs: this.#line.fetchMs * (range ? this.#effortFor(request) : 1) };
    const [received, isAlone] = [this.stats.receivedBytes, !this.#stay];
    this.#fetches.add(fetch);
    const answer = await cdn(range).finally(() => this.#fetches.delete(fetch));
    const [now, bytes] = [this.#now(), answer.byteLength];
    this.#line.noteFetch(now, request, { ms: now - fetch.began, bytes, isWhole: !range, isAlone, meshBytes: this.stats.receivedBytes - received });
    this.stats.cdnBytes += bytes;
    return answer;
  }

  /** @param {number} now Whether the CDN is slow and the mesh may be why. A mesh that only falters is not left: others depend on this viewer. */
  #isCrowded(now) {
    if (!this.#stay) return false;
    const falters = this.#stay.wasSteady && !this.#line.hasSteadyMesh(now);
    return [...this.#fetches].some(({ began, usualMs }) => now - began > LEAST_OVERDUE_MS && (this.#spareMs() < 0 || (falters && now - began > usualMs)));
  }

  /** @param {Request} request Only a fetch shows that the line has widened. */
  #needsReading({ type, seconds }) {
    return type === "video" && this.#line.needsReading(this.#now(), this.#shelf.higherSize, seconds);
  }

  /** @param {Request} request Of buffer beyond the reserve, to go on waiting. */
  #neededMs(request) {
    return Math.max(this.#line.fetchMs * this.#effortFor(request), this.#line.hasSteadyMesh(this.#now()) ? 0 : SPARE_SEGMENTS * 1000 * request.seconds);
  }

  /** @param {Request} request The share of a whole segment's time that the CDN would take for the rest of it. */
  #effortFor(request) {
    const { missing, notice } = this.#shelf.find(request) ?? {};
    return missing && notice && this.#takesRanges ? Math.max(LEAST_EFFORT, (missing.end - missing.start) / notice.size) : 1;
  }

  #forgetIfSilent() {
    if (this.#now() - this.#line.pictureAt > FORGET_AFTER_MS) this.#shelf.clear();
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
