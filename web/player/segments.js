// Reads what a viewer sends its page (src/viewer/player/feed.h): MPEG-TS, with a label before each segment.

import { join } from "./bytes.js";

const LABEL_BYTES = 24;

export class SegmentReader {
  #rest = new Uint8Array();

  // Yields each segment's bytes, which also have its `id`, `keyframe`, `rung`, `audioOnly`, `sentMs` on the sender's clock, and its `ageMs` then.
  *push(chunk) {
    this.#rest = this.#rest.length ? join([this.#rest, chunk]) : chunk;
    while (this.#rest.length >= LABEL_BYTES) {
      const label = new DataView(this.#rest.buffer, this.#rest.byteOffset);
      const end = LABEL_BYTES + label.getUint32(20, true);
      if (this.#rest.length < end) return;
      const segment = this.#rest.subarray(LABEL_BYTES, end);
      this.#rest = this.#rest.subarray(end);
      const marks = { rung: label.getUint8(6), keyframe: Boolean(label.getUint8(7) & 0x80), audioOnly: Boolean(label.getUint8(7) & 0x40) };
      yield Object.assign(segment, marks, { id: BigInt.asUintN(48, label.getBigInt64(0, true)), sentMs: Number(label.getBigInt64(8, true)), ageMs: label.getUint32(16, true) });
    }
  }
}

// A ReadableStream of the segments at `url`.
export async function fetchSegments(url) {
  const reader = new SegmentReader();
  const transform = (chunk, next) => [...reader.push(chunk)].forEach((segment) => next.enqueue(segment));
  return (await fetch(url)).body.pipeThrough(new TransformStream({ transform }));
}
