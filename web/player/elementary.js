// One track's elementary stream, out of its PES packets. Their boundaries say nothing about frames: a timestamp belongs
// to the first frame that begins after it (ISO/IEC 13818-1, 2.4.3.7).

import { join, u16 } from "./bytes.js";

/**
 * @typedef {{repeated?: boolean, bornAt?: number}} Label What gate.js says of a segment.
 * @typedef {{at: number, pts: number, dts: number, randomAccess: boolean, label: Label}} Stamp Times are in ms.
 */

const MOST_BYTES = 16 << 20; // No frame is this large, so a stream without frames cannot fill the memory.
const MOST_STAMPS = 256;

/** @type {(bytes: Uint8Array, at: number) => number} */
export const stampMs = (bytes, at) => (((bytes[at] >> 1) & 7) * 2 ** 30 + (u16(bytes, at + 1) >> 1) * 2 ** 15 + (u16(bytes, at + 3) >> 1)) / 90;

export class ElementaryStream {
  /** Whether the last PES packet has ended, by its stated length or else by its padding. */
  atPacketEnd = false;
  #buffer = new Uint8Array(1 << 16);
  #size = 0;
  /** @type {Stamp[]} */
  #stamps = [];
  #lastDts = NaN;
  /** @type {Uint8Array | null} A PES header that is not whole yet. */
  #header = null;
  #randomAccess = false;
  #left = 0; // Of the PES packet's payload. Infinity if its length is not stated.
  #unwrap;

  /** @param {(ms: number) => number} unwrap Carries a timestamp across its wrap. */
  constructor(unwrap) {
    this.#unwrap = unwrap;
  }

  /** What has not been dropped. The next push() or drop() overwrites it. */
  get bytes() {
    return this.#buffer.subarray(0, this.#size);
  }

  /** @type {(packet: import("./demuxer.js").Packet, label: Label) => void} */
  push({ starts, randomAccess, padded, payload }, label) {
    if (starts) [this.#header, this.#randomAccess, this.atPacketEnd] = [new Uint8Array(), randomAccess, false];
    if (this.#header) payload = this.#readHeader(join([this.#header, payload]), label);
    payload = payload.subarray(0, this.#left);
    if (payload.length === 0) return;
    this.#append(payload);
    this.#left -= payload.length;
    this.atPacketEnd = this.#left === Infinity ? padded : this.#left === 0;
  }

  /** @param {number} at Where a frame begins. Returns its timestamp, if it has one. */
  takeStamp(at) {
    return this.#stamps.splice(0, this.#stamps.filter((stamp) => stamp.at <= at).length).pop();
  }

  /** @param {number} count */
  drop(count) {
    this.#buffer.copyWithin(0, count, this.#size);
    this.#size -= count;
    for (const stamp of this.#stamps) stamp.at -= count;
  }

  /** @type {(pes: Uint8Array, label: Label) => Uint8Array} Returns what follows the header. */
  #readHeader(pes, label) {
    [this.#header, this.#left] = [pes, 0];
    if (pes.length < 9 || pes.length < 9 + pes[8]) return pes;
    this.#header = null;
    if (u16(pes, 0) !== 0 || pes[2] !== 1) return pes;
    this.#left = u16(pes, 4) ? Math.max(0, u16(pes, 4) - 3 - pes[8]) : Infinity;
    if (pes[7] & 0x80 && pes[8] >= 5) {
      const pts = this.#unwrap(stampMs(pes, 9));
      const dts = pes[7] & 0x40 && pes[8] >= 10 ? this.#unwrap(stampMs(pes, 14)) : pts;
      // Some muxers repeat a frame's timestamp on each of its pieces.
      if (dts !== this.#lastDts) this.#stamps = [...this.#stamps.slice(-MOST_STAMPS), { at: this.#size, pts, dts, randomAccess: this.#randomAccess, label }];
      this.#lastDts = dts;
    }
    return pes.subarray(9 + pes[8]);
  }

  /** @param {Uint8Array} payload */
  #append(payload) {
    if (this.#size > MOST_BYTES) throw new RangeError("a frame has no end");
    if (this.#size + payload.length > this.#buffer.length) this.#buffer = join([this.#buffer, this.#buffer]);
    this.#buffer.set(payload, this.#size);
    this.#size += payload.length;
  }
}
