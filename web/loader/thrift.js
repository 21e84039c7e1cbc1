// A mesh that the player makes no use of only costs its line a second stream: it is paused, or in the past, or so near
// the live edge that all comes too late. Then the mesh is left for a while. So it is if it crowds out the CDN.

const PAUSE_MS = 10_000;
const TRIAL_MS = 40_000;
const LEAST_USE = 0.25; // Of what has come.
const REST_MS = { least: 30_000, most: 480_000 }; // It doubles.
const LEAST_WAY_MS = 5000; // So does this rest, which is for the CDN's sake.
const NARROW_TIMES = 12; // It is so much longer while the line has no room for both.

export class Thrift {
  #trial = { since: NaN, meshBytes: 0, receivedBytes: 0 };
  #restMs = REST_MS.least;
  #way = { since: -Infinity, ms: 0, nextMs: LEAST_WAY_MS };
  #restsUntil = -Infinity;
  #playedAt = NaN;

  /** @param {number} now */
  makeWay(now) {
    this.#way = { since: now, ms: this.#way.nextMs, nextMs: Math.min(2 * this.#way.nextMs, REST_MS.most) };
  }

  /** @type {(now: number, isPaused: boolean, stats: {meshBytes: number, receivedBytes: number}, isRoomy?: boolean) => boolean} Whether the mesh is wanted. */
  review(now, isPaused, { meshBytes, receivedBytes }, isRoomy = true) {
    if (!isPaused || Number.isNaN(this.#playedAt)) this.#playedAt = now;
    const trial = this.#trial;
    if (now - trial.since > TRIAL_MS) {
      const isWasted = meshBytes - trial.meshBytes < LEAST_USE * (receivedBytes - trial.receivedBytes);
      if (isWasted) this.#restsUntil = now + this.#restMs;
      else this.#way.nextMs = LEAST_WAY_MS;
      this.#restMs = isWasted ? Math.min(2 * this.#restMs, REST_MS.most) : REST_MS.least;
    }
    if (now - this.#way.since >= Math.min(this.#way.ms * (isRoomy ? 1 : NARROW_TIMES), REST_MS.most)) this.#way.since = -Infinity;
    const isWanted = now >= this.#restsUntil && this.#way.since === -Infinity && now - this.#playedAt < PAUSE_MS;
    if (!isWanted || !(now - trial.since <= TRIAL_MS)) this.#trial = { since: now, meshBytes, receivedBytes };
    return isWanted;
  }
}
