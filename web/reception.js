// How a page takes part in an event: by a server's HTTP stream, by a viewer in the mesh, and with its reports.
// The watch page (index.js) shows the video that this yields, and carry/index.js hands it to a site's own player.

import { canRun, newLinkSecret, Peer } from "./peer.js";
import { hex } from "./player/bytes.js";
import { Report } from "./report.js";
import { storage } from "./storage.js";
import { Strain } from "./strain.js";
import { Supply } from "./stream/supply.js";
import { uptime } from "./time.js";
import { viewerCode } from "./viewer_code.js";

/**
 * @typedef {{id: string, channel: number[], trackers: string[], options: URLSearchParams}} Link
 * @typedef {import("./stream/supply.js").Status & {reason?: string, server_bytes?: number, peer_bytes?: number, upload_kbps?: number, shard?: string}} MeshStatus
 * @typedef {{edges?: string[], open?: boolean, mesh_percent?: number, browser_rtp?: boolean}} News Of event.json.
 * @typedef {object} Owner
 * @property {() => void} onChange Asks for a call of steer().
 * @property {() => import("./stream/supply.js").Wish} firstWish
 * @property {() => boolean} shares Whether the fan lets the page upload.
 * @property {boolean} [waits] The video is not asked for at once, but with open().
 * @property {(media: Uint8Array) => void} [onVerified] It gets TS packets as they come by any way, in any order and perhaps twice.
 */

const RETRY_MS = { least: 1000, most: 30_000 }; // After a viewer has broken, as when its files could not be fetched.
const QUICK_RETRIES = 2; // In a row. Then the wait doubles.
const LONGEST_RACE_MS = 600; // If no edge has answered by then, none is near.

/** @type {{answered: {edge: string}[], won: Promise<unknown>} | undefined} As preconnect.js has begun it. */
const race = Object(globalThis).edgeRace;

export const ownSite = new URL(".", location.href).href;

/** @type {<T>(list: T[]) => T[]} */
export const shuffled = (list) => list.map((each) => ({ each, place: Math.random() })).sort((a, b) => a.place - b.place).map(({ each }) => each);

export class Reception {
  /** @type {Supply | null} Null while the page takes no live video. */
  supply = null;
  /** By any verified way. */
  hasConnected = false;
  report;
  #link;
  #owner;
  #seat;
  #strain = new Strain();
  /** @type {News} */
  #news = {};
  /** @type {string[]} Those that the last Supply had learned of. */
  #knownSites = [];
  /** @type {Peer | null} The viewer in the mesh. Its code is fetched behind the first picture. */
  #peer = null;
  /** @type {MeshStatus | null} */
  #meshStatus = null;
  #breakage = { count: 0, retryAt: -Infinity }; // Of viewers, since one was last connected.
  /** @type {number | undefined} From 0 to 100. It is kept, so that a share that grows only adds fans. */
  #lot;

  /**
   * @param {Link} link
   * @param {Owner} owner
   */
  constructor(link, owner) {
    this.#link = link;
    this.#owner = owner;
    // A ticket's seat belongs to a link key, so a page that goes leaves its key to the next. No goodbye has to arrive.
    // The holder's name tells servers that this page's HTTP stream and its viewer are one fan.
    const ticket = link.options.get("ticket");
    this.#seat = ticket ? storage.borrow(`seat-${link.id}`, () => ({ linkSecret: newLinkSecret(), holder: hex(crypto.getRandomValues(new Uint8Array(8))) })) : undefined;
    if (ticket) link.options.set("ticket", `${ticket.split("~")[0]}~${this.#seat?.holder}`);
    if (!owner.waits) this.open();
    // The server that has fed the page knows best where its trouble is. A relay tells the origin only how many it has.
    const relays = link.options.getAll("relay");
    const sites = [...new Set([...this.linkedSites().filter((site) => !relays.includes(site)), ...relays])];
    this.report = new Report(link, () => [relays.includes(this.supply?.site ?? "") ? undefined : this.supply?.site, ...(this.#news.edges ?? []), ...sites]);
  }

  /** Whether the organizer's setting lets this fan use the mesh. */
  get isInShare() {
    const percent = this.#news.mesh_percent ?? 100;
    if (percent >= 100) return true;
    if (this.#lot === undefined) storage.set("lot", (this.#lot = Number(storage.get("lot") ?? 100 * Math.random())));
    return this.#lot < percent;
  }

  /** As Screen.showWay() takes it. */
  get way() {
    if (!this.isInShare) return "served";
    return this.#lacksMesh || this.#breakage.count > QUICK_RETRIES ? "alone" : this.supply?.isConfined ? "tunneled" : "mesh";
  }

  // The nearest of the link's edges come first. The page's own site comes first if it is one of them, and else after them.
  // If that site is a tracker's, it is `broadcast`. Its standby is then among the other trackers, with a site like it.
  linkedSites() {
    const { options, trackers } = this.#link;
    const edges = [...shuffled(options.getAll("edge")), ...shuffled(options.getAll("relay"))];
    const first = edges.filter((edge) => edge.replace(/\/?$/, "/") === ownSite);
    const partners = trackers.includes(location.host) ? trackers.map((tracker) => `${location.protocol}//${tracker}/`) : [];
    return [...first, ...(race?.answered ?? []).map(({ edge }) => edge), ...edges, ownSite, ...partners].filter(Boolean);
  }

  open() {
    const won = race?.answered.length === 0 && Promise.race([race.won, new Promise((resolve) => setTimeout(resolve, LONGEST_RACE_MS))]);
    this.supply = new Supply(this.#link, won ? won.then(() => this.linkedSites()) : this.linkedSites(), this.#owner.onChange, this.#owner.firstWish());
    this.supply.onVerified = this.#owner.onVerified;
    this.supply.addEdges(this.#news.edges, this.#knownSites);
    return this.supply;
  }

  leave() {
    this.#knownSites = this.supply?.sites ?? this.#knownSites;
    this.supply?.close();
    this.supply = null;
    this.#leaveMesh();
  }

  /** @param {News} news */
  describe(news) {
    this.#news = news;
    this.supply?.addEdges(news.edges);
  }

  /** @param {Parameters<Strain["note"]>[1]} pictures The player's counts. */
  notePictures(pictures) {
    this.#strain.note(performance.now(), pictures, this.#meshStatus?.upload_kbps);
    this.followSharing();
  }

  /** After the fan's choice has changed. */
  followSharing() {
    this.#peer?.limitUpload(this.#uploadLimit());
  }

  /** @type {(sight: {state: string, rung: string, delayMs: number, byHls: boolean}, status: MeshStatus & {fromEdge?: boolean}) => void} `status` is steer()'s last. */
  tellReport(sight, status) {
    const inMesh = status.state === "live" ? !status.fromEdge && !status.playsStreamed : Boolean(this.#meshStatus?.connected);
    this.report.note({ ...sight, videoComes: status.state === "live", inMesh, supplied: this.supply?.counters, meshed: this.#meshStatus ?? undefined });
    this.#peer?.setReportsElsewhere(this.report.isHeard);
  }

  /** @type {(supply: Supply, hasPicture: boolean, wish: import("./stream/supply.js").Wish) => MeshStatus & Record<string, unknown>} Call ten times a second. Returns the video's status. */
  steer(supply, hasPicture, wish) {
    if (supply.shunsMesh || !this.isInShare) this.#leaveMesh();
    if (supply.shunsMesh) viewerCode.trickle(supply.hasSlack);
    const mayJoin = !this.#peer && canRun() && this.isInShare && performance.now() > this.#breakage.retryAt;
    if (mayJoin && (hasPicture || supply.hasNoHeadStart) && !supply.needsDownlink) this.#joinMesh(supply);
    supply.wish = wish;
    this.#peer?.wishFor(supply.viewersWish);
    this.#peer?.allowRtp(this.#news.browser_rtp !== false);
    this.hasConnected ||= supply.isServed || Boolean(this.#meshStatus?.connected);
    return supply.steer(this.#lacksMesh || !this.isInShare ? this.#statusWithoutMesh(supply) : (this.#meshStatus ?? { state: "joining" }));
  }

  get #lacksMesh() {
    return !canRun() || this.#meshStatus?.state === "unsupported";
  }

  /** @type {(supply: Supply) => MeshStatus} The browser is to blame only if a server is there, and has no stream for it. */
  #statusWithoutMesh(supply) {
    if (supply.isOutage && (this.hasConnected || !this.#news.open)) return { state: "retrying", reason: "no tracker or server answers" };
    if (supply.isRefused && !this.#lacksMesh) return { state: "retrying", reason: "too many fans for the servers, so waiting for a place" };
    return { state: supply.isRefused ? "unsupported" : "joining" };
  }

  #uploadLimit() {
    if (!this.#owner.shares()) return 0;
    const kbps = parseInt(this.#link.options.get("upload_kbps") ?? "");
    return kbps >= 0 ? Math.min(kbps, this.#strain.limitKbps ?? 1e6) : this.#strain.limitKbps;
  }

  /** @param {Supply} supply */
  #joinMesh(supply) {
    const waitingSince = "peer" in window ? Date.now() : performance.timeOrigin;
    const [shard] = supply.trackers;
    // The link's `events` logs each segment. Off, since only tests and benchmarks read that. There is no gain to measure,
    // and no journal entry.
    const options = { maxUploadKbps: this.#uploadLimit(), linkSecret: this.#seat?.linkSecret, waitingSince, shard, logEvents: this.#link.options.has("events") };
    const peer = (this.#peer = new Peer(this.#link, { ...options, tellsVerified: Boolean(this.#owner.onVerified) }));
    peer.addEventListener("verified", (event) => this.#owner.onVerified?.(/** @type {CustomEvent} */ (event).detail));
    Object.assign(window, { peer });
    peer.addEventListener("status", () => this.#peer === peer && this.#noteStatus(peer.status));
    peer.setReportsElsewhere(this.report.isHeard);
    supply.follow(peer);
  }

  /** @param {MeshStatus} status */
  #noteStatus(status) {
    this.#meshStatus = { ...status, toldAt: uptime() };
    if (status.state === "broken") {
      const count = this.#breakage.count + 1;
      this.#peer = null;
      this.#breakage = { count, retryAt: performance.now() + Math.min(RETRY_MS.least * 2 ** Math.max(0, count - QUICK_RETRIES), RETRY_MS.most) };
    } else if (status.connected) {
      this.#breakage.count = 0;
    }
    this.#owner.onChange();
  }

  #leaveMesh() {
    this.#peer?.leave();
    this.#peer = this.#meshStatus = null;
  }
}
