// One request for an edge's HTTP stream. It passes on only segments that the event's key has signed.

import { clockMs, FRAME, FrameSplitter, ladderIn, verifiedSegments } from "./format.js";
import { openStream } from "./socket.js";

/**
 * @typedef {{id: number, bornMs: number, keyframe: boolean, rung: number, media: Uint8Array, isEnd: boolean}} Segment
 *   `bornMs` is by the event's clock. Without a ladder, `rung` is 0.
 * @typedef {ReturnType<typeof ladderIn>} Ladder
 * @typedef {{reason?: string, retry_ms?: unknown, edges?: unknown, inside?: unknown}} Refusal
 * @typedef {{trackers?: unknown, edges?: unknown, inside?: unknown, delay_ms?: unknown}} Route
 * @typedef {object} Listener
 * @property {(eventMs: number) => void} onClock
 * @property {(route: Route) => void} onRoute
 * @property {(ladder: Ladder) => void} onLadder
 * @property {(leave: Refusal) => void} onLeave
 * @property {(segment: Segment) => void} onSegment
 * @property {(rung: number, whole: Uint8Array, keyframe: boolean) => void} onSigned A verified segment or piece, as it came, however old.
 * @property {(bytes: number) => void} onRead After the clock frames of each read.
 */

const MOST_REFUSAL_BYTES = 8192;
const MOST_WAITING = { frames: 128, bytes: 2 ** 20 }; // Read, and not yet passed on.
const FORGED = { reason: "forged" };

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
    const body = answer.body.getReader();
    return answer.ok ? this.#readFrames(body, listener) : refusalIn(body);
  }

  /**
   * Clock frames and sizes measure the line, so they do not wait for signatures. The rest is passed on in its order.
   * @type {(body: ReadableStreamDefaultReader<Uint8Array>, listener: Listener) => Promise<Refusal>}
   */
  async #readFrames(body, listener) {
    const splitter = new FrameSplitter();
    let [passed, waiting, waitingBytes] = [Promise.resolve(), 0, 0];
    try {
      for (let chunk; (chunk = (await body.read()).value); listener.onRead(chunk.length)) {
        for (const frame of splitter.push(chunk)) {
          if (waiting >= MOST_WAITING.frames || waitingBytes >= MOST_WAITING.bytes) await passed;
          this.#abort.signal.throwIfAborted();
          if (frame.type === FRAME.clock) {
            listener.onClock(clockMs(frame.payload));
            continue;
          }
          [waiting, waitingBytes] = [waiting + 1, waitingBytes + frame.payload.length];
          passed = this.#pass(frame, passed, listener).then(() => void ([waiting, waitingBytes] = [waiting - 1, waitingBytes - frame.payload.length]));
          passed.catch(() => body.cancel().catch(() => {}));
        }
      }
    } catch {
      // What came before the end still counts.
    }
    return passed.then(() => ({}), (error) => (error === FORGED ? FORGED : {}));
  }

  /** @type {(frame: Parameters<typeof verifiedSegments>[0], before: Promise<void>, listener: Listener) => Promise<void>} */
  async #pass(frame, before, listener) {
    const isVideo = frame.type === FRAME.segment || frame.type === FRAME.piece;
    const checked = isVideo ? this.#verifier.then((verifier) => verifiedSegments(frame, verifier)) : undefined;
    checked?.catch(() => {}); // It is awaited in its turn.
    await before;
    const segments = await checked;
    this.#abort.signal.throwIfAborted();
    if (!isVideo) return this.#take(frame, listener);
    if (!segments) throw FORGED;
    for (const segment of segments) listener.onSegment(segment);
    listener.onSigned(segments[0].rung, frame.payload.subarray(segments[0].rung ? 1 : 0), segments[0].keyframe);
  }

  /** @type {(frame: {type: number, payload: Uint8Array}, listener: Listener) => void} */
  #take({ type, payload }, listener) {
    if (type === FRAME.route) listener.onRoute(objectIn(payload));
    if (type === FRAME.leave) listener.onLeave(objectIn(payload));
    if (type !== FRAME.ladder) return;
    const ladder = ladderIn(objectIn(payload));
    this.#id = ladder.stream;
    listener.onLadder(ladder);
  }
}
