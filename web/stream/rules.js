// The page's rules, which are written in C++ (src/protocol/delivery). src/viewer/wasm/page is the other side of this.

import { sleptMs, uptime } from "../time.js";
import { loadRules } from "./module.js";

/**
 * @typedef {{id: number, keyframe: boolean, rung: number, media: Uint8Array, audioOnly?: boolean}} Clip
 * @typedef {Clip & {bornAt: number, doubtMs: number}} Played `bornAt` is by uptime(), and may be up to `doubtMs` too late.
 * @typedef {{name: string, height?: number, kbps?: number, live?: boolean}} Offer
 * @typedef {object} Driver As in src/protocol/delivery/driver.h.
 * @property {(request: number, edge: number, options: string) => void} open
 * @property {(request: number, options: string) => void} change
 * @property {(request: number) => void} close
 * @property {(segment: Played) => void} play
 * @property {() => void} breakOff
 * @property {() => void} noteNews
 */

// The enumerations of driver.h, handover.h and supply.h. Any other reason comes after these, and any other state before.
const REASONS = ["lost", "absent", "forged", "ticket", "full", "waiting"];
export const STATES = ["live", "refused", "ended", "link"];
export const VERDICT = { asViewer: 0, unconnected: 1, full: 2, live: 3, noVideoYet: 4, badTicket: 5, ended: 6 };

/** @param {import("./connection.js").Refusal} refusal */
export const refusalOf = ({ reason = "lost", retry_ms }) => [REASONS.includes(reason) ? REASONS.indexOf(reason) : REASONS.length, Number(retry_ms)];

const LONGEST_WAIT_MS = 60_000; // Browsers take a wait of over 24 days for none.

export class Rules {
  /** @type {import("./module.js").Exports | undefined} */
  #core;
  /** @type {Map<number, Clip>} What the rules hold, by token. */
  #clips = new Map();
  #tokens = 0;
  #sleptMs = sleptMs();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #due = Infinity;

  /** @type {(driver: Driver, begin: () => void) => Promise<void>} Until `begin` is called, and after close(), every call does nothing and gives 0. */
  async load(driver, begin) {
    /** @type {(pointer: number, size: number) => string} */
    const text = (pointer, size) => String.fromCharCode(...this.#bytes(pointer, size));
    /** @type {Record<string, (...numbers: number[]) => unknown>} */
    const imports = {
      now: uptime,
      luck: () => Math.random(),
      leap: () => -this.#sleptMs + (this.#sleptMs = sleptMs()),
      open: (request, edge, pointer, size) => driver.open(request, edge, text(pointer, size)),
      change: (request, pointer, size) => driver.change(request, text(pointer, size)),
      play: (token, bornAt, doubtMs) => driver.play({ .../** @type {Clip} */ (this.#clips.get(token)), bornAt, doubtMs }),
      release: (token) => this.#clips.delete(token),
    };
    this.#core = await (await loadRules())({ ...driver, ...imports });
    this.#core._initialize();
    begin();
  }

  close() {
    clearTimeout(this.#timer);
    this.#core = undefined;
  }

  /** @type {(name: string, ...args: unknown[]) => number} For an export that changes nothing. */
  ask(name, ...args) {
    return this.#core?.[name](...args) ?? 0;
  }

  /** @type {(name: string, ...args: unknown[]) => number} For any other. */
  tell(name, ...args) {
    const [result, due] = [this.ask(name, ...args), this.ask("nextWakeup")];
    if (!this.#core || due === this.#due) return result;
    clearTimeout(this.#timer);
    this.#due = due;
    this.#timer = setTimeout(() => ((this.#due = Infinity), this.tell("handleWakeup")), Math.min(Math.ceil(due - uptime()), LONGEST_WAIT_MS));
    return result;
  }

  /** @type {(name: string, text: string, ...args: unknown[]) => void} With `text` in the input buffer. */
  tellText(name, text, ...args) {
    this.tell(name, this.#put(new TextEncoder().encode(text.slice(0, 100))), ...args);
  }

  /** @type {(name: string, clip: Clip, ...args: unknown[]) => void} */
  tellClip(name, clip, ...args) {
    this.#clips.set((this.#tokens = (this.#tokens + 1) | 0), clip);
    this.tell(name, this.#put(clip.media), this.#tokens, clip.id, clip.rung, clip.keyframe, ...args);
  }

  /** @type {(name: string, rungs: Offer[], ...args: unknown[]) => void} */
  tellLadder(name, rungs, ...args) {
    for (const rung of rungs) this.tellText("addOffer", rung.name, rung.height, rung.kbps, rung.live);
    this.tell(name, ...args);
  }

  /** @param {Uint8Array} bytes */
  #put(bytes) {
    if (this.#core) this.#bytes(this.ask("input"), bytes.length).set(bytes);
    return bytes.length;
  }

  /** @type {(pointer: number, size: number) => Uint8Array} */
  #bytes(pointer, size) {
    return new Uint8Array(/** @type {ArrayBuffer} */ (this.#core?.memory.buffer), pointer, size);
  }
}
