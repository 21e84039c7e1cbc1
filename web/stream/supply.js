// Decides when the page takes video from an edge: until the mesh plays, and whenever it does not. In a ladder, it also
// has the edge send the rung that RungChoice wants.

import { uptime } from "../time.js";
import { EdgeStream } from "./edge_stream.js";
import { AUDIO_RUNG, RungChoice } from "./rung_choice.js";
import { Splicer } from "./splicer.js";

/**
 * @typedef {{state: string, connected?: boolean, playsStreamed?: boolean, edgeIsLost?: boolean, max_upload_kbps?: number | null, unheardMs?: number, neighbors?: number, rungs?: {name: string, height: number}[]}} Status A viewer's, as peer.js has it.
 * @typedef {Uint8Array & {id: bigint, keyframe: boolean, rung?: number, audioOnly?: boolean, ageMs: number, sentMs: number}} Labeled
 * @typedef {EventTarget & {openVideo(): ReadableStream<Labeled>, takeWhole(rung: number, whole: Uint8Array): void, setDelay(leastMs: number, mostMs: number): void, status: Status}} Peer
 */

const MESH_AFTER_MS = 1200; // At the latest, if no picture has come from an edge.
const PROVEN_MS = 1000; // For which the mesh has played before the edge is let go.
const CUT_OFF_MS = 500; // Neighbors speak several times a second, with or without video.
// A viewer that hears its neighbors is probably only waiting for the encoder, like everybody. They must not all ask at once.
const PATIENCE_MS = { least: 1000, spread: 4000 };
const NO_MESH_MS = 4000; // After which a mesh that has reached nobody is taken to be blocked.
// The viewer's two files share the downlink with the stream, which spoils its measurement until a while after them.
const LOADING = { afterMs: 500, mostMs: 8000 };
// The rest is for events with edges, and journal/page-buffer.md has its reasons. Those files wait until the page has this buffer.
const HEAD_START = { bufferMs: 900, narrowBufferMs: 2000, mostMs: 8000 };
const SLOW_START_MS = 400; // Until so long after the first picture, TCP may not have filled the downlink.
// Most pages that share nothing are on phones, whose radio stops for a second now and then. A viewer that joins plays soon, so that the stream can end.
const DELAY_MS = { sharing: 1450, notSharing: 2000, most: 2700, joiningViewer: 700 };
// An older first keyframe gives a buffer at once. After a fault it must be from before the fault's end, which the page learns of late.
const KEYFRAME_AGE_MS = { start: 2250, resume: 3300 };
// The page's own words, since a link can name any edge.
const NO_TICKET = "this event needs a ticket";
const BAD_TICKET = "the ticket is not valid, has expired, or is in use by another viewer";

export class Supply {
  #stream;
  #splicer;
  #choice = new RungChoice();
  #overfills = false; // The rung that comes is too much for the downlink.
  /** @type {number | undefined} The switch point at which it last broke a stream off. */
  #cutAt;
  /** @type {Peer | null} */
  #peer = null;
  #turn = 0; // Of follow(). The page may come back to a viewer, and two readers would end each other's streams for ever.
  #hasTicket;
  #beganAt = uptime();
  #meshLiveAt = -Infinity;
  #meshDownAt = uptime();
  #meshConnectedAt = uptime();
  #patienceMs = PATIENCE_MS.least + Math.random() * PATIENCE_MS.spread;
  #meshCarries = false;
  #sharesLineUntil = -Infinity;
  #eventHasEdges;
  #hasHandedOver = false;
  #firstPictureAt = Infinity;
  #narrowHeight = 0; // Of the rung that the downlink carries twice, as it must until the handover. 0: no limit is known.

  /**
   * @param {{id: string, channel: number[], options: URLSearchParams}} link
   * @param {string[]} edges
   * @param {() => void} onChange Asks for a call of steer().
   * @param {import("./rung_choice.js").Wish} wish
   */
  constructor(link, edges, onChange, wish = {}) {
    this.#choice.wish = wish;
    const ticket = link.options.get("ticket");
    this.#hasTicket = Boolean(ticket);
    this.#eventHasEdges = link.options.has("edge");
    this.#splicer = new Splicer(onChange);
    this.#stream = new EdgeStream(link, {
      query: () => ({
        ...(ticket && { ticket }),
        ...this.#position(),
        ...(this.#eventHasEdges && { age_ms: String(this.#firstPictureAt < Infinity ? KEYFRAME_AGE_MS.resume : KEYFRAME_AGE_MS.start) }),
        ...(uptime() - this.#meshConnectedAt > NO_MESH_MS && { confined: "1" }),
        ...(this.#peer?.status.neighbors && !this.#isCutOff(this.#peer.status) && { tracked: "1" }),
      }),
      onSegment: (segment) => {
        this.#splicer.fixedDelayMs = this.#stream.delayMs;
        this.#splicer.fromEdge({ ...segment, audioOnly: this.#nameOf(segment.rung) === AUDIO_RUNG });
      },
      onSigned: (rung, whole) => this.#peer?.takeWhole(rung, whole),
      onLadder: ({ rungs, base }) => Object.assign(this.#choice, { rungs, base }),
      onChange,
    });
    this.#stream.add(edges);
    this.#stream.open();
  }

  /** Whether there is no first picture that the mesh's download could delay. */
  get hasNoHeadStart() {
    return this.isRefused || uptime() - this.#beganAt > MESH_AFTER_MS;
  }

  /** Whether the viewer's files would stop the picture if they were fetched now. */
  get needsDownlink() {
    const isEarly = !this.#peer && this.#eventHasEdges && this.isServed && uptime() - this.#beganAt < HEAD_START.mostMs;
    return isEarly && this.#splicer.bufferMs < (this.#narrowHeight ? HEAD_START.narrowBufferMs : HEAD_START.bufferMs);
  }

  get viewersWish() {
    return this.#narrowHeight && !this.#hasHandedOver ? { ...this.#choice.wish, maxHeight: this.#narrowHeight } : this.#choice.wish;
  }

  /** Whether every edge has refused or failed. */
  get isRefused() {
    return this.#stream.refusals !== null;
  }

  /** Whether an edge has given this page a stream. */
  get isServed() {
    return Boolean(this.#stream.connection);
  }

  /** Whether the page is on that stream because it can reach no other viewer. */
  get isConfined() {
    return this.isServed && uptime() - this.#meshConnectedAt > NO_MESH_MS;
  }

  get trackers() {
    return this.#stream.trackers;
  }

  /** Empty without a ladder. */
  get rungs() {
    const own = this.#peer?.status.rungs;
    return own?.length ? own : this.#splicer.rung ? this.#choice.rungs : [];
  }

  /** @param {import("./rung_choice.js").Wish} wish */
  set wish(wish) {
    this.#choice.wish = wish;
  }

  /** @param {unknown} edges */
  addEdges(edges) {
    this.#eventHasEdges ||= Array.isArray(edges) && edges.length > 0;
    this.#stream.add(edges);
  }

  /** What the player reads. */
  openVideo() {
    return this.#splicer.feed.open();
  }

  /** @param {Peer} peer The viewer whose video is taken from now on. */
  async follow(peer) {
    this.#peer = peer;
    const turn = ++this.#turn;
    this.#sharesLineUntil = uptime() + LOADING.mostMs;
    await new Promise((resolve) => peer.addEventListener("status", resolve, { once: true })); // Its worker has started.
    this.#sharesLineUntil = uptime() + LOADING.afterMs;
    while (this.#turn === turn && !["broken", "unsupported", "link", "ended"].includes(peer.status.state)) await this.#readMesh(peer, turn);
  }

  /** @type {(mesh: Status) => Status} Call ten times a second. Returns the status of the video, wherever it comes from. */
  steer(mesh) {
    const now = uptime();
    this.#splicer.tick();
    const fails = this.#isCutOff(mesh) || this.#splicer.wasFrozen;
    if (this.#splicer.playing) this.#firstPictureAt = Math.min(this.#firstPictureAt, now);
    if (mesh.state === "live") this.#meshLiveAt = now;
    if (mesh.state !== "live" || mesh.playsStreamed || fails) this.#meshDownAt = now;
    if (mesh.connected || this.needsDownlink) this.#meshConnectedAt = now;
    // After a fault the viewer goes on at once, but has no picture until a keyframe. An edge has the one before.
    this.#meshCarries ||= now - this.#meshDownAt > (this.isServed ? PROVEN_MS : 0) && this.#splicer.meshSuffices;
    if (this.#meshCarries) this.#prepareReturn(now);
    if (fails || now - this.#meshLiveAt > this.#patienceMs) this.#meshCarries = false;
    this.#steerDelay(mesh);
    if (this.#meshCarries || mesh.state === "refused") this.#stream.close();
    else this.#stream.open(2); // The first edge's death may be what has cut the mesh off.
    this.#steerRung();
    return { ...this.#statusWith(mesh), ...(this.rungs.length > 0 && { rungs: this.rungs, rung: this.#nameOf(this.#splicer.rung) }) };
  }

  close() {
    ++this.#turn;
    this.#stream.close();
    this.#splicer.close();
  }

  /** @param {number} now */
  #prepareReturn(now) {
    this.#hasHandedOver = true;
    this.#splicer.leaveToMesh();
    this.#choice.capAt(now, this.#splicer.rung); // The viewer may have chosen its rung for the downlink.
  }

  /** @param {Status} mesh */
  #steerDelay(mesh) {
    if (!(this.#eventHasEdges ||= this.trackers.length > 0)) return;
    const leastMs = (this.#splicer.leastDelayMs = mesh.max_upload_kbps === 0 ? DELAY_MS.notSharing : DELAY_MS.sharing);
    if (this.#hasHandedOver) this.#peer?.setDelay(leastMs, DELAY_MS.most);
    else this.#peer?.setDelay(0, DELAY_MS.joiningViewer);
  }

  /** @param {number} rung */
  #nameOf(rung) {
    return (this.#choice.rungs[rung - 1] ?? this.rungs[rung - 1])?.name;
  }

  /** @returns {Record<string, string>} Where a new stream is to begin, and in which rung. */
  #position() {
    const [next, { options }] = [this.#splicer.wanted, this.#choice];
    if (!next) return options;
    const was = next.id !== this.#cutAt && this.#nameOf(next.rung);
    return was ? { from: String(next.id), was, ...options } : { [next.rung ? "switch" : "from"]: String(next.id), ...options };
  }

  /** @type {(now: number, rung: number, kbps: number) => void} */
  #noteBandwidth(now, rung, kbps) {
    const choice = this.#choice;
    if (choice.noteBandwidth(now, rung, kbps, this.#splicer.msUntilCut)) this.#overfills = true;
    const isEarly = !this.#peer && this.#eventHasEdges && now - this.#beganAt < HEAD_START.mostMs && now - this.#firstPictureAt > SLOW_START_MS;
    if (isEarly && choice.noteBandwidth(now, rung, kbps / 2, Infinity)) this.#narrowHeight = choice.rungs[choice.wanted - 1]?.height ?? 0;
  }

  #steerRung() {
    const { connection } = this.#stream;
    if (!connection?.rung) return;
    const now = uptime();
    const kbps = connection.downlink.kbps(now);
    if (kbps !== null && now >= this.#sharesLineUntil) this.#noteBandwidth(now, connection.rung, kbps);
    this.#choice.advance(now, connection.rung);
    const { wanted, options } = this.#choice;
    this.#overfills &&= wanted > connection.rung;
    if (!wanted || wanted === connection.rung) return;
    // What is on its way is of no use then, so the page does not wait for the edge's next switch point.
    const hurries = this.#overfills || this.#nameOf(connection.rung) === AUDIO_RUNG;
    if (!hurries || (this.#cutAt = this.#splicer.cut()) === undefined) return void connection.changeRung(options);
    this.#overfills = false;
    this.#stream.reconnect();
  }

  /** @param {Status} mesh */
  #isCutOff({ unheardMs = Infinity, edgeIsLost }) {
    return unheardMs > CUT_OFF_MS || Boolean(edgeIsLost);
  }

  /** @param {Status} mesh */
  #statusWith(mesh) {
    const splicer = this.#splicer;
    if (splicer.ended) return { state: "ended" };
    if (mesh.state === "refused" || (mesh.state === "ended" && !splicer.holdsMore)) return mesh;
    if (splicer.playing && !splicer.following) return { ...mesh, state: "live", delay_ms: splicer.delayMs, fromEdge: mesh.state !== "live" };
    if (mesh.connected || mesh.state === "link") return mesh;
    const reasons = this.#stream.refusals ?? [];
    if (reasons.includes("ticket")) return { state: "refused", reason: this.#hasTicket ? BAD_TICKET : NO_TICKET };
    if (this.isServed || reasons.includes("waiting")) return { state: this.hasNoHeadStart ? "retrying" : "joining", reason: "no video yet" };
    return { ...mesh, edgesAreFull: reasons.includes("full") };
  }

  /** @type {(peer: Peer, turn: number) => Promise<void>} */
  async #readMesh(peer, turn) {
    const reader = peer.openVideo().getReader();
    let offset = Infinity; // From the viewer's clock to ours, by the quickest segment.
    for (let media, follows; (media = (await reader.read()).value) && this.#turn === turn; follows = Number(media.id)) {
      offset = Math.min(offset, uptime() - media.sentMs);
      this.#splicer.fromMesh({ id: Number(media.id), keyframe: media.keyframe, rung: media.rung ?? 0, audioOnly: media.audioOnly, bornAt: media.sentMs + offset - media.ageMs, media }, follows);
    }
    reader.cancel();
  }
}
