/**
 * @typedef {import("./request.js").Request} Request
 * @typedef {{key: string, root: string, prefix: string}} Tie
 */

const PROOFS = 2;
const MOST_TIES = 16;

/** @type {(notice: import("./shelf.js").Notice, request: Request) => Tie | undefined} That by which the request is for the notice's folder. */
export function tieOf({ place }, request) {
  const prefix = place && request.prefixes.get(place.folders);
  return prefix ? { key: `${place.root} ${request.type} ${request.track} ${prefix}`, root: place.root, prefix } : undefined;
}

export class Ties {
  /** @type {{tie: Tie, proofs: Set<string>}[]} With the hashes that speak for each, the latest last. */
  #known = [];

  /** @param {Tie | undefined} tie A prefix within another of the same root is a folder of the site's own, such as another language's. */
  holds(tie) {
    if (!tie || this.#known.some(({ tie: { root, prefix } }) => root === tie.root && prefix !== tie.prefix && tie.prefix.startsWith(prefix))) return false;
    return this.#known.some((each) => each.tie.key === tie.key && each.proofs.size >= PROOFS);
  }

  /** @type {(tie: Tie, announced: string, fetched: string) => void} One hash that differs undoes it. */
  judge(tie, announced, fetched) {
    const proofs = this.#known.find((each) => each.tie.key === tie.key)?.proofs ?? new Set();
    this.#known = this.#known.filter((each) => each.tie.key !== tie.key);
    if (announced !== fetched) return;
    if (proofs.size < PROOFS) proofs.add(fetched);
    this.#known = [...this.#known, { tie, proofs }].slice(-MOST_TIES);
  }
}
