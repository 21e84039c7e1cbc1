// Reads SCTE-35 sections and timed ID3 tags into cues. component/index.d.ts says what a site gets of them.

import { u16 } from "./bytes.js";
import { ElementaryStream } from "./elementary.js";
import { crc32, Sections } from "./tables.js";

/**
 * @typedef {import("../component/index.js").Cue} Detail
 * @typedef {{pts?: number, detail: Detail}} Cue Its time is in ms, and none means at once.
 */

const [SCTE35, METADATA] = [0x86, 0x15]; // Stream types.
const [NULL, INSERT, TIME_SIGNAL, BANDWIDTH_RESERVATION] = [0, 5, 6, 7];
const ID3_HEADER_BYTES = 10;
const MOST_TAG_BYTES = 1 << 20;

/** @type {(bytes: Uint8Array, at: number) => number} */
const u32 = (bytes, at) => u16(bytes, at) * 2 ** 16 + u16(bytes, at + 2);
/** @type {(bytes: Uint8Array, at: number) => number} Of 33 bits. */
const ticks = (bytes, at) => (bytes[at] & 1) * 2 ** 32 + u32(bytes, at + 1);
/** @type {(bytes: Uint8Array, at: number) => number} */
const syncsafe = (bytes, at) => bytes.subarray(at, at + 4).reduce((sum, byte) => (sum << 7) | (byte & 0x7f), 0);

/** @param {import("./tables.js").Track} track */
export const carriesCues = ({ type }) => type === SCTE35 || type === METADATA;

/** @type {(data: Uint8Array) => Cue[]} None for a damaged section or a heartbeat. */
function readScte35(data) {
  if (data[0] !== 0xfc || data.length < 18 || crc32(data) !== 0) return [];
  const command = data[4] & 0x80 ? NaN : data[13]; // Unless it is encrypted.
  if (command === NULL || command === BANDWIDTH_RESERVATION) return [];
  /** @param {number} at */
  const timeAt = (at) => (data[at] & 0x80 ? (ticks(data, at) + ticks(data, 4)) / 90 : undefined);
  if (command === TIME_SIGNAL) return [{ pts: timeAt(14), detail: { type: "scte35", data, command: "time_signal" } }];
  const [eventId, isCanceled, flags] = [u32(data, 14), data[18] & 0x80, data[19]];
  if (command === INSERT && isCanceled) return [{ detail: { type: "scte35", data, command: "cancel", eventId } }];
  if (command !== INSERT || !(flags & 0x40)) return [{ detail: { type: "scte35", data, command: "other" } }];
  const pts = flags & 0x10 ? undefined : timeAt(20);
  const timeBytes = flags & 0x10 ? 0 : pts === undefined ? 1 : 5;
  const duration = flags & 0x20 ? ticks(data, 20 + timeBytes) / 90_000 : undefined;
  return [{ pts, detail: { type: "scte35", data, command: flags & 0x80 ? "out" : "in", eventId, duration } }];
}

/** @type {(id: string, data: Uint8Array) => import("../component/index.js").Id3Frame} */
function id3Frame(id, data) {
  if (!id.startsWith("T")) return { id, data };
  const encoding = ["latin1", data[1] === 0xfe ? "utf-16be" : "utf-16le", "utf-16be"][data[0]] ?? "utf-8";
  const parts = new TextDecoder(encoding).decode(data.subarray(1)).replaceAll("\0\ufeff", "\0").split("\0");
  if (parts.at(-1) === "") parts.pop();
  return id === "TXXX" ? { id, data, description: parts.shift() ?? "", text: parts.join("\0") } : { id, data, text: parts.join("\0") };
}

/** @param {Uint8Array} tag Of ID3v2.3 or 2.4. Frames that are compressed, encrypted or unsynchronized are left out. */
function id3Frames(tag) {
  const [frames, sizeAt] = [/** @type {ReturnType<typeof id3Frame>[]} */ ([]), tag[3] === 3 ? u32 : syncsafe];
  if (tag[3] < 3 || tag[5] & 0x80) return frames;
  let at = ID3_HEADER_BYTES + (tag[5] & 0x40 ? sizeAt(tag, ID3_HEADER_BYTES) + (tag[3] === 3 ? 4 : 0) : 0);
  for (let end; tag[at] && (end = at + 10 + sizeAt(tag, at + 4)) <= tag.length; at = end) {
    if (tag[at + 9] === 0) frames.push(id3Frame(String.fromCharCode(...tag.subarray(at, at + 4)), tag.slice(at + 10, end)));
  }
  return frames;
}

/** Of one track. */
export class CueReader {
  #sections = new Sections();
  #stream = new ElementaryStream((ms) => ms);
  /** @type {number | undefined} */
  #pts;

  /** @type {(track: import("./tables.js").Track, packet: import("./demuxer.js").Packet) => Cue[]} */
  push({ type }, packet) {
    if (type === SCTE35) return this.#sections.push(packet.starts, packet.payload).flatMap((section) => readScte35(section.slice()));
    // A tag begins a PES packet with a timestamp, so what is left before that has lost its end.
    if (packet.starts && packet.payload[7] & 0x80) this.#stream.drop(this.#stream.bytes.length);
    this.#stream.push(packet, {});
    return [...this.#tags()];
  }

  /** @returns {Generator<Cue>} */
  *#tags() {
    for (let bytes; (bytes = this.#stream.bytes).length >= ID3_HEADER_BYTES; ) {
      const size = ID3_HEADER_BYTES + syncsafe(bytes, 6);
      if (String.fromCharCode(...bytes.subarray(0, 3)) !== "ID3" || size > MOST_TAG_BYTES) return this.#stream.drop(bytes.length);
      if (bytes.length < size) return;
      const data = bytes.slice(0, size);
      this.#pts = this.#stream.takeStamp(0)?.pts ?? this.#pts;
      this.#stream.drop(size);
      yield { pts: this.#pts, detail: { type: "id3", data, frames: id3Frames(data) } };
    }
  }
}
