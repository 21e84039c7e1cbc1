// The watch page: it joins the event that its own address names, after the "#".

import { serveEmbedder } from "./embedding.js";
import { followEvent } from "./event.js";
import { HlsSearch } from "./hls_search.js";
import { byId } from "./page.js";
import { canRun, newLinkSecret, parseLink, Peer } from "./peer.js";
import { hex } from "./player/bytes.js";
import { HlsPlayer } from "./player/hls_player.js";
import { maxHeightFor } from "./player/wish.js";
import { loadRewind } from "./rewind/on_demand.js";
import { Report } from "./report.js";
import { Screen } from "./screen.js";
import { Sharing } from "./sharing.js";
import { storage } from "./storage.js";
import { Supply } from "./stream/supply.js";
import { viewerCode } from "./viewer_code.js";
import { Watchdog } from "./watchdog.js";

const FRESH_ANSWER_MS = 4000; // An answer of the site's that comes sooner after the end may be from before it.
const LAST_VIDEO_MS = 6000; // A viewer that joins sooner after the end would play its last seconds again.
const RETRY_MS = { least: 1000, most: 30_000 }; // After a viewer has broken, as when its files could not be fetched.
const QUICK_RETRIES = 2; // In a row. Then the wait doubles.
const REST_AFTER_MS = 10_000; // Of a pause, or of showing the past.
const CUT_OFF = ["interrupted", "unreachable", "waiting"]; // States in which another site may have the video.
const EXCUSED = ["paused", "listening", "refused", "busy", "blocked"]; // States in which no picture is due.

const link = parseLink(location.hash);
const relays = link?.options.getAll("relay") ?? [];
// A ticket's seat belongs to a link key, so a page that goes leaves its key to the next. No goodbye has to arrive.
// The holder's name tells servers that this page's HTTP stream and its viewer are one fan.
const seat = link?.options.get("ticket") && storage.borrow(`seat-${link.id}`, () => ({ linkSecret: newLinkSecret(), holder: hex(newLinkSecret().slice(0, 8)) }));
if (seat) link.options.set("ticket", `${link.options.get("ticket").split("~")[0]}~${seat.holder}`);
const ticket = link?.options.get("ticket");
const ownSite = new URL(".", location).href;
const shuffled = (list) => list.map((each) => [Math.random(), each]).sort(([a], [b]) => a - b).map(([, each]) => each);
let knownSites = []; // Those that the last Supply had learned of.
let supply = link && openSupply([]); // Before all else, so that its request has the connection that the page came by.
const screen = new Screen(() => supply.openVideo());
const watchdog = new Watchdog();
const sharing = new Sharing(byId("sharing"), () => peer?.limitUpload(uploadLimit()));
const hlsSearch = new HlsSearch(link?.id, ticket);
// The server that has fed the page knows best where its trouble is. A relay tells the origin only how many it has.
const report = new Report(link, () => [relays.includes(supply?.site) ? undefined : supply?.site, ...(screen.event.edges ?? []), ...reportSites]);
const reportSites = link ? [...new Set([...linkedSites().filter((site) => !relays.includes(site)), ...relays])] : [];
let peer = null; // The viewer in the mesh. Its code is fetched behind the first picture.
let breakage = { count: 0, retryAt: -Infinity }; // Of viewers, since one was last connected.
let hasConnected = false; // By any verified way.
let needsHls = false; // This browser can play nothing else.
let serversAreFull = false;
let meshStatus = null;
let hls = null; // Its player, while that is on the screen. The verified ways go on beside it.
let endedAt = null; // When the end was last heard of.
let playedOutAt = -Infinity; // When a viewer last told of it.
let videoAt = -Infinity; // When video last came.
let unpausedAt = 0;
let isResting = false; // It takes no live video.
let siteIsBehind = false; // Video has begun since it said "ended".

// The audience spreads over the link's edges. The page's own site comes first if it is one of them, and else after them.
// If that site is a tracker's, it is `broadcast`. Its standby is then among the other trackers, with a site like it.
function linkedSites() {
  const edges = [...shuffled(link.options.getAll("edge")), ...shuffled(relays)];
  const first = edges.filter((edge) => edge.replace(/\/?$/, "/") === ownSite);
  const partners = link.trackers.includes(location.host) ? link.trackers.map((tracker) => `${location.protocol}//${tracker}/`) : [];
  return [...first, byId("first-edge")?.href, ...edges, ownSite, ...partners];
}

function openSupply(edges = screen.event.edges) {
  const fresh = new Supply(link, linkedSites(), steer, { maxHeight: maxHeightFor(byId("screen")) });
  fresh.addEdges(edges, knownSites);
  return fresh;
}

// Its code is fetched behind the first picture, if one is on its way.
function considerRewind() {
  if (!screen.event.rewind || hls || needsHls || !(screen.player.showing || ["ended", "interrupted", "paused", "listening"].includes(screen.state))) return;
  loadRewind(({ Rewind }) => {
    screen.rewind = new Rewind(screen, byId("screen"), link, linkedSites());
    screen.refresh();
  });
}

// A page that is paused has no use for live video, nor has one that shows the past and passes nothing on.
function considerRest() {
  if (screen.state !== "paused") unpausedAt = performance.now();
  const [isPaused, isAway] = [performance.now() - unpausedAt > REST_AFTER_MS, screen.rewind?.awayMs > REST_AFTER_MS];
  if (supply && (isPaused || (isAway && (!sharing.isOn || supply.isConfined)))) {
    isResting = true;
    leave();
  } else if (isResting && !isPaused && !isAway) {
    isResting = false;
    if (endedAt === null) supply = openSupply();
  }
  if (isResting && !hls) screen.rest();
}

function uploadLimit() {
  if (!sharing.isOn) return 0;
  const kbps = parseInt(link.options.get("upload_kbps"));
  return kbps >= 0 ? Math.min(kbps, 1e6) : undefined;
}

function joinMesh() {
  const waitingSince = window.peer ? Date.now() : performance.timeOrigin;
  const [shard] = supply.trackers;
  // The link's `events` logs each segment. Off, since only tests and benchmarks read that. There is no gain to measure,
  // and no journal entry.
  const own = new Peer(link, { maxUploadKbps: uploadLimit(), linkSecret: seat?.linkSecret, waitingSince, shard, logEvents: link.options.has("events") });
  window.peer = peer = own;
  own.addEventListener("status", () => {
    if (peer !== own) return;
    meshStatus = own.status;
    if (meshStatus.state === "broken") noteBreakage();
    else if (meshStatus.connected) breakage.count = 0;
    steer();
  });
  own.setReportsElsewhere(report.isHeard);
  supply.follow(own);
}

function noteBreakage() {
  const count = breakage.count + 1;
  peer = null;
  breakage = { count, retryAt: performance.now() + Math.min(RETRY_MS.least * 2 ** Math.max(0, count - QUICK_RETRIES), RETRY_MS.most) };
}

const lacksMesh = () => !canRun() || meshStatus?.state === "unsupported";

function leave() {
  knownSites = supply?.sites ?? knownSites;
  supply?.close();
  peer?.leave();
  supply = peer = meshStatus = null;
}

// Only the player's gate is kept, so that no moment is shown twice. The past keeps its place, and gets a new player.
function considerFreshStart() {
  const { player, rewind, state } = screen;
  const absence = player.picturesStopped ? "stopped" : player.audioOnly ? "awaited" : "missing";
  const picture = player.showing ? "shown" : hls || document.hidden || EXCUSED.includes(state) ? "excused" : state === "buffering" ? absence : "missing";
  const arrivals = rewind?.arrivals ?? supply?.arrivals;
  if (!arrivals || !watchdog.isDue(performance.now(), picture, arrivals)) return;
  player.use();
  if (player.playsPast) return;
  leave();
  supply = openSupply();
}

// Nothing verifies HLS. So it comes only from the sites that the event names, or else the page's own, never from the link's.
const fallbacks = () => screen.event.fallbacks ?? [];
const hlsSites = () => (fallbacks().length > 0 ? fallbacks() : [ownSite]);

function startHls(found) {
  const order = shuffled(fallbacks());
  hls = new HlsPlayer(() => [...new Set([...(found ? [found] : []), ...order, ...hlsSites()])], link.id, ticket);
  screen.player.use(hls);
  screen.showWay("plain");
}

function stopHls() {
  if (!hls) return;
  hls = null;
  screen.player.use();
}

// A proxy may pass plain answers, but not an endless one. And a fallback may outlive all servers.
// No server counts its HLS players, so a page that is told to wait does not go round that at its own site.
function sitesToSearch() {
  if (screen.state === "refused") return [];
  if (!hasConnected) return serversAreFull ? fallbacks() : hlsSites();
  return CUT_OFF.includes(screen.state) && !screen.event.interrupted ? fallbacks() : [];
}

function considerHls() {
  needsHls ||= !screen.player.exists;
  if (needsHls) leave();
  const mayStart = !hls && endedAt === null && !screen.player.playsPast;
  if (!HlsPlayer.available()) return void (needsHls && mayStart && screen.update({ state: "unplayable" }));
  const found = hlsSearch.review(performance.now(), mayStart ? sitesToSearch() : [], hasConnected);
  if (mayStart && (found || needsHls || (!canRun() && supply?.isRefused && fallbacks().length > 0))) startHls(found);
}

function sayEnded() {
  stopHls();
  endedAt = performance.now();
  screen.update({ state: "ended" });
}

function end() {
  leave();
  sayEnded();
}

function handleStatus(status) {
  if (status.state === "ended") {
    playedOutAt = performance.now();
    return end();
  }
  if (status.state === "live") {
    if (endedAt !== null) siteIsBehind = Boolean(screen.event.ended);
    [videoAt, endedAt] = [performance.now(), null];
    stopHls();
  }
  serversAreFull = Boolean(status.edgesAreFull);
  if (hls || endedAt !== null) return;
  screen.showWay(lacksMesh() || breakage.count > QUICK_RETRIES ? "alone" : supply.isConfined ? "tunneled" : "mesh");
  screen.update(status);
}

function followHls() {
  if (hls.status.state === "ended") return end();
  if (hls.status.state === "live") videoAt = performance.now();
  screen.update({ ...hls.status, isPlain: true });
}

// The browser is to blame only if a server is there, and has no stream for it.
function statusWithoutMesh() {
  if (supply.isOutage && (hasConnected || !screen.event.open)) return { state: "retrying", reason: "no tracker or server answers" };
  return { state: supply.isRefused ? "unsupported" : "joining" };
}

function tellReport() {
  const status = screen.live;
  const inMesh = status.state === "live" ? !status.fromEdge && !status.playsStreamed : Boolean(meshStatus?.connected);
  const delayMs = status.delay_ms + 1000 * screen.player.bufferS;
  report.note({ state: screen.state, rung: screen.rung, delayMs, videoComes: status.state === "live", inMesh, byHls: Boolean(hls), supplied: supply?.counters, meshed: meshStatus ?? undefined });
  peer?.setReportsElsewhere(report.isHeard);
}

// Ten times a second, and whenever there is news.
function steer() {
  tellReport();
  if (hls) followHls();
  considerRewind();
  considerRest();
  considerHls();
  considerFreshStart();
  if (!supply) return;
  if (peer && supply.shunsMesh) {
    peer.leave();
    peer = meshStatus = null;
  }
  if (supply.shunsMesh) viewerCode.trickle(supply.hasSlack);
  if (!peer && canRun() && performance.now() > breakage.retryAt && (screen.player.showing || supply.hasNoHeadStart) && !supply.needsDownlink) joinMesh();
  supply.wish = screen.player.wish;
  peer?.wishFor(supply.viewersWish);
  hasConnected ||= supply.isServed || Boolean(meshStatus?.connected);
  handleStatus(supply.steer(lacksMesh() ? statusWithoutMesh() : (meshStatus ?? { state: "joining" })));
}

// After the end the page joins again, for the next event. It says "ended" until that plays, or its site is open.
// The site's "ended" speaks for one server, which may be done before its partner, or miss the next event. So it stops no viewer.
function handleEvent(event) {
  const now = performance.now();
  watchdog.noteOffer(now, Boolean(event.on_air) && !screen.player.playsPast);
  if (event.open) {
    siteIsBehind = false;
    if (now - endedAt > FRESH_ANSWER_MS) endedAt = null;
  }
  if (event.ended && !siteIsBehind && now - videoAt > LAST_VIDEO_MS) sayEnded();
  screen.describe(event);
  const mayGoOn = !event.ended || link.trackers.length > 1;
  if (!supply && !isResting && !needsHls && mayGoOn && now - playedOutAt > LAST_VIDEO_MS) {
    supply = openSupply();
    if (!screen.player.playsPast) screen.player.reopen();
  }
  supply?.addEdges(event.edges);
}

addEventListener("hashchange", () => location.reload());
addEventListener("pagehide", leave);
addEventListener("pagehide", () => report.leave());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
if (window.parent !== window) serveEmbedder(screen, sharing, report.meter);

screen.update({ state: link ? "joining" : "link" });
if (link) {
  steer();
  screen.player.steer(); // It opens its decoder while the first keyframe is on its way.
  followEvent(link.id, handleEvent);
  setInterval(steer, 100);
}
