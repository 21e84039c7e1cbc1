// The HTTP stream's frames and signed segments (docs/spec/http-stream.md). No other script knows their layout.

import { join } from "../player/bytes.js";

/**
 * @typedef {object} Verifier
 * @property {(bytes: Uint8Array<ArrayBuffer>) => Promise<Uint8Array<ArrayBuffer>>} hash SHA-256.
 * @property {(signature: Uint8Array<ArrayBuffer>, message: Uint8Array<ArrayBuffer>) => Promise<boolean>} verify Ed25519, by the channel id.
 */

export const FRAME = { clock: 1, route: 3, segment: 4, leave: 5, ladder: 6, piece: 7 };
const FRAME_HEADER_BYTES = 4;
const MOST_PAYLOAD_BYTES = 131_072;

const SEGMENT = { number: [0, 6], size: [6, 8], flags: 10, birth: [11, 18], media: 23 };
const KEYFRAME = 0x80;
const SIGNATURE_BYTES = 64;
const INDEX = { entryBytes: 4, tailBytes: 7, stepMs: 0.004 };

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

/** @param {Uint8Array} media Of a piece. Its index is at its end. */
function versionsIn(media) {
  const [first, count] = [numberIn(media.subarray(-INDEX.tailBytes, -1)), numberIn(media.subarray(-1))];
  const entries = media.subarray(-INDEX.tailBytes - INDEX.entryBytes * count);
  let end = 0;
  return Array.from({ length: count }, (_, i) => {
    const [size, after] = [0, 2].map((at) => numberIn(entries.subarray(INDEX.entryBytes * i + at).subarray(0, 2)));
    return { id: first + i, afterMs: after * INDEX.stepMs, media: media.subarray(end, (end += size)) };
  });
}

/**
 * The segments in a frame of the type `segment` or `piece`. Null unless the event's key has signed it.
 * @param {{type: number, payload: Uint8Array<ArrayBuffer>}} frame
 * @param {Verifier} verifier
 */
export async function verifiedSegments({ type, payload }, { hash, verify }) {
  const rung = payload.subarray(0, type === FRAME.piece ? 1 : 0);
  const whole = payload.subarray(rung.length);
  const [number, size, birth] = [SEGMENT.number, SEGMENT.size, SEGMENT.birth].map((field) => whole.subarray(...field));
  const media = whole.subarray(SEGMENT.media, -SIGNATURE_BYTES).subarray(0, numberIn(size));
  const isEnd = numberIn(size) === 0;
  const versions = rung.length && !isEnd ? versionsIn(media) : [{ id: numberIn(number), afterMs: 0, media }];
  if (whole.length < SEGMENT.media + numberIn(size) + SIGNATURE_BYTES || versions.length === 0 || rung[0] === 0) return null;
  const last = [0, 1, 2, 3, 4, 5].map((byte) => Math.floor(versions[versions.length - 1].id / 256 ** byte) % 256);
  const context = new TextEncoder().encode(isEnd ? "end" : "segment");
  const receipt = join([[context.length, 0, 0, 0], context, last, birth, [0], await hash(join([whole.subarray(0, -SIGNATURE_BYTES), rung]))]);
  if (!(await verify(whole.subarray(-SIGNATURE_BYTES), await hash(receipt)))) return null;
  const keyframe = Boolean(whole[SEGMENT.flags] & KEYFRAME);
  return versions.map(({ id, afterMs, media }, i) => ({ id, media: withoutChunkMark(media), isEnd, rung: rung[0] ?? 0, keyframe: keyframe && i === 0, bornMs: numberIn(birth) / 1000 + afterMs }));
}

/** @param {{stream?: unknown, base?: unknown, rungs?: unknown}} frame A ladder frame's JSON, which is not signed. */
export function ladderIn({ stream, base, rungs }) {
  const listed = Array.isArray(rungs) ? rungs.slice(0, 8).map(Object) : [];
  const named = listed.every(({ name }) => typeof name === "string" && /^[\w-]{1,12}$/.test(name)) ? listed : [];
  return { stream: String(stream), base: Number(base) || 1, rungs: named.map(({ name, height, kbps, live }) => ({ name, height: Number(height) || 0, kbps: Number(kbps) || 0, live: live !== false })) };
}
