// Keeps an edge's stream from showing a moment twice. After a failover, the new origin may begin with frames that the old
// one has published, under new numbers, births and timestamps. They are known again by their coded bytes.

import { hex, join } from "../player/bytes.js";
import { PACKET_BYTES, parsePacket } from "../player/demuxer.js";

const REMEMBERED_MS = 8100; // The most that a standby's input may be late, as in src/media/skew.h.
export const NEW_TERM = 50_000_000; // Numbers jump this far only at a failover, as in src/base/term.h.
const COMPARED_BYTES = 1536; // Past the parameter sets, and the 700 bytes of settings with which x264 begins.

/** @param {Uint8Array} media */
function beginningOfPicture(media) {
  let [pid, pes] = [-1, new Uint8Array()];
  for (let at = 0; at + PACKET_BYTES <= media.length && pes.length < 2 * COMPARED_BYTES; at += PACKET_BYTES) {
    const packet = parsePacket(media.subarray(at, at + PACKET_BYTES));
    if (packet.starts && packet.pid === pid) break;
    if (packet.starts && pid < 0 && hex(packet.payload.subarray(0, 4)).startsWith("000001e")) pid = packet.pid;
    if (packet.pid === pid) pes = join([pes, packet.payload]);
  }
  return String.fromCharCode(...pes.subarray(9 + pes[8]).subarray(0, COMPARED_BYTES));
}

/** @typedef {import("./connection.js").Segment} Segment */

export class ShownPictures {
  /** @type {Segment[]} */
  #recent = [];

  /** @param {Segment} segment */
  note(segment) {
    this.#recent.push(segment);
    while (segment.bornAt - this.#recent[0].bornAt > REMEMBERED_MS) this.#recent.shift();
  }

  /** @param {Segment} segment The keyframes of a still are all alike, and are no repeats. */
  has({ id, keyframe, media }) {
    if (!(id - this.#recent[0]?.id >= NEW_TERM)) return false;
    const picture = beginningOfPicture(media);
    const twins = picture ? this.#recent.filter((shown) => shown.keyframe === keyframe && beginningOfPicture(shown.media) === picture) : [];
    return id - twins[0]?.id >= NEW_TERM && (twins.length === 1 || !keyframe);
  }
}
