// Keeps one HTTP stream going, from whichever edge gives it. Nothing waits for a dead edge: while no stream is healthy,
// another edge is tried every 300 ms beside those already asked, and the first to be heard wins.

import { uptime } from "../time.js";
import { Connection, DEAD_MS } from "./connection.js";
import { ladderIn } from "./format.js";
import { verifierFor } from "./verifier.js";

/**
 * @typedef {import("./connection.js").Segment} Segment
 * @typedef {{retryAt: number, failures: number, reason?: string, hasServed?: boolean, connection?: Connection}} Edge
 * @typedef {object} Owner
 * @property {() => Record<string, string>} query The options of the next request.
 * @property {(segment: Segment) => void} onSegment
 * @property {import("./connection.js").Listener["onLadder"]} onLadder
 * @property {import("./connection.js").Listener["onSigned"]} onSigned
 * @property {() => void} onChange An edge has refused or failed.
 */

const TICK_MS = 50;
const NEXT_EDGE_MS = 300; // A new TLS connection answers in three round trips.
// For a page that has lost its line. TCP would try again after 3 s, but the answer to so old a request leaves the age of its video in doubt.
const UNANSWERED_MS = 2800;
const SUSPECT_MS = 600; // An edge sends its clock every 250 ms.
const DRAINING_MS = 1500; // After the downlink was last seen full, silence is its own. A second stream would only fill it further.
const NO_VIDEO_MS = { least: 4000, most: 64_000 }; // An edge may be cut off. It doubles, since the event may only have paused.
const RETRY_MS = { least: 250, most: 8000, useless: 60_000 };
const MOST_SILENT_FAILURES = 2; // That count for the backoff. No answer may mean that the page's own line is down.
const MOST_WAITING_FAILURES = 3; // A server that has no video may have it at any moment.
const MOST_EDGES = 64;

/** @type {(list: unknown, pattern: RegExp) => string[]} */
const matching = (list, pattern) => (Array.isArray(list) ? list.filter((text) => typeof text === "string" && pattern.test(text)) : []);

export class EdgeStream {
  /** @type {string[]} Where the edge would have this viewer join the mesh, the best first. */
  trackers = [];
  /** The event's fixed delay, or 0. */
  delayMs = 0;
  #channel;
  #owner;
  /** @type {Map<string, Edge>} By URL, in the order in which they are tried. */
  #edges = new Map();
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;
  #noVideoMs = NO_VIDEO_MS.least;
  #wasServed = false;
  #lineFullAt = -Infinity;

  /**
   * @param {{id: string, channel: number[]}} channel Its id, in hex and in bytes.
   * @param {Owner} owner
   */
  constructor(channel, owner) {
    this.#channel = channel;
    this.#owner = owner;
  }

  /** The connection to the edge that is being heard, with or without video. */
  get connection() {
    return this.#connections.find(({ heardAt }) => heardAt > -Infinity);
  }

  /** Once every edge has refused or failed, their last reasons. Until then, and while one is heard, null. */
  get refusals() {
    const reasons = [...this.#edges.values()].map(({ reason }) => reason);
    return reasons.every(Boolean) ? reasons : null;
  }

  /** Whether an edge has refused the ticket, and none is heard. One's word counts for all. */
  get refusesTicket() {
    return !this.connection && [...this.#edges.values()].some(({ reason }) => reason === "ticket");
  }

  /** A stream that is given these has room for as many new ones. */
  get sites() {
    return [...this.#edges.keys()].slice(0, MOST_EDGES / 2);
  }

  /** @param {unknown} sites The URLs of further edges. */
  add(sites) {
    for (const site of matching(sites, /^https?:\/\/[\w.:[\]-]+(\/[\w./~%-]*)?$/i).map((url) => url.replace(/\/?$/, "/"))) {
      if (!this.#edges.has(site) && this.#edges.size < MOST_EDGES) this.#edges.set(site, { retryAt: -Infinity, failures: 0 });
    }
  }

  /** @param {number} atOnce How many edges are asked at first. */
  open(atOnce = 1) {
    if (this.#timer) return this.#tend();
    this.#timer = setInterval(() => this.#tend(), TICK_MS);
    for (const next of this.#askable.slice(0, atOnce)) this.#connect(...next);
  }

  /** Drops what is on its way, and asks the same edge again. */
  reconnect() {
    const old = this.connection;
    for (const [site, edge] of this.#edges) {
      if (!old || edge.connection !== old) continue;
      old.close();
      this.#connect(site, edge);
      if (!old.hasSlept) edge.connection.clock = old.clock; // The first new clock frames wait in the old stream's queue.
    }
  }

  /** Some host is heard again, after none was. What went unanswered meanwhile says nothing about the edges. */
  noteLineBack() {
    const now = uptime();
    if (!this.#timer || now - (this.connection?.heardAt ?? -Infinity) < SUSPECT_MS) return;
    for (const edge of this.#edges.values()) {
      if (edge.connection?.heardAt === -Infinity && now - edge.connection.openedAt > NEXT_EDGE_MS) {
        edge.connection.close();
        edge.connection = undefined;
      }
      if (edge.reason === "lost") Object.assign(edge, { failures: 0, retryAt: -Infinity });
    }
    const [next] = this.#askable;
    if (next) this.#connect(...next);
  }

  close() {
    clearInterval(this.#timer);
    this.#timer = undefined;
    this.#keepOnly();
  }

  get #connections() {
    return [...this.#edges.values()].flatMap(({ connection }) => connection ?? []);
  }

  get #askable() {
    return [...this.#edges].filter(([, { connection, retryAt }]) => !connection && uptime() >= retryAt);
  }

  /** @param {Connection} connection */
  #isUseful({ leaving, openedAt, videoAt }) {
    return !leaving && uptime() - Math.max(openedAt, videoAt) < this.#noVideoMs;
  }

  #tend() {
    const now = uptime();
    for (const each of this.#connections) if (now - Math.max(each.openedAt, each.heardAt) > (each.heardAt > -Infinity || !this.#wasServed ? DEAD_MS : UNANSWERED_MS)) each.close();
    // With few edges the tries spread out, so that one comes soon after the line is back.
    const turnMs = Math.min(this.refusals ? Infinity : NEXT_EDGE_MS * this.#connections.length, Math.max(UNANSWERED_MS / this.#edges.size, NEXT_EDGE_MS));
    const hasHope = this.#connections.some((each) => this.#isUseful(each) && (now - each.heardAt < SUSPECT_MS || now - each.openedAt < turnMs || now - this.#lineFullAt < DRAINING_MS));
    const [next] = this.#askable;
    if (this.#timer && !hasHope && next) this.#connect(...next);
  }

  /** @type {(site: string, edge: Edge) => Promise<void>} */
  async #connect(site, edge) {
    const url = `${site}stream/${this.#channel.id}`;
    const connection = (edge.connection = new Connection(url, this.#owner.query(), verifierFor(Uint8Array.from(this.#channel.channel)), this.#listenerFor(edge)));
    const { reason: told = "lost", retry_ms, edges } = await connection.ended;
    if (edge.connection !== connection) return;
    const reason = told === "absent" && edge.hasServed ? "lost" : told; // A load balancer without a route says 404 too.
    if (reason === "rung") this.#owner.onLadder(ladderIn({}));
    if (this.#wasServed && reason === "lost" && connection.heardAt === -Infinity) edge.failures = Math.min(edge.failures, MOST_SILENT_FAILURES);
    if (reason === "waiting") edge.failures = Math.min(edge.failures, MOST_WAITING_FAILURES);
    const backoffMs = Math.min(Math.max(RETRY_MS.least * 2 ** edge.failures++, Number(retry_ms) || 0), reason === "absent" ? RETRY_MS.useless : RETRY_MS.most);
    // Two pages with one ticket would take the stream from each other in turn.
    const waitMs = connection.leaving?.reason === "ticket" ? RETRY_MS.useless : reason === "forged" ? RETRY_MS.most : backoffMs;
    const since = connection.heardAt > -Infinity ? uptime() : connection.openedAt;
    Object.assign(edge, { connection: undefined, reason, retryAt: since + waitMs * (0.5 + Math.random()) });
    this.#demote(site, edge);
    this.add(edges);
    if (reason === "ticket") for (const other of this.#edges.values()) Object.assign(other, { reason, retryAt: edge.retryAt });
    this.#tend();
    this.#owner.onChange();
  }

  /** @type {(edge: Edge) => import("./connection.js").Listener} */
  #listenerFor(edge) {
    return {
      onHeard: (connection) => {
        [edge.reason, edge.hasServed, this.#wasServed] = [undefined, true, true];
        if (connection.downlink.kbps(uptime()) !== null) this.#lineFullAt = uptime();
        if (this.#isUseful(connection)) this.#keepOnly(connection);
      },
      onRoute: ({ trackers, edges, delay_ms }) => {
        [this.trackers, this.delayMs] = [matching(trackers, /^[\da-f.:[\]]+:\d+$/i).slice(0, 16), Number(delay_ms) || 0];
        this.add(edges);
      },
      onSigned: this.#owner.onSigned,
      onLadder: this.#owner.onLadder,
      onLeave: ({ edges }) => this.add(edges),
      onSegment: (segment) => {
        [edge.failures, this.#noVideoMs] = [0, NO_VIDEO_MS.least];
        this.#owner.onSegment(segment);
      },
    };
  }

  /** @param {Connection} [winner] */
  #keepOnly(winner) {
    for (const [site, edge] of [...this.#edges]) {
      if (!edge.connection || edge.connection === winner) continue;
      if (!this.#isUseful(edge.connection)) this.#noVideoMs = Math.min(2 * this.#noVideoMs, NO_VIDEO_MS.most);
      edge.connection.close();
      edge.connection = undefined;
      if (winner) this.#demote(site, edge);
    }
  }

  /** @type {(site: string, edge: Edge) => void} */
  #demote(site, edge) {
    this.#edges.delete(site);
    this.#edges.set(site, edge);
  }
}
