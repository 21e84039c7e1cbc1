// The past's two signed files (docs/spec/past.md). No other script knows their layout.

import { hex, join } from "../player/bytes.js";

/**
 * @typedef {import("../stream/format.js").Verifier} Verifier
 * @typedef {{name: string, height: number}} Rung
 * @typedef {{event: string, began_ms: number, from_ms: number, to_ms: number, first: number, last: number, ended: boolean, window_ms: number, rungs: Rung[], cdn?: string}} Head
 * @typedef {{id: number, bornMs: number, keyframe: boolean, size: number, digest: string}} Entry
 * @typedef {Entry & {media: Uint8Array}} Segment
 * @typedef {{previous: number, next: number, entries: Entry[], segments: AsyncGenerator<Segment>}} Slice A slot of 0 is none.
 * @typedef {(count: number) => Promise<Uint8Array<ArrayBuffer>>} Take Gives a file's next bytes.
 */

export const SLOT_MS = 2000;
const SIGNATURE_BYTES = 64;
const MOST_INDEX_BYTES = 4 << 20;
const SLICE = { fieldBytes: 13, entryBytes: 49 };

export class Forgery extends Error {}

/** @param {number} ms On the event's clock. */
export const slotAt = (ms) => Math.floor(ms / SLOT_MS);

/** @type {(bytes: Uint8Array, from: number, to: number) => number} */
const numberIn = (bytes, from, to) => bytes.subarray(from, to).reduceRight((sum, byte) => sum * 256 + byte, 0);

/** @type {(take: Take, name: string, verifier: Verifier) => Promise<Uint8Array>} */
async function readIndex(take, name, { hash, verify }) {
  const size = numberIn(await take(4), 0, 4);
  if (size > MOST_INDEX_BYTES) throw new Forgery(name);
  const [index, signature] = [await take(size), await take(SIGNATURE_BYTES)];
  const context = new TextEncoder().encode(`mixcast past ${name}`);
  if (!(await verify(signature, await hash(join([[context.length, 0, 0, 0], context, index]))))) throw new Forgery(name);
  return index;
}

/** @type {(take: Take, verifier: Verifier) => Promise<Head>} */
export const readHead = async (take, verifier) => JSON.parse(new TextDecoder().decode(await readIndex(take, "head", verifier)));

/** @type {(take: Take, name: string, verifier: Verifier) => Promise<Slice>} Each segment is verified as it comes, so the first picture waits for no other. */
export async function readSlice(take, name, verifier) {
  const index = await readIndex(take, name, verifier);
  const entries = Array.from({ length: (index.length - SLICE.fieldBytes) / SLICE.entryBytes }, (_, i) => {
    const entry = index.subarray(SLICE.fieldBytes + i * SLICE.entryBytes);
    return { id: numberIn(entry, 0, 6), bornMs: numberIn(entry, 6, 12), keyframe: entry[12] !== 0, size: numberIn(entry, 13, 17), digest: hex(entry.subarray(17, SLICE.entryBytes)) };
  });
  async function* segments() {
    for (const entry of entries) {
      const media = await take(entry.size);
      if (hex(await verifier.hash(media)) !== entry.digest) throw new Forgery(name);
      yield { ...entry, media };
    }
  }
  return { previous: numberIn(index, 0, 6), next: numberIn(index, 6, 12), entries, segments: segments() };
}
