// Chooses the rung of each slice, by the fan's wish and by how fast the last ones came.

/**
 * @typedef {import("./format.js").Rung} Rung
 * @typedef {{name?: string, maxHeight?: number, hidden?: boolean}} Wish
 */

export const AUDIO_RUNG = "audio";
// The time that a slice took to come, as a share of the time that it plays. The next rung has about twice the bitrate.
const SLOW = 0.8;
const FAST = 0.3;
const FAST_IN_A_ROW = 3;

export class RungGauge {
  #ceiling; // The name of the highest rung that the downlink is thought to carry.
  #fast = 0;

  /** @param {string} ceiling */
  constructor(ceiling) {
    this.#ceiling = ceiling;
  }

  /** @type {(rungs: Rung[], wish: Wish) => string} */
  choose(rungs, { name, maxHeight }) {
    if (name && rungs.some((each) => each.name === name)) return name;
    const videos = rungs.filter((each) => each.name !== AUDIO_RUNG);
    const allowed = videos.slice(Math.max(0, videos.findIndex((each) => each.name === this.#ceiling)));
    return (allowed.find(({ height }) => !maxHeight || height <= maxHeight) ?? allowed[allowed.length - 1]).name;
  }

  /** @type {(rungs: Rung[], rung: string, share: number) => void} */
  note(rungs, rung, share) {
    const videos = rungs.map(({ name }) => name).filter((name) => name !== AUDIO_RUNG);
    const place = videos.indexOf(rung);
    if (place < 0) return;
    this.#fast = share < FAST ? this.#fast + 1 : 0;
    if (share > SLOW) this.#ceiling = videos[Math.min(place + Math.ceil(Math.log2(share / SLOW)), videos.length - 1)];
    if (this.#fast === FAST_IN_A_ROW) [this.#ceiling, this.#fast] = [videos[Math.max(place - 1, 0)], 0];
  }
}
