// One request for an edge's HTTP stream. It passes on only segments that the event's key has signed.

import { isOverdue } from "../player/gate.js";
import { sleptMs, uptime } from "../time.js";
import { Downlink } from "./downlink.js";
import { EdgeClock } from "./edge_clock.js";
import { clockMs, FRAME, FrameSplitter, ladderIn, verifiedSegments } from "./format.js";

/**
 * @typedef {{id: number, bornAt: number, keyframe: boolean, rung: number, media: Uint8Array, isEnd?: boolean, audioOnly?: boolean, doubtMs?: number}} Segment
 *   `bornAt` is by uptime(), and may be up to `doubtMs` too late. Without a ladder, `rung` is 0.
 * @typedef {ReturnType<typeof ladderIn>} Ladder
 * @typedef {{reason?: string, retry_ms?: number, edges?: unknown}} Refusal
 * @typedef {{trackers?: unknown, edges?: unknown, delay_ms?: number}} Route
 * @typedef {object} Listener
 * @property {(connection: Connection) => void} onHeard
 * @property {(route: Route) => void} onRoute
 * @property {(ladder: Ladder) => void} onLadder
 * @property {(leave: Refusal) => void} onLeave
 * @property {(rung: number, whole: Uint8Array, keyframe: boolean) => void} onSigned A verified segment or piece, as it came, however old.
 * @property {(segment: Segment) => void} onSegment
 */

export const DEAD_MS = 4000;
const MOST_REFUSAL_BYTES = 8192;
const CHANGE_RETRY_MS = 4000;

/** @type {(url: string, options: Record<string, string>) => string} URLSearchParams would escape a ticket's "~". */
const withOptions = (url, options) => `${url}?${Object.entries(options).map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;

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
  #sleptMs = sleptMs();
  heardAt = -Infinity;
  videoAt = -Infinity;
  /** Of the last segment. */
  rung = 0;
  clock = new EdgeClock();
  /** @type {Refusal | undefined} Why the edge is about to close the stream, once it has said so. */
  leaving;
  /** @type {Promise<Refusal>} Why it has ended: the edge's reason, "absent" for a site without a stream, "rung" for one without the named rung, "forged" or "lost". */
  ended;
  downlink = new Downlink();
  #abort = new AbortController();
  #url;
  #id = ""; // The server's name for a ladder's stream.
  /** @type {Record<string, string>} */
  #options;
  #verifier;
  #listener;

  /**
   * @param {string} url
   * @param {Record<string, string>} options
   * @param {Promise<import("./format.js").Verifier>} verifier
   * @param {Listener} listener
   */
  constructor(url, options, verifier, listener) {
    this.#url = url;
    this.#options = options;
    this.#verifier = verifier;
    this.#listener = listener;
    verifier.catch(() => this.close());
    this.ended = this.#read(withOptions(url, options)).catch(() => ({ reason: "lost" })).finally(() => this.close());
  }

  /** Whether uptime() has leapt since the request, so that `clock` may be wrong by as much. */
  get hasSlept() {
    return sleptMs() !== this.#sleptMs;
  }

  /** Whether the server has been asked to keep to one rung. */
  get namesRung() {
    return (this.#options.rung ?? "auto") !== "auto";
  }

  close() {
    this.#abort.abort();
  }

  /** @param {Record<string, string>} options The server goes over to their rung at the next switch point. */
  async changeRung(options) {
    if (!this.#id || Object.keys(options).every((name) => options[name] === this.#options[name])) return;
    this.#options = options;
    const answer = await fetch(withOptions(this.#url, { change: this.#id, ...options }), { cache: "no-store", signal: this.#abort.signal }).catch(() => null);
    if (!answer?.ok) setTimeout(() => (this.#options = {}), CHANGE_RETRY_MS);
  }

  /** @type {(url: string) => Promise<Refusal>} */
  async #read(url) {
    const answer = await fetch(url, { cache: "no-store", priority: "high", signal: this.#abort.signal });
    if (answer.status === 404 || !answer.body) return { reason: this.namesRung ? "rung" : "absent" };
    const [body, splitter] = [answer.body.getReader(), new FrameSplitter()];
    if (!answer.ok) return refusalIn(body);
    for (let chunk; (chunk = (await body.read()).value); ) {
      // An answer that took this long leaves too much doubt of the time.
      if (this.hasSlept || (this.clock.doubtMs === Infinity && uptime() - this.openedAt > DEAD_MS)) break;
      for (const frame of splitter.push(chunk)) {
        if (frame.type !== FRAME.segment && frame.type !== FRAME.piece) this.#take(frame.type, frame.payload);
        else if (!(await this.#takeSegments(frame))) return { reason: "forged" };
      }
      if (this.leaving?.reason === "ticket") break;
      if (this.heardAt > -Infinity) this.#hear();
      this.downlink.noteBytes(uptime(), chunk.length);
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
      this.downlink.noteClock(uptime(), this.clock.note(uptime(), clockMs(payload), this.openedAt));
      this.#hear();
    } else if (type === FRAME.route) {
      this.#listener.onRoute(objectIn(payload));
    } else if (type === FRAME.ladder) {
      const ladder = ladderIn(objectIn(payload));
      this.#id = ladder.stream;
      this.#listener.onLadder(ladder);
    } else if (type === FRAME.leave) {
      this.leaving = objectIn(payload);
      this.#listener.onLeave(Object(this.leaving));
    }
  }

  /** @param {Parameters<typeof verifiedSegments>[0]} frame */
  async #takeSegments(frame) {
    const segments = await verifiedSegments(frame, await this.#verifier);
    for (const segment of segments ?? []) {
      this.#abort.signal.throwIfAborted();
      const [bornAt, { doubtMs }] = [this.clock.place(uptime(), segment.bornMs), this.clock];
      if (isOverdue(bornAt - doubtMs)) continue;
      [this.videoAt, this.rung] = [uptime(), segment.rung];
      this.#listener.onSegment({ ...segment, bornAt, doubtMs });
    }
    if (segments) this.#listener.onSigned(segments[0].rung, frame.payload.subarray(segments[0].rung ? 1 : 0), segments[0].keyframe);
    return segments !== null;
  }
}
