// Decodes CEA-608, and draws its grid of 15 rows and 32 columns. The build bundles it with its library.

// @ts-expect-error The library is installed in the build's folder.
import { Cta608Parser, extractCta608DataFromSample } from "@svta/cml-608";

import { join } from "../player/bytes.js";

/**
 * @typedef {{chars: {uchar: string, penState: {foreground: string, italics: boolean, underline: boolean}}[], isEmpty(): boolean}} Row
 * @typedef {{rows: Row[]}} CaptionScreen
 */

const CHANNELS = ["CC1", "CC2", "CC3", "CC4"];
// The grid fills the middle 80% of the picture's height, as on a television.
const ROW = "position: absolute; left: 50%; width: 32ch; translate: -50%; font: max(11px, 4.5cqh) / 1.19 monospace; white-space: pre";
const COLORS = { green: "lime", blue: "#66f", black: "white" };

/** @param {Row} row */
function cellsOf({ chars }) {
  const text = chars.map(({ uchar }) => uchar).join("");
  const indent = text.length - text.trimStart().length;
  return chars.slice(0, text.trimEnd().length).map(({ uchar, penState: { foreground, italics, underline } }, column) => ({
    text: uchar,
    style: column < indent ? {} : { background: "#000", color: Reflect.get(COLORS, foreground) ?? foreground, fontStyle: italics ? "italic" : "", textDecoration: underline ? "underline" : "" },
  }));
}

export class CaptionDecoder {
  /** @type {string[]} */
  channels = [];
  /** @type {Map<string, CaptionScreen>} Of the channels that show something. */
  #screens = new Map();
  #parsers = this.#newParsers();
  #drawn = "";

  /** Forgets all text, but not which channels there are. */
  clear() {
    this.#parsers = this.#newParsers();
  }

  /** @param {Uint8Array[]} units One picture's SEI NAL units. */
  push(units) {
    const sample = join(units.flatMap((nal) => [[0, nal.length >> 16, nal.length >> 8, nal.length], nal]));
    try {
      const fields = extractCta608DataFromSample(new DataView(sample.buffer), 0, sample.length);
      this.#parsers.forEach((parser, field) => parser.addData(0, fields[field]));
    } catch {
      // The library throws at a damaged SEI. That costs two letters, and must not stop the player.
    }
  }

  /** @param {string} channel What it shows now. */
  rowsOf(channel) {
    this.#screens.clear();
    for (const parser of this.#parsers) parser.cueSplitAtTime(0); // It hands each screen that is not empty to its handler.
    this.channels = CHANNELS.filter((name) => this.channels.includes(name) || this.#screens.has(name));
    return (this.#screens.get(channel)?.rows ?? []).flatMap((row, number) => (row.isEmpty() ? [] : { number, cells: cellsOf(row) }));
  }

  /** @type {(channel: string, element: HTMLElement) => void} */
  show(channel, element) {
    const rows = this.rowsOf(channel);
    if (this.#drawn === (this.#drawn = JSON.stringify(rows))) return;
    element.replaceChildren();
    for (const { number, cells } of rows) {
      const line = element.appendChild(document.createElement("div"));
      line.style.cssText = `${ROW}; bottom: calc(10% + ${14 - number} * 1.19em)`;
      for (const { text, style } of cells) Object.assign(line.appendChild(Object.assign(document.createElement("span"), { textContent: text })).style, style);
    }
  }

  #newParsers() {
    return /** @type {const} */ ([1, 3]).map((first) => new Cta608Parser(first, this.#handlerFor(CHANNELS[first - 1]), this.#handlerFor(CHANNELS[first])));
  }

  /** @type {(channel: string) => {newCue(start: number, end: number, screen: CaptionScreen): void}} */
  #handlerFor(channel) {
    return { newCue: (_start, _end, screen) => void this.#screens.set(channel, screen) };
  }
}
