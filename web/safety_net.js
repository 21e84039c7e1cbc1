// Fetches from the safety net what src/protocol/cdn asks for.

import { join } from "./player/bytes.js";

const MOST_BYTES = 300_000; // As in src/protocol/cdn/names.h.
const LIMIT_MS = 3000; // A relay holds a request for half of this.
const FRESH_MS = 1500; // A start that has waited longer for the viewer is too old to play.

// The net is not trusted, and a small answer may unpack to any size.
async function readBeginning(reader) {
  const parts = [];
  for (let room = MOST_BYTES, part; room > 0 && (part = (await reader.read()).value); room -= part.length) parts.push(part.subarray(0, room));
  reader.cancel().catch(() => {});
  return join(parts).buffer;
}

export class SafetyNet {
  #site;
  #early = new Map();

  // `folder` is the channel's id, in an event without tickets. Then the first keyframe comes while the viewer loads.
  constructor(url, folder) {
    this.#site = url.replace(/\/?$/, "/net/");
    if (folder) this.#early.set(`${folder}/start`, this.#fetch(`${folder}/start`));
    setTimeout(() => this.#early.clear(), FRESH_MS);
  }

  // An ArrayBuffer, which is empty after any failure.
  get(path) {
    const early = this.#early.get(path);
    this.#early.clear();
    return early ?? this.#fetch(path);
  }

  // Through the browser's cache, a second try would wait for the first.
  async #fetch(path) {
    try {
      const answer = await fetch(this.#site + path, { cache: "no-store", credentials: "omit", signal: AbortSignal.timeout?.(LIMIT_MS) });
      const body = await readBeginning(answer.body.getReader());
      return answer.ok ? body : new ArrayBuffer(0);
    } catch {
      return new ArrayBuffer(0);
    }
  }
}
