// What has come through the mesh, and which of a player's requests it answers.
//
// The player and the origin know a segment by different addresses: another host, other signatures. And an ad may have
// the same file name. So a folder of the player's stands for a playlist of the origin's only once a segment that came
// from there had the name and the hash that the origin announced.

/**
 * @typedef {object} Notice The origin has fetched a segment.
 * @property {string} name The last step of its address, and any byte range.
 * @property {string} sha256
 * @property {number} size
 * @property {number} track Its playlist.
 * @property {number | null} rung The one that carries it, or null for all.
 * @property {number} listed How many segments its playlist has, up to this one.
 * @typedef {{id: string, offset: number, bytes: Uint8Array}} Part `id` is the start of the hash.
 * @typedef {{rung: number, notices: Notice[], parts: Part[], isEarly?: boolean}} Cargo One picture's. If it `isEarly`, those before it may yet come.
 * @typedef {{start: number, end: number}} Range Without its end.
 * @typedef {{type: string, url: string, range?: Range}} Ask A player's request. Its `type` is "video" or "audio".
 */

const MOST_KEPT = 16; // Of each track.
const MOST_REMEMBERED = 16;
const MOST_STRAYS = 100;

/** @param {Ask} ask */
function addressOf({ type, url, range }) {
  const [path] = url.split(/[?#]/);
  const cut = path.lastIndexOf("/") + 1;
  return { place: `${type} ${path.slice(0, cut)}`, name: path.slice(cut) + (range ? `?${range.start}-${range.end}` : "") };
}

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

  spend() {
    [this.isSpent, this.bytes] = [true, undefined];
  }
}

export class Shelf {
  /** @type {number | null} The rung of the video that the player took last. */
  wantedRung = null;
  /** @type {number[]} Those of the latest pictures. Two come during a change. */
  #rungs = [];
  /** @type {Part[]} They have overtaken their notice. */
  #strays = [];
  /** @type {Parcel[]} The oldest first. */
  #parcels = [];
  /** @type {Map<string, Set<number>>} The tracks for which each place is proven to stand. */
  #places = new Map();
  /** @type {{place: string, name: string, sha256: string, type: string}[]} What the player has had, the newest first. */
  #had = [];

  /** @param {Cargo} cargo */
  add({ rung, notices, parts, isEarly }) {
    this.#rungs = [...this.#rungs, rung].slice(-MOST_REMEMBERED);
    for (const notice of notices) this.#announce(notice);
    if (notices.length > 0) for (const part of this.#strays.splice(0)) this.#store(part, true);
    for (const part of parts) this.#store(part, isEarly);
  }

  /** After a time without notices, any name may have been used again. */
  clear() {
    this.#parcels = [];
  }

  /** @param {Ask} ask */
  find(ask) {
    const { place, name } = addressOf(ask);
    return this.#parcels.findLast(({ notice, isSpent }) => !isSpent && notice.name === name && this.#places.get(place)?.has(notice.track));
  }

  /** @type {(ask: Ask) => "notice" | "parts" | null} What may yet come for it. */
  awaited(ask) {
    const { place, name } = addressOf(ask);
    const parcel = this.find(ask);
    if (parcel) return parcel.missing && !parcel.isOver && (parcel.notice.rung === null || this.#rungs.includes(parcel.notice.rung)) ? "parts" : null;
    const tracks = this.#places.get(place);
    // The player may have gone over to another quality in the same folder.
    const named = this.#parcels.filter(({ notice, isSpent }) => !isSpent && notice.name === name);
    return tracks && !(named.length === 1 && (named[0].notice.rung === null) === (ask.type === "audio")) ? "notice" : null;
  }

  /** @param {Ask} ask No notice has come for it, so its place must be proven anew. */
  doubt(ask) {
    this.#places.delete(addressOf(ask).place);
  }

  /** @type {(ask: Ask, sha256: string) => void} The player has had this, by any way. */
  noteHad(ask, sha256) {
    this.#had = [{ ...addressOf(ask), sha256, type: ask.type }, ...this.#had].slice(0, MOST_REMEMBERED);
    for (const parcel of this.#parcels) this.#match(parcel, this.#had.slice(0, 1));
  }

  /** @type {(part: Part, isEarly?: boolean) => void} */
  #store(part, isEarly) {
    const at = this.#parcels.findLastIndex(({ notice }) => notice.sha256.startsWith(part.id));
    if (at < 0) return void (this.#strays = [...this.#strays, part].slice(-MOST_STRAYS));
    const parcel = this.#parcels[at];
    parcel.add(part);
    if (isEarly) return;
    parcel.isOver ||= part.offset + part.bytes.length === parcel.notice.size;
    for (const older of this.#parcels.slice(0, at)) older.isOver ||= older.notice.track === parcel.notice.track;
  }

  /** @param {Notice} notice */
  #announce(notice) {
    const own = this.#parcels.filter((parcel) => parcel.notice.track === notice.track);
    if (own.some((parcel) => parcel.notice.name === notice.name && parcel.notice.sha256 === notice.sha256)) return;
    // A name is its segment's only for as long as the playlist lists that.
    const gone = own.filter((parcel, i) => own.length - i >= Math.min(notice.listed, MOST_KEPT) || parcel.notice.name === notice.name);
    const parcel = new Parcel(notice);
    this.#parcels = [...this.#parcels.filter((each) => !gone.includes(each)), parcel];
    this.#match(parcel, this.#had);
  }

  /** @type {(parcel: Parcel, had: {place: string, name: string, sha256: string, type: string}[]) => void} */
  #match(parcel, had) {
    const { name, sha256, track, rung } = parcel.notice;
    const same = had.find((each) => each.name === name && each.sha256 === sha256);
    if (!same) return;
    parcel.spend();
    const tracks = this.#places.get(same.place) ?? new Set();
    this.#places.delete(same.place);
    this.#places = new Map([...this.#places, /** @type {const} */ ([same.place, tracks.add(track)])].slice(-MOST_REMEMBERED));
    const newer = this.#had.slice(0, this.#had.indexOf(same)).filter(({ type }) => type === same.type);
    if (rung !== null && newer.length <= 1) this.wantedRung = rung;
  }
}
