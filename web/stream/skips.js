// Tells where played segments leave something out, as src/media/skip_finder.h does. Numbers jump at a failover too, but
// the new origin may go on with the very next picture.

import { PACKET_BYTES, parsePacket } from "../player/demuxer.js";
import { stampMs } from "../player/elementary.js";
import { NEW_TERM, ShownPictures } from "./repeats.js";

/** @typedef {import("./connection.js").Segment} Segment */

const USUAL_SKEW_MS = 100; // Between two origins' inputs, as in src/media/skew.h.

/** @param {Uint8Array} media */
function decodingTimes(media) {
  const times = [];
  for (let at = 0; at + PACKET_BYTES <= media.length; at += PACKET_BYTES) {
    if (!(media[at + 1] & 0x40)) continue;
    const pes = parsePacket(media.subarray(at, at + PACKET_BYTES)).payload;
    if (pes[0] === 0 && pes[1] === 0 && pes[2] === 1 && pes[3] >> 4 === 0xe && pes[7] & 0x80) times.push(stampMs(pes, pes[7] & 0x40 ? 14 : 9));
  }
  return times;
}

export class SkipFinder {
  shown = new ShownPictures();
  #hasDropped = false; // Since the last played segment.
  #last = { id: NaN, bornAt: NaN, dts: NaN, stepMs: NaN };
  /** @type {{isExact: boolean} | null} A failover after which no picture has come yet. Only an exact one is between keyframes. */
  #failover = null;

  /** @param {Segment} next Whether a decoder can go on with it. */
  goesOn(next) {
    const failover = this.#failoverBefore(next);
    if (!failover) return next.id === this.#last.id + 1;
    const stepMs = decodingTimes(next.media)[0] - this.#last.dts;
    // Another server's timestamps may have another start. They then show a skip only if the births allow for it.
    const isSkip = stepMs > 0 && stepMs <= Math.max(next.bornAt - this.#last.bornAt + USUAL_SKEW_MS, 1000);
    return (stepMs > 0 && stepMs < 1.5 * this.#last.stepMs) || (failover.isExact && !isSkip && !this.#hasDropped && !this.shown.has(next));
  }

  noteDrop() {
    this.#hasDropped = true;
  }

  /** @param {Segment} played */
  note(played) {
    this.shown.note(played);
    this.#hasDropped = false;
    const times = decodingTimes(played.media);
    this.#failover = times.length ? null : this.#failoverBefore(played);
    for (const dts of times) if (dts !== this.#last.dts) Object.assign(this.#last, { dts, stepMs: dts - this.#last.dts });
    Object.assign(this.#last, { id: played.id, bornAt: this.#failover ? this.#last.bornAt : played.bornAt });
  }

  /** @param {Segment} next */
  #failoverBefore({ id, keyframe }) {
    return id - this.#last.id >= NEW_TERM ? { isExact: !keyframe } : id === this.#last.id + 1 ? this.#failover : null;
  }
}
