// Shows the CEA-608 captions in the video's SEI, in step with the picture. Their decoder (peer/caption_decoder.js) is fetched
// only for a stream that has some.

/** @typedef {{pts: number, sei: Uint8Array[], repeated?: boolean}} Picture */

const MOST_WAITING = 600;
const FARTHEST_MS = 10_000; // From the picture on the screen. What is farther is of an earlier stream.
const RETRY_MS = 5000;

/** @param {Uint8Array} nal ATSC A/53 marks captions with "GA94". */
const hasCaptions = (nal) => nal.some((byte, at) => byte === 0x47 && nal[at + 1] === 0x41 && nal[at + 2] === 0x39 && nal[at + 3] === 0x34);

export class Captions {
  element = Object.assign(document.createElement("div"), { id: "caption-rows" });
  /** @type {{pts: number, units: Uint8Array[]}[]} */
  #waiting = [];
  /** @type {{channels: string[], push(units: Uint8Array[]): void, show(channel: string, element: HTMLElement): void} | undefined} */
  #decoder;
  #loads = { count: 0, at: -Infinity };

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
    const near = this.#waiting.filter(({ pts }) => !(Math.abs(pts - shownPts) > FARTHEST_MS)).sort((a, b) => a.pts - b.pts);
    this.#waiting = near.filter(({ pts }) => !(pts <= shownPts));
    for (const { pts, units } of near) if (pts <= shownPts) this.#decoder.push(units);
    this.#decoder.show(channel, this.element);
  }

  // A browser remembers a failed import by its URL.
  #load() {
    this.#loads = { count: this.#loads.count + 1, at: performance.now() };
    import(new URL(`caption_decoder.js#${this.#loads.count}`, location.href).href).then(({ CaptionDecoder }) => (this.#decoder ??= new CaptionDecoder()), () => {});
  }
}
