// Which of the player's addresses are which of the packager's.
//
// The two have other hosts, first folders and signatures. All that follows must be the same, since that is what tells one
// language, quality or ad from another. The beginnings are tied once different segments have had the announced hashes at
// the CDN, for each of the player's playlists. What the mesh has brought proves nothing.

/** @typedef {import("./shelf.js").Notice} Notice */

const PROOFS = 2;
const MOST_TIES = 16;

/** @type {(notice: Notice, request: import("./request.js").Request) => string | undefined} The tie by which that is the segment asked for. */
export function tieOf({ name, place }, request) {
  const prefix = name === request.name && place && request.prefixes.get(place.folders);
  return prefix ? `${place.root} ${request.type} ${request.track} ${prefix}` : undefined;
}

export class Ties {
  /** @type {Map<string | undefined, Set<string>>} The hashes that speak for each, the latest tie last. */
  #proofs = new Map();

  /** @param {string | undefined} tie */
  holds(tie) {
    return (this.#proofs.get(tie)?.size ?? 0) >= PROOFS;
  }

  /** @type {(tie: string, announced: string, fetched: string) => void} One hash that differs undoes it. */
  judge(tie, announced, fetched) {
    const proofs = this.#proofs.get(tie) ?? new Set();
    this.#proofs.delete(tie);
    if (announced !== fetched) return;
    if (proofs.size < PROOFS) proofs.add(fetched);
    this.#proofs = new Map([...this.#proofs.set(tie, proofs)].slice(-MOST_TIES));
  }
}
