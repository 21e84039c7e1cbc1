// One request for an edge's HTTP stream. It passes on only segments that the event's key has signed.

import { isOverdue } from "../player/gate.js";
import { uptime } from "../time.js";
import { clockMs, FRAME, FrameSplitter, verifiedSegment } from "./format.js";

/**
 * @typedef {{id: number, bornAt: number, keyframe: boolean, media: Uint8Array}} Segment `bornAt` is by uptime().
 * @typedef {{reason?: string, retry_ms?: number, edges?: unknown}} Refusal
 * @typedef {{trackers?: unknown, edges?: unknown, delay_ms?: number}} Route
 * @typedef {object} Listener
 * @property {(connection: Connection) => void} onHeard
 * @property {(route: Route) => void} onRoute
 * @property {(leave: Refusal) => void} onLeave
 * @property {(segment: Segment) => void} onSegment
 */

const MOST_REFUSAL_BYTES = 8192;

/** @param {Uint8Array} bytes */
const objectIn = (bytes) => Object(JSON.parse(new TextDecoder().decode(bytes)));

/** @type {(body: ReadableStreamDefaultReader<Uint8Array>) => Promise<Refusal>} */
async function refusalIn(body) {
  const bytes = [];
  for (let chunk; bytes.length < MOST_REFUSAL_BYTES && (chunk = (await body.read()).value); ) bytes.push(...chunk.subarray(0, MOST_REFUSAL_BYTES));
  return objectIn(Uint8Array.from(bytes));
}

export class Connection {
  openedAt = uptime();
  heardAt = -Infinity;
  videoAt = -Infinity;
  /** @type {Refusal | undefined} Why the edge is about to close the stream, once it has said so. */
  leaving;
  /** @type {Promise<Refusal>} Why it has ended: the edge's reason, "absent" for a site without a stream, "forged" or "lost". */
  ended;
  #abort = new AbortController();
  #clockOffset = -Infinity; // From uptime() to the event's time.
  #verifier;
  #listener;

  /**
   * @param {string} url
   * @param {Promise<import("./format.js").Verifier>} verifier
   * @param {Listener} listener
   */
  constructor(url, verifier, listener) {
    this.#verifier = verifier;
    this.#listener = listener;
    verifier.catch(() => this.close());
    this.ended = this.#read(url).catch(() => ({ reason: "lost" })).finally(() => this.close());
  }

  close() {
    this.#abort.abort();
  }

  /** @type {(url: string) => Promise<Refusal>} */
  async #read(url) {
    const answer = await fetch(url, { cache: "no-store", priority: "high", signal: this.#abort.signal });
    if (answer.status === 404 || !answer.body) return { reason: "absent" };
    const [body, splitter] = [answer.body.getReader(), new FrameSplitter()];
    if (!answer.ok) return refusalIn(body);
    for (let chunk; (chunk = (await body.read()).value); ) {
      for (const { type, payload } of splitter.push(chunk)) {
        if (type !== FRAME.segment) this.#take(type, payload);
        else if (!(await this.#takeSegment(payload))) return { reason: "forged" };
      }
      if (this.leaving?.reason === "ticket") break;
      if (this.#clockOffset > -Infinity) this.#hear();
    }
    return this.leaving ?? { reason: "lost" };
  }

  #hear() {
    this.#abort.signal.throwIfAborted();
    this.heardAt = uptime();
    this.#listener.onHeard(this);
  }

  /** @type {(type: number, payload: Uint8Array) => void} */
  #take(type, payload) {
    if (type === FRAME.clock) {
      this.#clockOffset = Math.max(this.#clockOffset, clockMs(payload) - uptime());
      this.#hear();
    } else if (type === FRAME.route) {
      this.#listener.onRoute(objectIn(payload));
    } else if (type === FRAME.leave) {
      this.leaving = objectIn(payload);
      this.#listener.onLeave(Object(this.leaving));
    }
  }

  /** @param {Uint8Array<ArrayBuffer>} whole */
  async #takeSegment(whole) {
    const segment = await verifiedSegment(whole, await this.#verifier);
    this.#abort.signal.throwIfAborted();
    if (!segment) return false;
    this.#clockOffset = Math.max(this.#clockOffset, segment.bornMs - uptime()); // Nothing comes before its birth.
    const bornAt = segment.bornMs - this.#clockOffset;
    if (isOverdue(bornAt)) return true;
    this.videoAt = uptime();
    this.#listener.onSegment({ ...segment, bornAt });
    return true;
  }
}
