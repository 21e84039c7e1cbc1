// The page's video, from an edge's HTTP stream and from the viewer in the mesh. The rules of rules.js make every decision.
// This makes their requests, and keeps what they have no use for: URLs, names and media.

import { uptime } from "../time.js";
import { viewerCode } from "../viewer_code.js";
import { Connection } from "./connection.js";
import { Feed } from "./feed.js";
import { refusalOf, Rules, STATES, VERDICT } from "./rules.js";
import { verifierFor } from "./verifier.js";

/**
 * @typedef {{name?: string, maxHeight?: number, hidden?: boolean}} Wish As RungWish in src/protocol/mesh/viewer_types.h.
 * @typedef {{state: string, connected?: boolean, playsStreamed?: boolean, edgeIsLost?: boolean, isStuck?: boolean, lineIsFull?: boolean, inHandMs?: number, needs?: number, ceiling?: number, unheardMs?: number, toldAt?: number, neighbors?: number, rungs?: {name: string, height: number}[]}} Status A viewer's, as peer.js has it.
 * @typedef {Uint8Array & {id: bigint, keyframe: boolean, rung?: number, audioOnly?: boolean, ageMs: number, sentMs: number}} Labeled
 * @typedef {EventTarget & {openVideo(): ReadableStream<Labeled>, takeWhole(rung: number, whole: Uint8Array): void, setDelay(leastMs: number, mostMs: number): void, status: Status}} Peer
 */

const AUDIO_RUNG = "audio";
const MOST_PASSED_ON = 32; // Of its sites. A Supply that is given those has room for as many new ones.
// The page's own words, since a link can name any edge.
const NO_TICKET = "this event needs a ticket";
const BAD_TICKET = "the ticket is not valid, has expired, or is in use by another viewer";

/** @type {(list: unknown, pattern: RegExp) => string[]} */
const matching = (list, pattern) => (Array.isArray(list) ? list.filter((text) => typeof text === "string" && pattern.test(text)) : []);

/** @param {unknown} list */
const sitesIn = (list) => matching(list, /^https?:\/\/[\w.:[\]-]+(\/[\w./~%-]*)?$/i).map((url) => url.replace(/\/?$/, "/"));

/** @type {(hasEdges: boolean, wish: Wish) => string} What the rules will ask for first. If they ask otherwise, the request is made again. */
const firstOptions = (hasEdges, { maxHeight = 0 }) => `rung=auto&max_height=${hasEdges ? "1&age_ms=2450" : maxHeight}`;

export class Supply {
  /** What has come by any way, played or not. */
  arrivals = { segments: 0, keyframes: 0 };
  /** Of media: what the player was handed by any way, and what came by the HTTP stream. */
  counters = { playedBytes: 0, streamBytes: 0 };
  /** The URL of the server that last gave a stream. */
  site = "";
  /** @type {((media: Uint8Array) => void) | undefined} It gets the HTTP stream's segments as they come, before they are due. */
  onVerified;
  #link;
  #rules = new Rules();
  /** @type {Promise<void> | undefined} Until the rules run. */
  #starting;
  #feed = new Feed();
  /** @type {string[]} By the rules' numbers. */
  #sites = [];
  /** @type {Map<number, Connection>} By request. */
  #connections = new Map();
  /** @type {Connection | undefined} The first request, until the rules are there. */
  #early;
  /** @type {string[]} Where the edge would have this viewer join the mesh, the best first. */
  #trackers = [];
  /** @type {import("./connection.js").Ladder["rungs"]} */
  #ladder = [];
  #viewersLadder = ""; // As the rules were last told.
  #wish;
  /** @type {Peer | null} */
  #peer = null;
  #turn = 0; // Of follow(). The page may come back to a viewer, and two readers would end each other's streams for ever.
  #isClosed = false;
  #knowsInside = false; // Of an edge inside its own network.

  /**
   * @param {{id: string, channel: number[], options: URLSearchParams}} link
   * @param {string[] | Promise<string[]>} edges In the order in which they are to be tried.
   * @param {() => void} onChange Asks for a call of steer().
   * @param {Wish} wish
   */
  constructor(link, edges, onChange, wish = {}) {
    this.#link = link;
    this.#wish = wish;
    this.#starting = edges instanceof Promise ? edges.then((list) => this.#start(list, onChange, wish)) : this.#start(edges, onChange, wish);
  }

  /** @type {(edges: string[], onChange: () => void, wish: Wish) => Promise<void>} */
  #start(edges, onChange, wish) {
    const [beganAt, hasEdges, [first]] = [uptime(), this.#link.options.has("edge"), sitesIn(edges)];
    if (first && !this.#isClosed) this.#early = this.#connect(first, firstOptions(hasEdges, wish));
    return this.#rules.load(this.#driver(onChange), () => {
      this.#starting = undefined;
      if (this.#isClosed) return this.#rules.close();
      this.#rules.ask("create", beganAt, hasEdges);
      this.#tellWish(wish);
      this.#add(edges);
      this.#rules.tell("start", beganAt);
      this.#tellWish(this.#wish);
    });
  }

  // src/protocol/delivery/supply.h says what these mean.
  get hasNoHeadStart() {
    return this.#is("hasNoHeadStart");
  }

  get needsDownlink() {
    return this.#is("needsDownlink");
  }

  get shunsMesh() {
    return this.#is("shunsMesh");
  }

  get hasSlack() {
    return this.#is("hasSlack");
  }

  get isRefused() {
    return this.#is("isRefused");
  }

  get isOutage() {
    return this.#is("isOutage");
  }

  get isServed() {
    return this.#is("isServed");
  }

  get isConfined() {
    return this.#is("isConfined");
  }

  get viewersWish() {
    const maxHeight = this.#rules.ask("viewersHeight");
    return maxHeight ? { ...this.#wish, maxHeight } : this.#wish;
  }

  /** The shards of an edge that is heard. */
  get trackers() {
    return this.#is("hearsEdge") ? this.#trackers : [];
  }

  /** The URLs of the edges that it would ask first. */
  get sites() {
    /** @param {string} site */
    const turnOf = (site) => this.#rules.ask("turnOf", this.#sites.indexOf(site));
    return [...this.#sites].sort((a, b) => turnOf(a) - turnOf(b)).slice(0, MOST_PASSED_ON);
  }

  /** Empty without a ladder. */
  get rungs() {
    const own = this.#peer?.status.rungs;
    return own?.length ? own : this.#is("rung") ? this.#offers : [];
  }

  /** @param {Wish} wish */
  set wish(wish) {
    this.#tellWish((this.#wish = wish));
  }

  /** @type {(edges: unknown, others?: string[]) => Promise<void>} `others` have a stream too, and may be origins. */
  async addEdges(edges, others) {
    if (this.#starting) await this.#starting;
    if (Array.isArray(edges) && edges.length > 0) this.#rules.tell("noteEventHasEdges");
    this.#add(edges);
    this.#add(others);
  }

  /** What the player reads. */
  openVideo() {
    return this.#feed.open();
  }

  /** @param {Peer} peer The viewer whose video is taken from now on. */
  async follow(peer) {
    const turn = ++this.#turn;
    if (this.#starting) await this.#starting;
    this.#peer = peer;
    this.#rules.tell("handleViewerLoading");
    await new Promise((resolve) => peer.addEventListener("status", resolve, { once: true })); // Its worker has started.
    this.#rules.tell("handleViewerStarted", viewerCode.takeKbps());
    while (this.#turn === turn && !["broken", "unsupported", "link", "ended"].includes(peer.status.state)) await this.#readMesh(peer, turn);
  }

  /** @type {(mesh: Status) => Status} Call ten times a second. Returns the status of the video, wherever it comes from. */
  steer(mesh) {
    const [rules, names] = [this.#rules, String(mesh.rungs?.map(({ name }) => name))];
    if (this.#peer && mesh.rungs && names !== this.#viewersLadder) rules.tellLadder("handleViewerLadder", mesh.rungs);
    this.#viewersLadder = names;
    const flags = [mesh.connected, mesh.neighbors, mesh.playsStreamed, mesh.isStuck, mesh.lineIsFull, mesh.edgeIsLost];
    const verdict = rules.tell("steer", 1 + STATES.indexOf(mesh.state), mesh.toldAt ?? uptime(), mesh.unheardMs, mesh.ceiling ?? 0, ...flags.map(Boolean), mesh.inHandMs ?? 0, mesh.needs ?? 0);
    if (this.#peer && !this.#is("hasViewer")) [this.#peer, this.#turn] = [null, this.#turn + 1];
    const [leastMs, mostMs] = [false, true].map((most) => rules.ask("viewersDelay", most));
    if (mostMs) this.#peer?.setDelay(leastMs, mostMs);
    return { ...this.#statusWith(mesh, verdict), ...(this.rungs.length > 0 && { rungs: this.rungs, rung: this.#nameOf(rules.ask("rung")) }) };
  }

  close() {
    ++this.#turn;
    this.#isClosed = true;
    this.#early?.close();
    this.#rules.tell("stop");
    this.#rules.close();
    this.#feed.break();
  }

  /** The rules forget a ladder that the event no longer has. */
  get #offers() {
    return this.#is("rungCount") ? this.#ladder : [];
  }

  /** @param {string} question */
  #is(question) {
    return Boolean(this.#rules.ask(question));
  }

  /** @param {number} rung */
  #nameOf(rung) {
    return (this.#offers[rung - 1] ?? this.rungs[rung - 1])?.name;
  }

  /** @param {Wish} wish */
  #tellWish({ name = "", maxHeight = 0, hidden = false }) {
    this.#rules.tellText("setWish", name, maxHeight, hidden);
  }

  /** @param {unknown} sites */
  #add(sites) {
    for (const site of sitesIn(sites)) if (!this.#sites.includes(site) && this.#rules.tell("addEdge")) this.#sites.push(site);
  }

  /** @param {unknown} sites */
  #addInside(sites) {
    this.#add(sites);
    for (const site of sitesIn(sites).filter((each) => this.#sites.includes(each))) {
      this.#knowsInside = true;
      this.#rules.tell("preferEdge", this.#sites.indexOf(site));
    }
  }

  /** @type {(site: string, options: string) => Connection} */
  #connect(site, options) {
    const { id, channel } = this.#link;
    const ticket = this.#link.options.get("ticket");
    const query = ticket ? `${options}&ticket=${encodeURIComponent(ticket)}` : options; // URLSearchParams would escape its "~".
    return new Connection(`${site}stream/${id}`, `${query}&reports=1${this.#knowsInside ? "" : "&inside=1"}`, verifierFor(Uint8Array.from(channel)));
  }

  /** @type {(onChange: () => void) => import("./rules.js").Driver} */
  #driver(onChange) {
    return {
      open: (request, edge, options) => this.#open(request, this.#sites[edge], options),
      change: async (request, options) => (await this.#connections.get(request)?.changeRung(options)) || this.#rules.tell("handleChangeRefused", request),
      close: (request) => {
        this.#connections.get(request)?.close();
        this.#connections.delete(request);
      },
      play: (segment) => {
        this.counters.playedBytes += segment.media.length;
        this.#feed.play(segment);
      },
      breakOff: () => this.#feed.break(),
      noteNews: () => queueMicrotask(onChange),
    };
  }

  /** @type {(request: number, site: string, options: string) => Promise<void>} */
  async #open(request, site, options) {
    const early = this.#early;
    const connection = early && `${early.options}&`.startsWith(`${options}&`) ? early : this.#connect(site, options);
    if (connection !== early) early?.close();
    this.#early = undefined;
    this.#connections.set(request, connection);
    const refusal = await connection.read(this.#listenerFor(request, site));
    this.#add(refusal.edges);
    this.#addInside(refusal.inside);
    this.#rules.tell("handleClosed", request, ...refusalOf(refusal));
  }

  /** @type {(request: number, site: string) => import("./connection.js").Listener} */
  #listenerFor(request, site) {
    const rules = this.#rules;
    return {
      onClock: (eventMs) => {
        this.site = site;
        rules.tell("handleClock", request, eventMs);
      },
      onRoute: ({ trackers, edges, inside, delay_ms }) => {
        this.#trackers = matching(trackers, /^[\da-f.:[\]]+:\d+$/i).slice(0, 16);
        this.#add(edges);
        this.#addInside(inside);
        rules.tell("handleRoute", request, Number(delay_ms), this.#trackers.length > 0);
      },
      onLadder: ({ rungs, base }) => rules.tellLadder("handleLadder", (this.#ladder = rungs), request, base),
      onLeave: (leave) => {
        this.#add(leave.edges);
        rules.tell("handleLeave", request, ...refusalOf(leave));
      },
      onSegment: (segment) => {
        this.counters.streamBytes += segment.media.length;
        this.onVerified?.(segment.media);
        rules.tellClip("handleSegment", { ...segment, audioOnly: this.#nameOf(segment.rung) === AUDIO_RUNG }, request, segment.bornMs, segment.isEnd);
      },
      onSigned: (rung, whole, keyframe) => {
        this.#noteArrival(keyframe && this.#nameOf(rung) !== AUDIO_RUNG);
        this.#peer?.takeWhole(rung, whole);
      },
      onRead: (bytes) => rules.tell("handleBytes", request, bytes),
    };
  }

  /** @param {boolean} keyframe Not a mere switch point of the rung without video. */
  #noteArrival(keyframe) {
    ++this.arrivals.segments;
    if (keyframe) ++this.arrivals.keyframes;
  }

  /** @type {(mesh: Status, verdict: number) => Status & Record<string, unknown>} */
  #statusWith(mesh, verdict) {
    if (verdict === VERDICT.ended) return { state: "ended" };
    if (verdict === VERDICT.live) return { ...mesh, state: "live", delay_ms: this.#rules.ask("delay"), fromEdge: mesh.state !== "live" };
    if (verdict === VERDICT.badTicket) return { state: "refused", reason: this.#link.options.get("ticket") ? BAD_TICKET : NO_TICKET };
    if (verdict === VERDICT.noVideoYet) return { state: this.hasNoHeadStart ? "retrying" : "joining", reason: "no video yet" };
    return verdict === VERDICT.asViewer ? mesh : { ...mesh, edgesAreFull: verdict === VERDICT.full };
  }

  /** @type {(peer: Peer, turn: number) => Promise<void>} */
  async #readMesh(peer, turn) {
    const reader = peer.openVideo().getReader();
    let offset = Infinity; // From the viewer's clock to ours, by the quickest segment.
    for (let media, follows = -1; (media = (await reader.read()).value) && this.#turn === turn; follows = Number(media.id)) {
      const { id, keyframe, rung = 0, audioOnly, sentMs, ageMs } = media;
      this.#noteArrival(keyframe && !audioOnly);
      offset = Math.min(offset, uptime() - sentMs);
      this.#rules.tellClip("handlePlayed", { id: Number(id), keyframe, rung, audioOnly, media }, sentMs + offset - ageMs, follows);
    }
    reader.cancel();
  }
}
