// Holds each cue until its picture is on the screen, and then tells of it once.

import { hex } from "./bytes.js";

/** @typedef {import("./cue_reader.js").Detail} Detail */

const WRAP_MS = 2 ** 33 / 90;
const LATEST_MS = 10_000; // A cue that is further behind the picture belongs to other timestamps, or was paused away.
const MOST_WAITING = 256;
const SOON_MS = 250; // More than passes between two calls of advance().
const ROUNDING_MS = 1;
const LONGEST_STEP_BACK_MS = 1000; // Of a player that resumes.

/** @type {(pts: number, from: number) => number} Across the wrap of timestamps. */
const ahead = (pts, from) => pts - from - WRAP_MS * Math.round((pts - from) / WRAP_MS);

export class Cues {
  /** @type {((detail: Detail) => void) | undefined} */
  onCue;
  #shownPts;
  /** @type {{key: string, pts: number, readPts: number, detail: Detail, hasWaited?: boolean}[]} */
  #waiting = [];
  /** @type {Map<string, number>} When each was told. Encoders repeat SCTE-35, and a player that reopens gets segments again. */
  #told = new Map();
  #refresh = 0;
  #isSeeking = false;
  #lastShown = NaN;

  /** @param {() => number} shownPts Of the picture on the screen, in ms. */
  constructor(shownPts) {
    this.#shownPts = shownPts;
  }

  /** @type {(cue: import("./cue_reader.js").Cue, nextPts: number) => void} `nextPts` is of the frame that follows it in the stream. */
  add({ pts, detail }, nextPts) {
    if (!this.onCue) return;
    const key = `${pts} ${hex(detail.data)}`;
    for (const [each, at] of this.#told) if (performance.now() - at > LATEST_MS) this.#told.delete(each);
    const twin = this.#waiting.find((cue) => cue.key === key);
    if (twin) twin.hasWaited = false;
    if (twin || this.#told.has(key)) return;
    const canceled = detail.type === "scte35" && detail.command === "cancel" ? detail.eventId : NaN;
    const others = this.#waiting.filter((cue) => cue.detail.type !== "scte35" || cue.detail.eventId !== canceled || ahead(cue.pts, nextPts) < 0);
    this.#waiting = [...others.slice(-MOST_WAITING), { key, pts: pts ?? nextPts, readPts: nextPts, detail }];
  }

  /** The next picture does not follow the last. Cues that lie before it have been left out with their pictures. */
  noteSeek() {
    this.#isSeeking = true;
  }

  /** Call several times a second, and after each picture if the player tells of them. */
  advance() {
    const shown = this.#shownPts();
    if (Number.isFinite(shown)) this.#follow(shown);
    const latestMs = this.#isSeeking ? ROUNDING_MS : LATEST_MS;
    this.#isSeeking &&= !Number.isFinite(shown);
    const due = this.#waiting.filter(({ pts }) => ahead(pts, shown) <= ROUNDING_MS).sort((a, b) => ahead(a.pts, b.pts));
    this.#waiting = this.#waiting.filter((cue) => !due.includes(cue));
    for (const { key, detail } of due.filter(({ pts }) => ahead(pts, shown) > -latestMs)) {
      this.#told.set(key, performance.now());
      this.onCue?.(detail);
    }
    if (!this.#waiting.some(({ pts }) => ahead(pts, shown) < SOON_MS)) return;
    cancelAnimationFrame(this.#refresh);
    this.#refresh = requestAnimationFrame(() => this.advance());
  }

  /** @param {number} shown When timestamps go back without a seek, a cue that came at a later one belongs to another timeline. */
  #follow(shown) {
    const goesBack = !this.#isSeeking && ahead(shown, this.#lastShown) < -LONGEST_STEP_BACK_MS;
    this.#waiting = this.#waiting.filter(({ readPts, hasWaited }) => !(goesBack && hasWaited && ahead(readPts, shown) > 0));
    for (const cue of this.#waiting) cue.hasWaited = true;
    this.#lastShown = shown;
  }
}
