// Reads the PAT and the PMTs of MPEG-TS. A section may span packets or share one, and counts only if its CRC holds.

import { join, u16 } from "./bytes.js";

/**
 * @typedef {object} Track
 * @property {number} pid
 * @property {number} type The PMT's stream type.
 * @property {Uint8Array} descriptors
 * @property {string} format A value of FORMATS, "opus", or "" for a track that no browser plays.
 * @property {string} language Of ISO 639-2, or "und".
 */

/** @type {Record<number, string>} */
const FORMATS = { 0x1b: "h264", 0x24: "hevc", 0x0f: "aac", 0x11: "latm", 0x03: "mp3", 0x04: "mp3", 0x81: "ac-3", 0x87: "ec-3" };
/** @type {Record<string, string>} Private data is named by its registration descriptor, */
const REGISTERED = { Opus: "opus", "AC-3": "ac-3", EAC3: "ec-3" };
/** @type {Record<number, string>} or by the tag of a DVB descriptor. */
const DVB_TAGS = { 0x6a: "ac-3", 0x7a: "ec-3" };
const [PAT, PMT, REGISTRATION, LANGUAGE, STUFFING] = [0, 2, 5, 10, 0xff];

/** @param {Track} track */
export const isVideo = ({ format }) => format === "h264" || format === "hevc";

/** @param {Iterable<number>} bytes The result is 0 for a section that ends in its own CRC. */
export function crc32(bytes) {
  let crc = -1;
  for (const byte of bytes) {
    crc ^= byte << 24;
    for (let bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ (crc < 0 ? 0x04c11db7 : 0);
  }
  return crc;
}

/** @type {(type: number, descriptors: Uint8Array) => string} */
function formatOf(type, descriptors) {
  let format = FORMATS[type];
  for (let at = 0; !format && at + 2 <= descriptors.length; at += 2 + descriptors[at + 1]) {
    format = descriptors[at] === REGISTRATION ? REGISTERED[String.fromCharCode(...descriptors.subarray(at + 2, at + 6))] : DVB_TAGS[descriptors[at]];
  }
  return format ?? "";
}

/** @param {Uint8Array} descriptors */
function languageOf(descriptors) {
  let at = 0;
  while (at < descriptors.length && descriptors[at] !== LANGUAGE) at += 2 + descriptors[at + 1];
  const code = String.fromCharCode(...descriptors.subarray(at + 2, at + 5)).toLowerCase();
  return /^[a-z]{3}$/.test(code) ? code : "und";
}

/** @param {Uint8Array} pmt */
function tracksIn(pmt) {
  const tracks = [];
  for (let at = 12 + (u16(pmt, 10) & 0xfff); at + 9 <= pmt.length; at += 5 + (u16(pmt, at + 3) & 0xfff)) {
    const descriptors = pmt.subarray(at + 5, at + 5 + (u16(pmt, at + 3) & 0xfff));
    tracks.push({ pid: u16(pmt, at + 1) & 0x1fff, type: pmt[at], descriptors, format: formatOf(pmt[at], descriptors), language: languageOf(descriptors) });
  }
  return tracks;
}

/** Joins the sections of one PID. */
export class Sections {
  /** @type {Uint8Array | null} */
  #begun = null;

  /** @type {(starts: boolean, payload: Uint8Array) => Uint8Array[]} Those that end in this packet. */
  push(starts, payload) {
    const ended = this.#begun ? this.#split(join([this.#begun, starts ? payload.subarray(1, 1 + payload[0]) : payload])) : [];
    return starts ? [...ended, ...this.#split(join([payload.subarray(1 + payload[0])]))] : ended;
  }

  /** @param {Uint8Array} bytes */
  #split(bytes) {
    const sections = [];
    for (let size; bytes.length >= 3 && bytes.length >= (size = 3 + (u16(bytes, 1) & 0xfff)); bytes = bytes.subarray(size)) sections.push(bytes.subarray(0, size));
    this.#begun = bytes.length > 0 && bytes[0] !== STUFFING ? bytes : null;
    return sections;
  }
}

export class Tables {
  /** @type {Track[] | null} Of the first program with video. Empty if there is none, and null until that is known. */
  tracks = null;
  /** @type {Map<number, {pid: number, tracks?: Track[]}>} By program number, in the PAT's order. */
  #programs = new Map();
  /** @type {Map<number, Sections>} By PID. */
  #sections = new Map();

  /** @param {number} pid */
  carriedBy(pid) {
    return pid === 0 || [...this.#programs.values()].some((program) => program.pid === pid);
  }

  /** @type {(pid: number, starts: boolean, payload: Uint8Array) => void} */
  push(pid, starts, payload) {
    const sections = this.#sections.get(pid) ?? new Sections();
    this.#sections.set(pid, sections);
    for (const section of sections.push(starts, payload)) {
      const isCurrent = section.length >= 12 && section[5] & 1;
      if (!isCurrent || crc32(section) !== 0) continue;
      if (pid === 0 && section[0] === PAT) this.#readPat(section);
      if (section[0] === PMT) this.#readPmt(pid, section);
    }
  }

  /** @param {Uint8Array} pat */
  #readPat(pat) {
    const known = this.#programs;
    this.#programs = new Map(pat[6] === 0 ? [] : known); // Later sections add to the first.
    for (let at = 8; at + 8 <= pat.length; at += 4) {
      const number = u16(pat, at); // Program 0 is the network's table.
      if (number !== 0) this.#programs.set(number, { ...known.get(number), pid: u16(pat, at + 2) & 0x1fff });
    }
  }

  /** @type {(pid: number, pmt: Uint8Array) => void} */
  #readPmt(pid, pmt) {
    const program = this.#programs.get(u16(pmt, 3));
    if (program?.pid !== pid) return;
    const isRepeat = Boolean(program.tracks); // A PMT that has not come by now is not waited for.
    program.tracks = tracksIn(pmt);
    const first = [...this.#programs.values()].find(({ tracks }) => tracks?.some(isVideo) ?? !isRepeat);
    this.tracks = first ? (first.tracks ?? this.tracks) : [];
  }
}
