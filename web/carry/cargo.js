// Takes a site's segments out of the blank pictures in which they travel (docs/spec/carrying.md).

import { hex } from "../player/bytes.js";
import { Demuxer } from "../player/demuxer.js";

/**
 * @typedef {import("../loader/shelf.js").Notice} Notice
 * @typedef {import("../loader/shelf.js").Part} Part
 * @typedef {import("../loader/shelf.js").Cargo} Cargo
 */

const CARGO_NAL = 0x18;
const RECORD = { rung: 1, notice: 2, part: 3 };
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
    if (kind !== RECORD.notice) continue;
    const [track, rung, listed] = record.subarray(36);
    const name = new TextDecoder().decode(record.subarray(39));
    cargo.notices.push({ sha256: hex(record.subarray(0, 32)), size: view.getUint32(at + 32, true), track, rung: rung === EVERY_RUNG ? null : rung, listed, name });
  }
  return cargo;
}

export class CargoReader {
  #demuxer = new Demuxer();

  /** @type {(media: Uint8Array) => Generator<Cargo>} From MPEG-TS without a break. */
  *push(media) {
    for (const frame of this.#demuxer.push(media)) {
      const body = frame.kind === "picture" && cargoIn(frame.data);
      if (body) yield recordsIn(body);
    }
  }
}
