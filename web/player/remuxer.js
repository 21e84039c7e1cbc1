// Packs whole frames as the plain MPEG-TS that mpegts.js expects: the tables first, in a packet each, with only the
// tracks that will come, and then a PES packet for each frame.

import { join } from "./bytes.js";
import { PACKET_BYTES } from "./demuxer.js";
import { crc32 } from "./tables.js";

/** @typedef {import("./tables.js").Track} Track */

const PIDS = { pat: 0, pmt: 0x20, picture: 0x21, sound: 0x22 };
const PAYLOAD_BYTES = PACKET_BYTES - 4;
const MOST_DESCRIPTOR_BYTES = 150;

/** @param {number} value */
const be16 = (value) => [(value >> 8) & 0xff, value & 0xff];

/** @type {(prefix: number, ms: number) => number[]} */
function timestamp(prefix, ms) {
  const ticks = ((Math.round(ms * 90) % 2 ** 33) + 2 ** 33) % 2 ** 33;
  return [(prefix << 4) | (Math.floor(ticks / 2 ** 30) << 1) | 1, ...be16((Math.floor(ticks / 2 ** 15) << 1) | 1), ...be16((ticks << 1) | 1)];
}

/** @type {(table: number, body: number[]) => Uint8Array} */
function section(table, body) {
  const bytes = [table, ...be16(0xb000 | (body.length + 9)), 0, 1, 0xc1, 0, 0, ...body];
  const crc = crc32(bytes);
  return join([[0], bytes, be16(crc >> 16), be16(crc), Array(PAYLOAD_BYTES - bytes.length - 5).fill(0xff)]);
}

export class Remuxer {
  /** @type {Record<number, number>} */
  #counters = {};

  /** @type {(video?: Track, audio?: Track) => Uint8Array} */
  tables(video, audio) {
    const pmt = [0xe0, PIDS.picture, 0xf0, 0];
    if (video) pmt.push(video.type, 0xe0, PIDS.picture, 0xf0, 0);
    const descriptors = audio?.descriptors.subarray(0, MOST_DESCRIPTOR_BYTES) ?? [];
    if (audio) pmt.push(audio.type, 0xe0, PIDS.sound, 0xf0, descriptors.length, ...descriptors);
    return join([this.#packets(PIDS.pat, section(0, [0, 1, 0xe0, PIDS.pmt])), this.#packets(PIDS.pmt, section(2, pmt))]);
  }

  /** @param {import("./demuxer.js").Frame} frame */
  frame(frame) {
    const [stream, data, header] =
      frame.kind === "picture"
        ? [0xe0, frame.data, [0x80, 0xc0, 10, ...timestamp(3, frame.pts), ...timestamp(1, frame.dts)]]
        : [0xc0, frame.framed, [0x80, 0x80, 5, ...timestamp(2, frame.pts)]];
    const length = header.length + data.length;
    const pes = join([[0, 0, 1, stream], be16(length > 0xffff ? 0 : length), header, data]);
    return this.#packets(PIDS[frame.kind], pes, frame.kind === "picture" && frame.key);
  }

  /** @type {(pid: number, unit: Uint8Array, randomAccess?: boolean) => Uint8Array} */
  #packets(pid, unit, randomAccess = false) {
    const parts = [];
    for (let at = 0, size = 0; at < unit.length; at += size) {
      const flags = randomAccess && at === 0 ? 0x40 : 0;
      size = Math.min(unit.length - at, PAYLOAD_BYTES - (flags ? 2 : 0));
      const field = Array.from({ length: PAYLOAD_BYTES - size }, (_, i) => [PAYLOAD_BYTES - size - 1, flags][i] ?? 0xff);
      this.#counters[pid] = ((this.#counters[pid] ?? -1) + 1) & 15;
      parts.push([0x47, at === 0 ? 0x40 : 0, pid, (field.length > 0 ? 0x30 : 0x10) | this.#counters[pid]], field, unit.subarray(at, at + size));
    }
    return join(parts);
  }
}
