// Shows the CEA-608 captions in the video's SEI, in step with the picture. Their decoder (peer/caption_decoder.js) is fetched
// only for a stream that has some.

/** @typedef {{pts: number, sei: Uint8Array[], repeated?: boolean}} Picture */

const MOST_WAITING = 600;
const FARTHEST_MS = 10_000; // From the picture on the screen. What is farther is of an earlier stream.
// Between two pictures that are shown. After a longer step, the screen's text is of another moment.
const LONGEST_STEP_MS = { back: 1000, forward: 3000 };
const RETRY_MS = 5000;

/** @param {Uint8Array} nal ATSC A/53 marks captions with "GA94". */
const hasCaptions = (nal) => nal.some((byte, at) => byte === 0x47 && nal[at + 1] === 0x41 && nal[at + 2] === 0x39 && nal[at + 3] === 0x34);

export class Captions {
  element = Object.assign(document.createElement("div"), { id: "caption-rows" });
  /** @type {{pts: number, units: Uint8Array[]}[]} */
  #waiting = [];
  /** @type {{channels: string[], push(units: Uint8Array[]): void, clear(): void, show(channel: string, element: HTMLElement): void} | undefined} */
  #decoder;
  #loads = { count: 0, at: -Infinity };
  #shownPts = NaN;
  #fedPts = -Infinity; // A player that resumes reads pictures again.
  #import;

  /** @param {(name: string) => Promise<any>} load */
  constructor(load = (name) => import(new URL(name, location.href).href)) {
    this.#import = load;
  }

  /** Those of CC1 to CC4 that have carried text. */
  get channels() {
    return this.#decoder?.channels ?? [];
  }

  /** @param {Picture} picture */
  add({ pts, sei, repeated }) {
    const units = sei.filter(hasCaptions);
    if (units.length === 0 || repeated) return;
    this.#waiting = [...this.#waiting.slice(-MOST_WAITING), { pts, units }];
    if (!this.#decoder && performance.now() - this.#loads.at > RETRY_MS) this.#load();
  }

  /** @type {(shownPts: number, channel: string) => void} Captions come in decoding order, and count in the order of display. */
  advance(shownPts, channel) {
    if (!this.#decoder) return;
    this.#follow(shownPts);
    const near = this.#waiting.filter(({ pts }) => !(Math.abs(pts - shownPts) > FARTHEST_MS)).sort((a, b) => a.pts - b.pts);
    this.#waiting = near.filter(({ pts }) => !(pts <= shownPts));
    for (const { pts, units } of near) {
      if (!(pts <= shownPts && pts > this.#fedPts)) continue;
      this.#fedPts = pts;
      this.#decoder.push(units);
    }
    this.#decoder.show(channel, this.element);
  }

  /** @param {number} shownPts */
  #follow(shownPts) {
    const step = shownPts - this.#shownPts;
    if (Number.isFinite(shownPts)) this.#shownPts = shownPts;
    if (!(step < -LONGEST_STEP_MS.back || step > LONGEST_STEP_MS.forward)) return;
    this.#decoder?.clear();
    this.#fedPts = shownPts - LONGEST_STEP_MS.back;
  }

  // A browser remembers a failed import by its URL.
  #load() {
    this.#loads = { count: this.#loads.count + 1, at: performance.now() };
    this.#import(`caption_decoder.js#${this.#loads.count}`).then(({ CaptionDecoder }) => (this.#decoder ??= new CaptionDecoder()), () => {});
  }
}
