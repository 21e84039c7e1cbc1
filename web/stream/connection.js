// One request for an edge's HTTP stream. It passes on only segments that the event's key has signed.

import { clockMs, FRAME, FrameSplitter, ladderIn, verifiedSegments } from "./format.js";
import { openStream } from "./socket.js";

/**
 * @typedef {{id: number, bornMs: number, keyframe: boolean, rung: number, media: Uint8Array, isEnd: boolean}} Segment
 *   `bornMs` is by the event's clock. Without a ladder, `rung` is 0.
 * @typedef {ReturnType<typeof ladderIn>} Ladder
 * @typedef {{reason?: string, retry_ms?: unknown, edges?: unknown}} Refusal
 * @typedef {{trackers?: unknown, edges?: unknown, delay_ms?: unknown}} Route
 * @typedef {object} Listener
 * @property {(eventMs: number) => void} onClock
 * @property {(route: Route) => void} onRoute
 * @property {(ladder: Ladder) => void} onLadder
 * @property {(leave: Refusal) => void} onLeave
 * @property {(segment: Segment) => void} onSegment
 * @property {(rung: number, whole: Uint8Array, keyframe: boolean) => void} onSigned A verified segment or piece, as it came, however old.
 * @property {(bytes: number) => void} onRead After the frames of each read.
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
  options;
  #abort = new AbortController();
  #url;
  #id = ""; // The server's name for a ladder's stream.
  #verifier;
  #answer;

  /**
   * It asks at once. The browser holds the answer until read() is called.
   * @param {string} url
   * @param {string} options
   * @param {Promise<import("./format.js").Verifier>} verifier
   */
  constructor(url, options, verifier) {
    this.#url = url;
    this.options = options;
    this.#verifier = verifier;
    verifier.catch(() => this.close());
    this.#answer = openStream(`${url}?${options}`, this.#abort.signal).catch(() => null);
  }

  close() {
    this.#abort.abort();
  }

  /** @param {string} options The server goes over to their rung at the next switch point. Resolves to whether it will. */
  async changeRung(options) {
    return Boolean((await this.#get(`change=${encodeURIComponent(this.#id)}&${options}`))?.ok);
  }

  /** @type {(listener: Listener) => Promise<Refusal>} Why it has ended: the edge's reason, "absent" for a 404, "forged", or none if it is lost. */
  read(listener) {
    return this.#read(listener).catch(() => ({}));
  }

  /** @param {string} options */
  #get(options) {
    return fetch(`${this.#url}?${options}`, { cache: "no-store", priority: "high", signal: this.#abort.signal }).catch(() => null);
  }

  /** @type {(listener: Listener) => Promise<Refusal>} */
  async #read(listener) {
    const answer = await this.#answer;
    if (!answer) return {};
    if (answer.status === 404 || !answer.body) return { reason: "absent" };
    const [body, splitter] = [answer.body.getReader(), new FrameSplitter()];
    if (!answer.ok) return refusalIn(body);
    for (let chunk; (chunk = (await body.read()).value); listener.onRead(chunk.length)) {
      for (const frame of splitter.push(chunk)) {
        this.#abort.signal.throwIfAborted();
        if (frame.type !== FRAME.segment && frame.type !== FRAME.piece) this.#take(frame, listener);
        else if (!(await this.#takeSegments(frame, listener))) return { reason: "forged" };
      }
    }
    return {};
  }

  /** @type {(frame: {type: number, payload: Uint8Array}, listener: Listener) => void} */
  #take({ type, payload }, listener) {
    if (type === FRAME.clock) listener.onClock(clockMs(payload));
    if (type === FRAME.route) listener.onRoute(objectIn(payload));
    if (type === FRAME.leave) listener.onLeave(objectIn(payload));
    if (type !== FRAME.ladder) return;
    const ladder = ladderIn(objectIn(payload));
    this.#id = ladder.stream;
    listener.onLadder(ladder);
  }

  /** @type {(frame: Parameters<typeof verifiedSegments>[0], listener: Listener) => Promise<boolean>} */
  async #takeSegments(frame, listener) {
    const segments = await verifiedSegments(frame, await this.#verifier);
    this.#abort.signal.throwIfAborted();
    if (!segments) return false;
    for (const segment of segments) listener.onSegment(segment);
    listener.onSigned(segments[0].rung, frame.payload.subarray(segments[0].rung ? 1 : 0), segments[0].keyframe);
    return true;
  }
}
