// Chooses the way to the event: the mesh, then each relay's WebSocket, and round again until one works.

const ANSWER_LIMIT_MS = 3000; // A tracker answers within six round trips.
const NEIGHBOR_LIMIT_MS = 8000; // Alone for this long, we are behind a NAT that no neighbor can pass.

export class Route {
  #ways;
  #since = null;

  // The audience spreads over the relays.
  constructor(relays) {
    const first = Math.floor(Math.random() * relays.length);
    this.#ways = [undefined, ...relays.slice(first), ...relays.slice(0, first)];
  }

  // Undefined for the mesh.
  get relay() {
    return this.#ways[0];
  }

  // Call it with each status. True if it has moved on to another way.
  advance({ state, connected, neighbors }, now) {
    if (this.#since === null || neighbors > 0 || state === "ended" || state === "refused") this.#since = now;
    const cannot = state === "unsupported";
    if (this.#ways.length === 1 || (!cannot && now - this.#since < (connected ? NEIGHBOR_LIMIT_MS : ANSWER_LIMIT_MS))) return false;
    const given = this.#ways.shift();
    if (!cannot) this.#ways.push(given);
    this.#since = null;
    return true;
  }
}
