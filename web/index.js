// The watch page: it joins the event that its own address names, after the "#".

import { serveEmbedder } from "./embedding.js";
import { followEvent } from "./event.js";
import { byId } from "./page.js";
import { canRun, newLinkSecret, parseLink, Peer } from "./peer.js";
import { HlsPlayer } from "./player/hls_player.js";
import { Route } from "./route.js";
import { Screen } from "./screen.js";
import { storage } from "./storage.js";
import { Supply } from "./stream/supply.js";

const FRESH_ANSWER_MS = 4000; // An answer of the site's that comes sooner after the end may be from before it.
const LAST_VIDEO_MS = 6000; // A viewer that joins sooner after the end would play its last seconds again.

const link = parseLink(location.hash);
const relays = link?.options.getAll("relay") ?? [];
const ticket = link?.options.get("ticket");
const sharing = byId("sharing");
const ownSite = new URL(".", location).href;
let supply = link && openSupply(); // Before all else, so that its request has the connection that the page came by.
const screen = new Screen(() => supply.openVideo());
// A ticket's seat belongs to a link key, so a page that goes leaves its key to the next. No goodbye has to arrive.
const linkSecret = ticket ? storage.borrow(`key-${link.id}`, newLinkSecret) : undefined;
let route = null; // To the mesh. Its code is fetched behind the first picture.
let meshStatus = null;
let hls = null; // Its player, while that is on the screen. The route goes on beside it.
let endedAt = null; // When the end was last heard of.
let playedOutAt = -Infinity; // When a viewer last told of it.
let videoAt = -Infinity; // When video last came.
let siteIsBehind = false; // Video has begun since it said "ended".

// The audience spreads over the link's edges. The page's own site comes first if it is one of them, and else last.
function openSupply() {
  const shuffled = (list) => list.map((each) => [Math.random(), each]).sort(([a], [b]) => a - b).map(([, each]) => each);
  const edges = [...shuffled(link.options.getAll("edge")), ...shuffled(relays)];
  const first = edges.filter((edge) => edge.replace(/\/?$/, "/") === ownSite);
  return new Supply(link, [...first, byId("first-edge")?.href, ...edges, ownSite], steer);
}

// A phone pays for upload with its battery and its data plan, and is cut off in the background.
// A page that can remember nothing does not know whether the fan has said no.
function sharesByDefault() {
  const { saveData, type } = navigator.connection ?? {};
  const isPhone = navigator.userAgentData?.mobile || /Android|iPhone|iPad|Mobile/.test(navigator.userAgent);
  return storage.lasts && !isPhone && !saveData && type !== "cellular";
}

function uploadLimit(relay) {
  if (relay || !sharing.checked) return 0;
  const kbps = parseInt(link.options.get("upload_kbps"));
  return kbps >= 0 ? Math.min(kbps, 1e6) : undefined;
}

function openPeer(relay) {
  const waitingSince = window.peer ? Date.now() : performance.timeOrigin;
  // The link's `events` logs each segment. Off, since only tests and benchmarks read that. There is no gain to measure,
  // and no journal entry.
  return new Peer(link, { maxUploadKbps: uploadLimit(relay), relay, linkSecret, waitingSince, preferredTrackers: supply.trackers, logEvents: link.options.has("events") });
}

function leave() {
  supply?.close();
  route?.leave();
  supply = route = meshStatus = null;
}

// Nothing verifies HLS. So it comes only from the sites that the event names, never from the link's.
const hlsSites = () => (HlsPlayer.available() && screen.event.fallbacks) || [];

function startHls() {
  hls = new HlsPlayer(hlsSites(), ticket);
  screen.player.use(hls);
  screen.showWay("plain");
}

function stopHls() {
  if (!hls) return;
  hls = null;
  screen.player.use();
}

// A proxy may pass a relay's plain answers, but not its WebSocket. If any way has ever connected, the line is just down.
async function considerHls() {
  const isLastResort = () => !hls && endedAt === null && !route?.hasConnected && !supply?.isServed;
  if (!isLastResort()) return;
  const answers = await Promise.all(hlsSites().map((site) => HlsPlayer.find(site, ticket)));
  if (isLastResort() && answers.some(({ url }) => url)) startHls();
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
  if (hls || endedAt !== null) return;
  screen.showWay(route?.relay || supply.isConfined || !canRun() ? "tunneled" : "mesh");
  screen.update(status);
}

function followHls() {
  if (hls.status.state === "ended") return end();
  if (hls.status.state === "live") videoAt = performance.now();
  screen.update(hls.status);
}

function handleMove({ peer }) {
  window.peer = peer;
  meshStatus = peer.status;
  supply.follow(peer);
}

function joinMesh() {
  const onStatus = (status) => {
    meshStatus = status;
    steer();
  };
  route = new Route(relays, { openPeer, needsNoTunnel: () => supply.needsNoTunnel, onMove: handleMove, onStatus, onNoAnswer: considerHls });
  offerSiteTunnel();
}

const offerSiteTunnel = () => route?.setSiteTunnel(screen.event.tunnel === "open" ? ownSite : null);

// Ten times a second, and whenever there is news.
function steer() {
  if (hls) followHls();
  if (!supply) return;
  if (!route && canRun() && (screen.player.showing || supply.hasNoHeadStart)) joinMesh();
  if (!canRun() && supply.isRefused && !hls && endedAt === null && hlsSites().length > 0) startHls();
  handleStatus(supply.steer(meshStatus ?? { state: !canRun() && supply.isRefused ? "unsupported" : "joining" }));
}

// After the end the page joins again, for the next event. It says "ended" until that plays, or its site is open.
// The site's "ended" speaks for one server, which may be done before its partner, or miss the next event. So it stops no viewer.
function handleEvent(event) {
  const now = performance.now();
  screen.describe(event);
  if (["open", "full"].includes(event.tunnel)) {
    siteIsBehind = false;
    if (now - endedAt > FRESH_ANSWER_MS) endedAt = null;
  }
  if (event.ended && !siteIsBehind && now - videoAt > LAST_VIDEO_MS) sayEnded();
  const mayGoOn = !event.ended || link.trackers.length > 1;
  if (!supply && mayGoOn && now - playedOutAt > LAST_VIDEO_MS) {
    supply = openSupply();
    screen.player.reopen();
  }
  supply?.addEdges(event.edges);
  offerSiteTunnel();
}

sharing.checked = storage.get("sharing") ?? sharesByDefault();
sharing.addEventListener("change", () => {
  storage.set("sharing", sharing.checked);
  route?.limitMeshUpload(uploadLimit());
});
addEventListener("hashchange", () => location.reload());
addEventListener("pagehide", leave);
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
if (window.parent !== window) serveEmbedder(screen);

screen.update({ state: link ? "joining" : "link" });
if (link) {
  steer();
  screen.player.steer(); // It opens its decoder while the first keyframe is on its way.
  followEvent(link.id, handleEvent);
  setInterval(steer, 100);
}
