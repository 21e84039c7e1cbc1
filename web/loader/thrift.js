// A mesh that the player makes no use of only costs its line a second stream: it is paused, or in the past, or so near
// the live edge that all comes too late. Then the mesh is left for a while.

const PAUSE_MS = 10_000;
const TRIAL_MS = 40_000;
const LEAST_USE = 0.25; // Of what has come.
const REST_MS = { least: 30_000, most: 480_000 }; // It doubles.

export class Thrift {
  #trial = { since: NaN, meshBytes: 0, receivedBytes: 0 };
  #restMs = REST_MS.least;
  #restsUntil = -Infinity;
  #playedAt = NaN;

  /** @type {(now: number, isPaused: boolean, stats: {meshBytes: number, receivedBytes: number}) => boolean} Whether the mesh is wanted. */
  review(now, isPaused, { meshBytes, receivedBytes }) {
    if (!isPaused || Number.isNaN(this.#playedAt)) this.#playedAt = now;
    const trial = this.#trial;
    if (now - trial.since > TRIAL_MS) {
      const isWasted = meshBytes - trial.meshBytes < LEAST_USE * (receivedBytes - trial.receivedBytes);
      if (isWasted) this.#restsUntil = now + this.#restMs;
      this.#restMs = isWasted ? Math.min(2 * this.#restMs, REST_MS.most) : REST_MS.least;
    }
    const isWanted = now >= this.#restsUntil && now - this.#playedAt < PAUSE_MS;
    if (!isWanted || !(now - trial.since <= TRIAL_MS)) this.#trial = { since: now, meshBytes, receivedBytes };
    return isWanted;
  }
}
