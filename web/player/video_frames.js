// Cuts H.264 and HEVC into access units, by their NAL units alone (H.264, 7.4.1.2.3; H.265, 7.4.2.4.4).
// A picture is known to be whole only when the next begins.

import { hex, join } from "./bytes.js";

/**
 * @typedef {object} PictureFields
 * @property {"picture"} kind
 * @property {number} pts
 * @property {number} dts
 * @property {boolean} key
 * @property {string | null} codec WebCodecs' name for it. Only keyframes of H.264 have one.
 * @property {string} sequence A keyframe's sequence parameter sets. When they change, so may the size or the level.
 * @property {Uint8Array} data In Annex B. A keyframe has the newest parameter sets.
 * @property {Uint8Array[]} sei Its SEI NAL units, which may hold captions.
 * @typedef {PictureFields & import("./elementary.js").Label} Picture
 * @typedef {"slice" | "keySlice" | "delimiter" | "vps" | "sps" | "pps" | "sei" | "other"} Role
 */

const START_CODE = [0, 0, 0, 1];
const RECOVERY_POINT = 6;
const SETS = ["vps", "sps", "pps"];
/** @type {Record<number, Role>} */
const H264_ROLES = { 1: "slice", 2: "slice", 5: "keySlice", 6: "sei", 7: "sps", 8: "pps", 9: "delimiter" };
/** @type {Record<number, Role>} */
const HEVC_ROLES = { 32: "vps", 33: "sps", 34: "pps", 35: "delimiter", 39: "sei" };

/** @type {(hevc: boolean, header: number) => Role} */
function roleOf(hevc, header) {
  if (!hevc) return H264_ROLES[header & 0x1f] ?? "other";
  const type = (header >> 1) & 0x3f;
  return type < 16 ? "slice" : type < 24 ? "keySlice" : (HEVC_ROLES[type] ?? "other");
}

/** @type {(bytes: Uint8Array, at: number) => number} The Exp-Golomb number that begins with byte `at`. */
function golombAt(bytes, at) {
  const bits = (bytes[at] << 24) | (bytes[at + 1] << 16) | (bytes[at + 2] << 8);
  return ((bits >>> (31 - 2 * Math.clz32(bits))) - 1) & 0xff;
}

export class VideoFramer {
  #stream;
  #hevc;
  #scanned = 2;
  /** @type {{role: Role, from: number, header: number}[]} The open picture's NAL units. `from` is the start code. */
  #units = [];
  #hasSlice = false;
  /** @type {import("./elementary.js").Stamp | undefined} The open picture's own. */
  #stamp;
  /** @type {import("./elementary.js").Stamp | undefined} */
  #lastStamp;
  #sinceStamp = 0; // Pictures.
  #stepMs = 1000 / 60;
  /** @type {Map<string, Uint8Array<ArrayBuffer>>} The newest parameter sets, by role and id. */
  #sets = new Map();

  /**
   * @param {import("./elementary.js").ElementaryStream} stream
   * @param {string} format
   */
  constructor(stream, format) {
    this.#stream = stream;
    this.#hevc = format === "hevc";
  }

  /** @returns {Generator<Picture>} */
  *read() {
    for (let one; (one = this.#stream.bytes.indexOf(1, this.#scanned)) >= 0; ) {
      const { bytes } = this.#stream;
      this.#scanned = one;
      if (one + (this.#hevc ? 3 : 2) >= bytes.length) return;
      ++this.#scanned;
      if (bytes[one - 1] === 0 && bytes[one - 2] === 0) yield* this.#beginUnit(bytes, one + 1);
    }
    this.#scanned = Math.max(2, this.#stream.bytes.length);
  }

  /** Takes the open picture for whole, unless its PES packet is plainly cut off. */
  *flush() {
    if (this.#hasSlice && this.#stream.atPacketEnd) yield* this.#finish(this.#stream.bytes.length);
  }

  /** @type {(bytes: Uint8Array, header: number) => Generator<Picture>} */
  *#beginUnit(bytes, header) {
    const role = roleOf(this.#hevc, bytes[header]);
    const isSlice = role === "slice" || role === "keySlice";
    const opensPicture = isSlice ? bytes[header + (this.#hevc ? 2 : 1)] & 0x80 : role !== "other";
    let from = header - (bytes[header - 4] === 0 ? 4 : 3);
    if (this.#hasSlice && opensPicture) {
      yield* this.#finish(from);
      [from, header] = [0, header - from];
    }
    if (!this.#hasSlice) this.#stamp ??= this.#stream.takeStamp(header - 3);
    this.#units.push({ role, from, header });
    this.#hasSlice ||= isSlice;
  }

  /** @type {(end: number) => Generator<Picture>} */
  *#finish(end) {
    const content = this.#content(end);
    const times = this.#times();
    this.#stream.drop(end);
    [this.#units, this.#hasSlice, this.#stamp, this.#scanned] = [[], false, undefined, Math.max(2, this.#scanned - end)];
    if (times) yield { kind: "picture", ...times, ...content };
  }

  // A picture need not have a timestamp. It then follows the last at the usual step.
  #times() {
    const [stamp, last] = [this.#stamp, this.#lastStamp];
    ++this.#sinceStamp;
    if (stamp && last && stamp.dts > last.dts) this.#stepMs = (stamp.dts - last.dts) / this.#sinceStamp;
    if (stamp) [this.#lastStamp, this.#sinceStamp] = [stamp, 0];
    if (!this.#lastStamp) return null;
    const { pts, dts, label } = this.#lastStamp;
    return { ...label, pts: pts + this.#sinceStamp * this.#stepMs, dts: dts + this.#sinceStamp * this.#stepMs };
  }

  /** @param {number} end */
  #content(end) {
    const { bytes } = this.#stream;
    const units = this.#units
      .map(({ role, from, header }, i, all) => ({ role, whole: bytes.subarray(from, all[i + 1]?.from ?? end), nal: bytes.subarray(header, all[i + 1]?.from ?? end) }))
      .filter(({ role }, i) => role !== "delimiter" || i === 0);
    const own = new Set(units.filter(({ role }) => SETS.includes(role)).map(({ role, nal }) => this.#remember(role, nal)));
    const recovers = units.some(({ role, nal }) => role === "keySlice" || (role === "sei" && !this.#hevc && nal[1] === RECOVERY_POINT));
    const key = recovers || Boolean(this.#stamp?.randomAccess);
    const lacksSets = key && own.size < this.#sets.size;
    const parts = units.filter(({ role }) => !lacksSets || !SETS.includes(role)).map(({ whole }) => whole);
    if (lacksSets) parts.splice(units[0].role === "delimiter" ? 1 : 0, 0, ...SETS.flatMap((role) => this.#setsOf(role)));
    const sequences = key ? this.#setsOf("sps") : [];
    const codec = sequences.length && !this.#hevc ? `avc1.${hex(sequences[sequences.length - 1].subarray(5, 8))}` : null;
    const sei = units.filter(({ role }) => role === "sei").map(({ nal }) => nal.slice());
    return { key, codec, sei, sequence: hex(join(sequences)), data: join(parts) };
  }

  /** @type {(role: Role, nal: Uint8Array) => string} Of HEVC's VPS and SPS, whose ids lie deep, only the newest is kept. */
  #remember(role, nal) {
    const id = role === "pps" ? golombAt(nal, this.#hevc ? 2 : 1) : this.#hevc ? 0 : golombAt(nal, 4);
    this.#sets.delete(role + id);
    this.#sets.set(role + id, join([START_CODE, nal]));
    return role + id;
  }

  /** @param {string} role */
  #setsOf(role) {
    return [...this.#sets].filter(([name]) => name.startsWith(role)).map(([, set]) => set);
  }
}
