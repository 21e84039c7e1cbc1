// Which rung of a ladder the page takes from the HTTP stream (journal/page-ladder.md). Rungs count from 1, the highest.

/**
 * @typedef {{name: string, height: number, kbps: number, live: boolean}} Rung
 * @typedef {{name?: string, maxHeight?: number, hidden?: boolean}} Wish As RungWish in src/protocol/mesh/viewer_types.h.
 */

export const AUDIO_RUNG = "audio";
// The margins are those of src/protocol/mesh/ladder/rung_chooser.cpp.
const MARGIN = 1.5;
const MARGIN_TO_STAY = 1.1;
// A reading can be wrong. Unless the buffer has time to find that out and to ask again, the margin is doubled.
const SECOND_TRY_MS = 1000;
// Nothing tells that a downlink has widened, so a climb is the probe. Each one that fails doubles the rest before the next
// try of that rung.
const REST_MS = { least: 8000, most: 64_000 };
const PROVEN_MS = 20_000;

export class RungChoice {
  /** @type {Rung[]} */
  rungs = [];
  /** The highest rung that the server gives everybody. */
  base = 1;
  /** @type {Wish} */
  wish = {};
  #cap = 1; // The highest rung that the downlink may carry.
  #cappedAt = -Infinity;
  #climbedAt = -Infinity;
  #failed = { rung: 0, restMs: REST_MS.least };

  /** @param {boolean} startsLow Whether it begins in the lowest rung, and climbs from there. */
  constructor(startsLow = false) {
    if (startsLow) this.#cap = Infinity;
  }

  /** @param {{rungs: Rung[], base: number}} ladder */
  setLadder({ rungs, base }) {
    [this.rungs, this.base] = [rungs, base];
    this.#cap = Math.min(this.#cap, rungs.filter(({ name }) => name !== AUDIO_RUNG).length || Infinity);
  }

  /** 0 without a ladder. */
  get wanted() {
    const { maxHeight } = this.wish;
    return this.#named || this.#highest(({ height }, number) => number >= Math.max(this.base, this.#cap) && height <= (maxHeight || Infinity));
  }

  /** @returns {Record<string, string>} The request's options for it. Only a rung that is not named lets a busy server send a lower one. */
  get options() {
    const { wanted, wish } = this;
    const [above, rung] = [this.rungs[wanted - 2], this.rungs[wanted - 1]];
    if (this.#cap === Infinity) return { rung: "auto", max_height: "1" };
    if (this.#named || (above && above.height <= rung.height)) return { rung: rung.name };
    return { rung: "auto", max_height: String(wanted > 1 && wanted === this.#cap ? rung.height : (wish.maxHeight ?? 0)) };
  }

  /**
   * Returns whether `rung` is too much for the downlink. Another rung would have `leftMs` to come.
   * @type {(now: number, rung: number, bandwidthKbps: number, leftMs: number) => boolean}
   */
  noteBandwidth(now, rung, bandwidthKbps, leftMs) {
    if (!(bandwidthKbps < MARGIN_TO_STAY * this.rungs[rung - 1]?.kbps)) return false;
    if (rung >= this.#cap) this.#failed = { rung, restMs: now - this.#climbedAt < PROVEN_MS ? Math.min(2 * this.#failed.restMs, REST_MS.most) : REST_MS.least };
    const margin = leftMs >= SECOND_TRY_MS ? MARGIN : 2 * MARGIN;
    this.capAt(now, this.#highest(({ kbps }) => margin * kbps <= bandwidthKbps));
    return true;
  }

  /** @type {(now: number, rung: number) => void} */
  capAt(now, rung) {
    if (this.rungs[rung - 1]?.name !== AUDIO_RUNG) [this.#cap, this.#cappedAt] = [rung, now];
  }

  /** @param {number} now The rest before a climb begins anew. */
  hold(now) {
    this.#cappedAt = now;
  }

  /** @type {(now: number, rung: number) => void} Call several times a second, with the rung that arrives. */
  advance(now, rung) {
    const restMs = this.#cap - 1 === this.#failed.rung ? this.#failed.restMs : REST_MS.least;
    if (this.#cap <= 1 || rung > this.#cap || now - this.#cappedAt < restMs) return;
    [this.#cap, this.#cappedAt, this.#climbedAt] = [this.#cap - 1, now, now];
  }

  get #named() {
    const { hidden, name } = this.wish;
    const hasStopped = name !== AUDIO_RUNG && !this.rungs[this.#numberOf(name) - 1]?.live && this.#highest(() => true) > 0;
    return (hidden && this.#numberOf(AUDIO_RUNG)) || (hasStopped ? 0 : this.#numberOf(name));
  }

  /** @param {string | undefined} name */
  #numberOf(name) {
    return 1 + this.rungs.findIndex((rung) => rung.name === name);
  }

  /** @param {(rung: Rung, number: number) => boolean} fits If no rung with video fits, the result is the lowest. */
  #highest(fits) {
    const numbers = this.rungs.flatMap(({ name, live }, index) => (live && name !== AUDIO_RUNG ? index + 1 : []));
    return numbers.find((number) => fits(this.rungs[number - 1], number)) ?? numbers.at(-1) ?? 0;
  }
}
