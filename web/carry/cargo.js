// Takes a site's segments out of the blank pictures in which they travel (docs/spec/carrying.md).

import { hex, join, u16 } from "../player/bytes.js";
import { PACKET_BYTES, parsePacket } from "../player/demuxer.js";

/**
 * @typedef {import("../loader/shelf.js").Notice} Notice
 * @typedef {import("../loader/shelf.js").Part} Part
 * @typedef {import("../loader/shelf.js").Cargo} Cargo
 */

const FIRST_PMT_PID = 0x1000;
const VIDEO_PES = "000001e0";
const CARGO_NAL = 0x18;
const RECORD = { rung: 1, notice: 2, part: 3, place: 4 };
const EVERY_RUNG = 0xff;

/** @param {Uint8Array} picture The body of its last NAL unit, less the bytes that keep start codes out of it. */
function cargoIn(picture) {
  let at = picture.findIndex((byte, i) => byte === CARGO_NAL && picture[i - 1] === 1 && picture[i - 2] === 0 && picture[i - 3] === 0) + 1;
  if (at === 0) return null;
  const body = new Uint8Array(picture.length - at);
  let size = 0;
  for (let zeros = 0; at < picture.length; ++at) {
    if (zeros < 2 || picture[at] !== 3) body[size++] = picture[at];
    zeros = picture[at] === 0 ? zeros + 1 : 0;
  }
  return body.subarray(0, size);
}

/** @type {(body: Uint8Array) => Cargo} Records of an unknown kind are skipped. */
function recordsIn(body) {
  const view = new DataView(body.buffer);
  /** @type {Cargo} */
  const cargo = { rung: 0, notices: [], parts: [] };
  for (let at = 5, end; at <= body.length && (end = at + view.getUint32(at - 4, true)) <= body.length; at = end + 5) {
    const [kind, record] = [body[at - 5], body.subarray(at, end)];
    if (kind === RECORD.rung) cargo.rung = record[0];
    if (kind === RECORD.part) cargo.parts.push({ id: hex(record.subarray(0, 8)), offset: view.getUint32(at + 8, true), bytes: record.slice(12) });
    if (kind === RECORD.place) Object.assign(cargo.notices.at(-1) ?? {}, { place: { root: hex(record.subarray(0, 8)), folders: hex(record.subarray(8, 16)) } });
    if (kind !== RECORD.notice) continue;
    const [track, rung, listed] = record.subarray(36);
    const name = new TextDecoder().decode(record.subarray(39));
    cargo.notices.push({ sha256: hex(record.subarray(0, 32)), size: view.getUint32(at + 32, true), track, rung: rung === EVERY_RUNG ? null : rung, listed, name });
  }
  return cargo;
}

// It needs no tables, and so can begin at any picture.
export class CargoReader {
  /** @type {Uint8Array[]} Of the open PES packet. */
  #payloads = [];
  #lacking = 0; // Of its stated length. A long one states none.

  /** @type {(media: Uint8Array) => Generator<Cargo & {picture: string}>} From whole TS packets of one rung, without a break. `picture` names it. */
  *push(media) {
    for (let at = 0; at + PACKET_BYTES <= media.length; at += PACKET_BYTES) {
      const { pid, starts, payload } = parsePacket(media.subarray(at, at + PACKET_BYTES));
      if (pid === 0 || pid >= FIRST_PMT_PID) continue;
      if (starts && this.#lacking === Infinity) yield* this.#finish();
      if (starts) [this.#payloads, this.#lacking] = [[], hex(payload.subarray(0, 4)) === VIDEO_PES ? 6 + (u16(payload, 4) || Infinity) : 0];
      if (this.#lacking <= 0) continue;
      this.#payloads.push(payload);
      if ((this.#lacking -= payload.length) <= 0) yield* this.#finish();
    }
  }

  *#finish() {
    const pes = join(this.#payloads.splice(0));
    const body = cargoIn(pes.subarray(9 + pes[8]));
    const cargo = body && recordsIn(body);
    if (cargo) yield { ...cargo, picture: `${hex(pes.subarray(4, 14))} ${cargo.rung}` };
  }
}
