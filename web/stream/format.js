// The HTTP stream's frames and signed segments (docs/spec/http-stream.md). No other script knows their layout.

import { join } from "../player/bytes.js";

/**
 * @typedef {object} Verifier
 * @property {(bytes: Uint8Array<ArrayBuffer>) => Promise<Uint8Array<ArrayBuffer>>} hash SHA-256.
 * @property {(signature: Uint8Array<ArrayBuffer>, message: Uint8Array<ArrayBuffer>) => Promise<boolean>} verify Ed25519, by the channel id.
 */

export const FRAME = { clock: 1, route: 3, segment: 4, leave: 5 };
const FRAME_HEADER_BYTES = 4;
const MOST_PAYLOAD_BYTES = 131_072;

const SEGMENT = { number: [0, 6], size: [6, 8], flags: 10, birth: [11, 18], media: 23 };
const KEYFRAME = 0x80;
const SIGNATURE_BYTES = 64;

/** @param {Uint8Array} bytes Little-endian. */
const numberIn = (bytes) => bytes.reduceRight((sum, byte) => sum * 256 + byte, 0);

/** @param {Uint8Array} payload Of a clock frame. */
export const clockMs = (payload) => numberIn(payload) / 1000;

export class FrameSplitter {
  #rest = new Uint8Array();

  /** @param {Uint8Array} chunk */
  *push(chunk) {
    this.#rest = join([this.#rest, chunk]);
    while (this.#rest.length >= FRAME_HEADER_BYTES) {
      const [type, size] = [this.#rest[0], numberIn(this.#rest.subarray(1, FRAME_HEADER_BYTES))];
      if (size > MOST_PAYLOAD_BYTES) throw new RangeError("a frame is too long");
      const payload = this.#rest.subarray(FRAME_HEADER_BYTES, FRAME_HEADER_BYTES + size);
      if (payload.length < size) return;
      this.#rest = this.#rest.subarray(FRAME_HEADER_BYTES + size);
      yield { type, payload };
    }
  }
}

/** @type {(media: Uint8Array) => Uint8Array} The origin may put 11 bytes for HLS servers behind the TS packets. */
const withoutChunkMark = (media) => (media[0] === 0x47 && media.length % 188 === 11 ? media.subarray(0, -11) : media);

/**
 * Null unless the event's key has signed it. Empty media ends the event.
 * @param {Uint8Array<ArrayBuffer>} whole
 * @param {Verifier} verifier
 */
export async function verifiedSegment(whole, { hash, verify }) {
  const [number, size, birth] = [SEGMENT.number, SEGMENT.size, SEGMENT.birth].map((field) => whole.subarray(...field));
  const end = SEGMENT.media + numberIn(size);
  if (whole.length < end + SIGNATURE_BYTES) return null;
  const context = new TextEncoder().encode(numberIn(size) === 0 ? "end" : "segment");
  const receipt = join([[context.length, 0, 0, 0], context, number, birth, [0], await hash(whole.subarray(0, -SIGNATURE_BYTES))]);
  if (!(await verify(whole.subarray(-SIGNATURE_BYTES), await hash(receipt)))) return null;
  const media = withoutChunkMark(whole.subarray(SEGMENT.media, end));
  return { id: numberIn(number), bornMs: numberIn(birth) / 1000, keyframe: Boolean(whole[SEGMENT.flags] & KEYFRAME), media };
}
