// What has come through the mesh, and which of a player's requests it answers.

import { tieOf, Ties } from "./ties.js";

/**
 * @typedef {object} Notice The origin has fetched a segment.
 * @property {string} name The last step of its address, and any byte range.
 * @property {{root: string, folders: string}} [place] Digests of what precedes that. Without them it answers no request.
 * @property {string} sha256
 * @property {number} size
 * @property {number} track Its playlist.
 * @property {number | null} rung The one that carries it, or null for all.
 * @property {number} listed How many segments its playlist has, up to this one.
 * @typedef {{id: string, offset: number, bytes: Uint8Array}} Part `id` is the start of the hash.
 * @typedef {object} Cargo One picture's.
 * @property {number} rung
 * @property {Notice[]} notices
 * @property {Part[]} parts
 * @property {boolean} [isEarly] Those before it may yet come.
 * @property {boolean} [isRepeat] It has come early, and now has its turn.
 * @typedef {import("./request.js").Range} Range
 * @typedef {import("./request.js").Request} Request
 */

const MOST_KEPT = 16; // Of each track.
const MOST_REMEMBERED = 16;
const MOST_OVERTAKEN = 2; // A notice that comes after more requests is for a new segment with an old name.
const MOST_STRAYS = 100;

export class Parcel {
  /** @type {Uint8Array<ArrayBuffer> | undefined} */
  bytes;
  /** The player has had it. A packager may use its name again. */
  isSpent = false;
  /** No more of it will come. */
  isOver = false;
  /** @type {Range[]} In order, and apart. */
  #spans = [];

  /** @param {Notice} notice */
  constructor(notice) {
    this.notice = notice;
  }

  /** From the first byte that is missing to the last. */
  get missing() {
    const [first, last, { size }] = [this.#spans[0], this.#spans.at(-1), this.notice];
    const start = first?.start === 0 ? first.end : 0;
    return start === size ? null : { start, end: last?.end === size ? last.start : size };
  }

  /** @param {Part} part */
  add({ offset, bytes }) {
    const span = { start: offset, end: offset + bytes.length };
    if (this.isSpent || bytes.length === 0 || span.end > this.notice.size) return;
    (this.bytes ??= new Uint8Array(this.notice.size)).set(bytes, offset);
    const touching = this.#spans.filter(({ start, end }) => start <= span.end && end >= span.start);
    const merged = { start: Math.min(span.start, ...touching.map(({ start }) => start)), end: Math.max(span.end, ...touching.map(({ end }) => end)) };
    this.#spans = [...this.#spans.filter((each) => !touching.includes(each)), merged].sort((a, b) => a.start - b.start);
  }

  /** Its bytes are now another's, and no late part may change them. */
  empty() {
    [this.bytes, this.#spans, this.isOver] = [undefined, [], true];
  }

  spend() {
    this.empty();
    this.isSpent = true;
  }
}

export class Shelf {
  /** @type {number | null} The rung of the video that the player asked for last. */
  wantedRung = null;
  #ties = new Ties();
  /** @type {number[]} Those of the latest pictures. Two come during a change. */
  #rungs = [];
  /** @type {Part[]} They have overtaken their notice. */
  #strays = [];
  /** @type {Parcel[]} The oldest first. */
  #parcels = [];
  /** @type {Map<string, import("./ties.js").Tie | undefined>} The player's folders whose last segment was announced, each with its tie. */
  #announced = new Map();
  /** @type {{request: Request, sha256: string, later: number}[]} From the CDN, and yet without a notice. `later` requests have followed. */
  #fetched = [];
  /** @type {Request[]} For video, the newest first. That one's notice may be yet to come. */
  #asked = [];
  /** @type {Map<unknown, {pairs: string[], isNamedByQuery: boolean}>} By the last request for each playlist of audio. */
  #audios = new Map();

  /** Of a segment of the next higher quality, or 0. */
  get higherSize() {
    return this.#parcels.findLast(({ notice }) => notice.rung !== null && notice.rung + 1 === this.wantedRung)?.notice.size ?? 0;
  }

  /** @param {Cargo} cargo */
  add({ rung, notices, parts, isEarly, isRepeat }) {
    if (!isRepeat) this.#rungs = [...this.#rungs, rung].slice(-MOST_REMEMBERED);
    for (const notice of notices) this.#announce(notice);
    if (notices.length > 0) for (const part of this.#strays.splice(0)) this.#store(part, true);
    for (const part of parts) this.#store(part, isEarly);
  }

  /** After a time without notices, any name may have been used again. */
  clear() {
    this.#parcels = [];
  }

  /** @param {Request} request Nothing, if segments that differ claim its address. */
  find(request) {
    const claims = this.#claims(request);
    if (claims.some(({ notice }) => notice.sha256 !== claims[0].notice.sha256)) return undefined;
    const tied = claims.filter(({ notice }) => this.#ties.holds(tieOf(notice, request)));
    return tied.find((parcel) => this.#isComing(parcel)) ?? tied.at(-1);
  }

  /** @type {(request: Request) => "notice" | "parts" | null} What may yet come for it. */
  awaited(request) {
    const parcel = this.find(request);
    if (parcel) return parcel.missing && !parcel.isOver && this.#isComing(parcel) ? "parts" : null;
    return this.#claims(request).length === 0 && this.#ties.holds(this.#announced.get(request.folder)) ? "notice" : null;
  }

  /** @param {Request} request No notice has come for it, so the next from its folder waits for none. */
  doubt(request) {
    this.#announced.delete(request.folder);
  }

  /** @param {Request} request */
  noteAsked(request) {
    this.#fetched = this.#fetched.filter((each) => each.request.type !== request.type || ++each.later <= MOST_OVERTAKEN);
    if (request.type === "audio") return this.#noteAudio(request);
    this.#asked = [request, ...this.#asked.slice(0, 1)];
    this.#followPlayer();
  }

  /** @type {(request: Request, sha256: string) => void} The CDN has answered with this. */
  noteFetched(request, sha256) {
    this.#fetched = [...this.#fetched, { request, sha256, later: 0 }].slice(-MOST_REMEMBERED);
    this.#compare();
  }

  /** @param {Request} request The player has its answer. */
  spend(request) {
    for (const parcel of this.#claims(request)) {
      parcel.spend();
      this.#announced.delete(request.folder);
      this.#announced = new Map([...this.#announced.set(request.folder, tieOf(parcel.notice, request))].slice(-MOST_REMEMBERED));
    }
  }

  /** @param {Request} request A signature changes with each segment, and a session's token is the video's too. What is neither may name the language. */
  #noteAudio({ track, pairs }) {
    const steady = pairs.filter((pair) => this.#audios.get(track)?.pairs.includes(pair));
    this.#audios.set(track, { pairs, isNamedByQuery: steady.some((pair) => !this.#asked.some((video) => video.pairs.includes(pair))) });
  }

  /** @param {Request} request */
  #claims(request) {
    return this.#parcelsAt(request).filter(({ isSpent }) => !isSpent);
  }

  /** @param {Request} request Of the folders with which its own ends, only the longest counts. */
  #parcelsAt(request) {
    if (request.type === "audio" && this.#audios.get(request.track)?.isNamedByQuery) return [];
    const prefixes = this.#parcels.map(({ notice }) => tieOf(notice, request)?.prefix.length ?? NaN);
    const shortest = Math.min(...prefixes.filter(Boolean));
    return this.#parcels.filter(({ notice }, i) => notice.name === request.name && prefixes[i] === shortest);
  }

  /** @param {Parcel} parcel */
  #isComing({ notice }) {
    return notice.rung === null || this.#rungs.includes(notice.rung);
  }

  /** @type {(part: Part, isEarly?: boolean) => void} Several segments may have the same bytes, as a slate has. */
  #store(part, isEarly) {
    const alike = this.#parcels.filter(({ notice }) => notice.sha256.startsWith(part.id));
    if (alike.length === 0) return void (this.#strays = [...this.#strays, part].slice(-MOST_STRAYS));
    for (const parcel of alike) parcel.add(part);
    if (isEarly || alike.length > 1) return;
    const [parcel] = alike;
    parcel.isOver ||= part.offset + part.bytes.length === parcel.notice.size;
    for (const older of this.#parcels.slice(0, this.#parcels.indexOf(parcel))) older.isOver ||= older.notice.track === parcel.notice.track;
  }

  /** @param {Notice} notice */
  #announce(notice) {
    const own = this.#parcels.filter((parcel) => parcel.notice.track === notice.track);
    const namesakes = own.filter((parcel) => parcel.notice.name === notice.name && parcel.notice.place?.folders === notice.place?.folders);
    if (namesakes.some((parcel) => parcel.notice.sha256 === notice.sha256)) return;
    // An address is its segment's only for as long as the playlist lists that.
    const gone = own.filter((parcel, i) => own.length - i >= Math.min(notice.listed, MOST_KEPT) || namesakes.includes(parcel));
    this.#parcels = [...this.#parcels.filter((each) => !gone.includes(each)), new Parcel(notice)];
    this.#compare();
    this.#followPlayer();
  }

  #compare() {
    const ready = this.#fetched.filter(({ request }) => this.#claims(request).length > 0);
    this.#fetched = this.#fetched.filter((each) => !ready.includes(each));
    for (const { request, sha256 } of ready) {
      for (const { notice } of this.#claims(request)) {
        const tie = tieOf(notice, request);
        if (tie) this.#ties.judge(tie, notice.sha256, sha256);
      }
      this.spend(request);
    }
  }

  // A wrong guess costs only bytes, so it needs no tie.
  #followPlayer() {
    const rungsOf = (/** @type {Request} */ request) => this.#parcelsAt(request).flatMap(({ notice }) => notice.rung ?? []);
    const rungs = this.#asked.map(rungsOf).find((each) => each.length > 0);
    if (rungs && rungs.every((rung) => rung !== this.wantedRung)) this.wantedRung = rungs[0];
  }
}
