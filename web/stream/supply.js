// Decides when the page takes video from an edge: until the mesh plays, and whenever it does not. In a ladder, it also
// has the edge send the rung that RungChoice wants.

import { uptime } from "../time.js";
import { EdgeStream } from "./edge_stream.js";
import { AUDIO_RUNG, RungChoice } from "./rung_choice.js";
import { Splicer } from "./splicer.js";

/**
 * @typedef {{state: string, connected?: boolean, playsStreamed?: boolean, edgeIsLost?: boolean, isStuck?: boolean, lineIsFull?: boolean, ceiling?: number, max_upload_kbps?: number | null, unheardMs?: number, neighbors?: number, rungs?: {name: string, height: number}[]}} Status A viewer's, as peer.js has it.
 * @typedef {Uint8Array & {id: bigint, keyframe: boolean, rung?: number, audioOnly?: boolean, ageMs: number, sentMs: number}} Labeled
 * @typedef {EventTarget & {openVideo(): ReadableStream<Labeled>, takeWhole(rung: number, whole: Uint8Array): void, setDelay(leastMs: number, mostMs: number): void, status: Status}} Peer
 */

const MESH_AFTER_MS = 1200; // At the latest, if no picture has come from an edge.
const PROVEN_MS = 1000; // For which the mesh has played before the edge is let go.
const CUT_OFF_MS = 500; // Neighbors speak several times a second, with or without video.
// A viewer that hears its neighbors is probably only waiting for the encoder, like everybody. They must not all ask at once.
const PATIENCE_MS = { least: 1000, spread: 4000 };
// A mesh that plays, but breaks off so often, gets the stream beside it for a while. That while doubles.
const LOSS = { breaks: 3, withinMs: 20_000, streamMs: 30_000, mostStreamMs: 240_000 };
const WAITING_MS = 10_000; // Without video. That is longer than a keyframe interval, and a server counts a stream from 12 s on.
const NO_MESH_MS = 4000; // After which a mesh that has reached nobody is taken to be blocked.
// The viewer's two files share the downlink with the stream, which spoils its measurement until a while after them.
const LOADING = { afterMs: 500, mostMs: 8000 };
// The rest is for events with edges, and journal/page-buffer.md has its reasons. Those files wait until the page has this buffer.
const HEAD_START = { bufferMs: 900, mostMs: 8000 };
// A downlink that both sources have filled for so long, down to this buffer, keeps to the stream. Each rest from the mesh is twice the last.
const OVERLOAD = { mostMs: 1000, bufferMs: 700, restMs: 60_000 };
const HANDOVER_MS = 6000; // For which the stream keeps its rung, so that a viewer can take over.
const NO_VIDEO_MS = 1500; // From any edge. This ends a rest from the mesh, while the buffer still plays.
const LINE_DOWN_MS = 1000; // A longer silence of all hosts is the page's own outage.
const REMEASURE_MS = 500; // For which the doubt of an edge's clock may pass by itself, before a new request measures it again. It doubles.
// Most pages that share nothing are on phones, whose radio stops for a second now and then. A viewer that joins plays soon, so that the stream can end.
const DELAY_MS = { sharing: 1450, notSharing: 2000, most: 2700, joiningViewer: 700 };
// An older first keyframe gives a buffer at once. After a fault it must be from before the fault's end, which the page learns of late.
const KEYFRAME_AGE_MS = { start: 2250, resume: 3300 };
// The page's own words, since a link can name any edge.
const NO_TICKET = "this event needs a ticket";
const BAD_TICKET = "the ticket is not valid, has expired, or is in use by another viewer";

export class Supply {
  /** What has come by any way, played or not. */
  arrivals = { segments: 0, keyframes: 0 };
  #stream;
  #splicer;
  #choice;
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
  #saidTracked = false; // In the last request.
  #sharesLineUntil = -Infinity;
  #eventHasEdges;
  #hasHandedOver = false;
  #firstPictureAt = Infinity;
  #entryHeight = 0; // The stream's, when the viewer began. It keeps to that until the handover, since the downlink carries both.
  #ceiling = 0; // The highest rung that the viewer has found the downlink to carry.
  #meshHeardAt = Infinity;
  #lineSufficedAt = uptime();
  #meshCarriedAt = -Infinity;
  #streamedAt = -Infinity;
  /** @type {{breaksAt: number[], until: number, nextMs: number}} */
  #loss = { breaksAt: [], until: -Infinity, nextMs: LOSS.streamMs };
  #doubt = { since: Infinity, patienceMs: REMEASURE_MS };
  #meshRest = { until: -Infinity, nextMs: OVERLOAD.restMs };

  /**
   * @param {{id: string, channel: number[], options: URLSearchParams}} link
   * @param {string[]} edges
   * @param {() => void} onChange Asks for a call of steer().
   * @param {import("./rung_choice.js").Wish} wish
   */
  constructor(link, edges, onChange, wish = {}) {
    this.#eventHasEdges = link.options.has("edge");
    this.#choice = new RungChoice(this.#eventHasEdges);
    this.#choice.wish = wish;
    const ticket = link.options.get("ticket");
    this.#hasTicket = Boolean(ticket);
    this.#splicer = new Splicer(onChange);
    this.#stream = new EdgeStream(link, {
      query: () => ({
        ...(ticket && { ticket }),
        ...this.#position(),
        ...(this.#eventHasEdges && { age_ms: String(this.#firstPictureAt < Infinity ? KEYFRAME_AGE_MS.resume : KEYFRAME_AGE_MS.start) }),
        ...(this.#eventHasEdges && this.#firstPictureAt < Infinity && { resumes: "1" }),
        ...(uptime() - this.#meshConnectedAt > NO_MESH_MS && { confined: "1" }),
        ...((this.#saidTracked = this.#isTracked) && { tracked: "1" }),
      }),
      onSegment: (segment) => {
        this.#streamedAt = uptime();
        this.#splicer.fixedDelayMs = this.#stream.delayMs;
        this.#splicer.fromEdge({ ...segment, audioOnly: this.#nameOf(segment.rung) === AUDIO_RUNG });
      },
      onSigned: (rung, whole, keyframe) => {
        this.#noteArrival(keyframe && this.#nameOf(rung) !== AUDIO_RUNG);
        this.#peer?.takeWhole(rung, whole);
      },
      onLadder: (ladder) => this.#choice.setLadder(ladder),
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
    const isEarly = !this.#peer && this.#eventHasEdges && this.isServed && uptime() - Math.max(this.#beganAt, this.#meshRest.until) < HEAD_START.mostMs;
    return this.shunsMesh || (isEarly && this.#splicer.bufferMs < HEAD_START.bufferMs);
  }

  /** Whether the page is to have no viewer for now, since its downlink cannot carry one beside the stream. */
  get shunsMesh() {
    return !this.#peer && uptime() < this.#meshRest.until && !this.isRefused;
  }

  /** Whether a small download would not stop the picture. */
  get hasSlack() {
    return this.#splicer.bufferMs >= HEAD_START.bufferMs && this.#stream.connection?.downlink.kbps(uptime()) === null;
  }

  get viewersWish() {
    return this.#entryHeight && !this.#hasHandedOver ? { ...this.#choice.wish, maxHeight: this.#entryHeight } : this.#choice.wish;
  }

  /** Whether every edge has refused or failed. */
  get isRefused() {
    return this.#stream.refusals !== null;
  }

  /** Whether that is because servers are down or out of reach, and none is merely full. */
  get isOutage() {
    const reasons = this.#stream.refusals ?? [];
    return !reasons.includes("full") && reasons.some((reason) => reason !== "absent" && reason !== "forged");
  }

  /** Whether an edge has given this page a stream. */
  get isServed() {
    return Boolean(this.#stream.connection);
  }

  /** Whether the page is on that stream because it can reach no other viewer. */
  get isConfined() {
    return this.isServed && uptime() - this.#meshConnectedAt > NO_MESH_MS;
  }

  /** The shards of an edge that is heard. A viewer would wait in vain at a dead one's. */
  get trackers() {
    return uptime() - (this.#stream.connection?.heardAt ?? -Infinity) < LINE_DOWN_MS ? this.#stream.trackers : [];
  }

  /** The URLs of the edges that it would ask first. */
  get sites() {
    return this.#stream.sites;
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

  /** @type {(edges: unknown, others?: string[]) => void} `others` have a stream too, and may be origins. */
  addEdges(edges, others) {
    this.#eventHasEdges ||= Array.isArray(edges) && edges.length > 0;
    this.#stream.add(edges);
    this.#stream.add(others);
  }

  /** What the player reads. */
  openVideo() {
    return this.#splicer.feed.open();
  }

  /** @param {Peer} peer The viewer whose video is taken from now on. */
  async follow(peer) {
    this.#peer = peer;
    const turn = ++this.#turn;
    if (this.#eventHasEdges) this.#entryHeight = this.#choice.rungs[this.#choice.wanted - 1]?.height ?? 0;
    this.#sharesLineUntil = uptime() + LOADING.mostMs;
    await new Promise((resolve) => peer.addEventListener("status", resolve, { once: true })); // Its worker has started.
    this.#sharesLineUntil = uptime() + LOADING.afterMs;
    while (this.#turn === turn && !["broken", "unsupported", "link", "ended"].includes(peer.status.state)) await this.#readMesh(peer, turn);
  }

  /** @type {(mesh: Status) => Status} Call ten times a second. Returns the status of the video, wherever it comes from. */
  steer(mesh) {
    const now = uptime();
    this.#splicer.tick();
    if (this.#eventHasEdges) this.#reviewLine(now, mesh);
    this.#noteHeard(now - (mesh.unheardMs ?? Infinity));
    const fails = this.#isCutOff(mesh) || this.#splicer.wasFrozen || mesh.isStuck || now < this.#loss.until;
    if (this.#splicer.playing) this.#firstPictureAt = Math.min(this.#firstPictureAt, now);
    if (mesh.state === "live") this.#meshLiveAt = now;
    if (mesh.state !== "live" || mesh.playsStreamed || fails) this.#meshDownAt = now;
    if (mesh.connected || this.needsDownlink) this.#meshConnectedAt = now;
    // After a fault the viewer goes on at once, but has no picture until a keyframe. An edge has the one before.
    this.#meshCarries ||= now - this.#meshDownAt > (this.isServed ? PROVEN_MS : 0) && this.#splicer.meshSuffices;
    if (this.#meshCarries) this.#prepareReturn(now);
    if (fails || now - this.#meshLiveAt > this.#patienceMs) this.#meshCarries = false;
    this.#ceiling = this.#hasHandedOver ? (mesh.ceiling ?? 0) : 0;
    if (this.#ceiling > this.#choice.wanted) this.#choice.capAt(now, this.#ceiling);
    this.#steerDelay(mesh);
    if (this.#meshCarries || mesh.state === "refused") this.#stream.close();
    else this.#stream.open(2); // The first edge's death may be what has cut the mesh off.
    this.#steerRung();
    this.#reviewClock(now);
    if (this.#isWaiting && this.#isTracked !== this.#saidTracked) this.#stream.reconnect(); // Or the audience has this page twice, or not at all.
    return { ...this.#statusWith(mesh), ...(this.rungs.length > 0 && { rungs: this.rungs, rung: this.#nameOf(this.#splicer.rung) }) };
  }

  close() {
    ++this.#turn;
    this.#stream.close();
    this.#splicer.close();
  }

  get #isWaiting() {
    return uptime() - Math.max(this.#streamedAt, this.#meshLiveAt, this.#beganAt) > WAITING_MS;
  }

  /** Whether a tracker counts the viewer. One that waits for video may have no neighbor, and hears its tracker seldom. */
  get #isTracked() {
    const status = this.#peer?.status;
    return Boolean(this.#isWaiting ? status?.connected : status?.neighbors && !this.#isCutOff(status));
  }

  /** @type {(now: number, mesh: Status) => void} A downlink has one budget: two sources never climb, and one goes if they overfill it. */
  #reviewLine(now, mesh) {
    const hasPlayed = this.#firstPictureAt < Infinity;
    if (this.#meshCarries) this.#meshCarriedAt = now;
    const awaitsMesh = !this.#isCutOff(mesh) && now - Math.max(this.#sharesLineUntil, this.#meshCarriedAt) < HANDOVER_MS;
    if (!hasPlayed || now < this.#sharesLineUntil || awaitsMesh) this.#choice.hold(now);
    if (now - this.#streamedAt > NO_VIDEO_MS) this.#meshRest.until = -Infinity;
    // After the handover, the viewer can tell its own full line from an edge's.
    const isShared = this.#peer && (!this.#hasHandedOver || mesh.lineIsFull);
    if (!isShared || now - this.#streamedAt > NO_VIDEO_MS || (this.#stream.connection?.downlink.kbps(now) ?? null) === null) this.#lineSufficedAt = now;
    if (now - this.#lineSufficedAt <= OVERLOAD.mostMs || !hasPlayed || this.#splicer.bufferMs >= OVERLOAD.bufferMs) return;
    this.#meshRest = { until: now + this.#meshRest.nextMs, nextMs: 2 * this.#meshRest.nextMs };
    [this.#peer, this.#hasHandedOver, this.#sharesLineUntil] = [null, false, now + OVERLOAD.mostMs];
    ++this.#turn;
    this.#splicer.noteMeshBreak();
  }

  /** @param {number} now A request that was slow on its way out leaves a doubt that nothing on its stream can lessen. */
  #reviewClock(now) {
    const [doubt, doubtMs] = [this.#doubt, this.#stream.connection?.clock.doubtMs];
    const isCramped = this.#splicer.isCrampedBy(doubtMs ?? 0);
    if (doubtMs !== undefined && !isCramped) doubt.patienceMs = REMEASURE_MS;
    doubt.since = isCramped ? Math.min(doubt.since, now) : Infinity;
    if (now - doubt.since < doubt.patienceMs) return;
    doubt.patienceMs *= 2;
    this.#stream.reconnect();
  }

  /** @param {number} now */
  #noteMeshResumes(now) {
    const { breaksAt, until, nextMs } = this.#loss;
    this.#loss.breaksAt = [...breaksAt.filter((at) => now - at < LOSS.withinMs), now];
    if (this.#loss.breaksAt.length < LOSS.breaks || now < until) return;
    this.#loss = { breaksAt: [], until: now + nextMs, nextMs: Math.min(2 * nextMs, LOSS.mostStreamMs) };
  }

  /** @param {boolean} keyframe Not a mere switch point of the rung without video. */
  #noteArrival(keyframe) {
    ++this.arrivals.segments;
    if (keyframe) ++this.arrivals.keyframes;
  }

  /** @param {number} heardAt When the viewer last heard any host. */
  #noteHeard(heardAt) {
    if (heardAt === -Infinity) return;
    if (heardAt - this.#meshHeardAt > LINE_DOWN_MS) this.#stream.noteLineBack();
    this.#meshHeardAt = heardAt;
  }

  /** @param {number} now */
  #prepareReturn(now) {
    this.#hasHandedOver = true;
    this.#splicer.leaveToMesh();
    this.#choice.capAt(now, this.#splicer.rung); // The viewer may have chosen its rung for the downlink.
  }

  /** @param {Status} mesh */
  #steerDelay(mesh) {
    if (!(this.#eventHasEdges ||= this.#stream.trackers.length > 0)) return;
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
    const was = next.id !== this.#cutAt && next.rung >= this.#ceiling && this.#nameOf(next.rung);
    return was ? { from: String(next.id), was, ...options } : { [next.rung ? "switch" : "from"]: String(next.id), ...options };
  }

  #steerRung() {
    const { connection } = this.#stream;
    if (!connection) return;
    // A stream in a rung that has stopped has no keyframe to begin with.
    if (!connection.rung) return void (connection.namesRung && this.#choice.wanted && connection.changeRung(this.#choice.options));
    const now = uptime();
    const kbps = connection.downlink.kbps(now);
    if (kbps !== null && now >= this.#sharesLineUntil && this.#choice.noteBandwidth(now, connection.rung, kbps, this.#splicer.msUntilCut)) this.#overfills = true;
    this.#choice.advance(now, connection.rung);
    const { wanted, options } = this.#choice;
    this.#overfills = (this.#overfills || this.#ceiling > connection.rung) && wanted > connection.rung;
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
    const isAdmitted = mesh.connected && (mesh.neighbors || this.#firstPictureAt < Infinity);
    if (this.#stream.refusesTicket && !isAdmitted) return { state: "refused", reason: this.#hasTicket ? BAD_TICKET : NO_TICKET };
    if (mesh.connected || mesh.state === "link") return mesh;
    const reasons = this.#stream.refusals ?? [];
    if (this.isServed || reasons.includes("waiting")) return { state: this.hasNoHeadStart ? "retrying" : "joining", reason: "no video yet" };
    return { ...mesh, edgesAreFull: reasons.includes("full") };
  }

  /** @type {(peer: Peer, turn: number) => Promise<void>} */
  async #readMesh(peer, turn) {
    const reader = peer.openVideo().getReader();
    let offset = Infinity; // From the viewer's clock to ours, by the quickest segment.
    for (let media, follows; (media = (await reader.read()).value) && this.#turn === turn; follows = Number(media.id)) {
      this.#noteArrival(media.keyframe && !media.audioOnly);
      if (follows === undefined && this.#hasHandedOver && !peer.status.lineIsFull) this.#noteMeshResumes(uptime());
      offset = Math.min(offset, uptime() - media.sentMs);
      this.#splicer.fromMesh({ id: Number(media.id), keyframe: media.keyframe, rung: media.rung ?? 0, audioOnly: media.audioOnly, bornAt: media.sentMs + offset - media.ageMs, media }, follows);
    }
    reader.cancel();
  }
}
