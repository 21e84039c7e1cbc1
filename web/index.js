// The watch page: it joins the event that its own address names, after the "#".

import { serveEmbedder } from "./embedding.js";
import { followEvent } from "./event.js";
import { HlsSearch } from "./hls_search.js";
import { byId } from "./page.js";
import { canRun, parseLink } from "./peer.js";
import { HlsPlayer } from "./player/hls_player.js";
import { maxHeightFor } from "./player/wish.js";
import { ownSite, Reception, shuffled } from "./reception.js";
import { loadRewind } from "./rewind/on_demand.js";
import { Screen } from "./screen.js";
import { Sharing } from "./sharing.js";
import { Watchdog } from "./watchdog.js";

const FRESH_ANSWER_MS = 4000; // An answer of the site's that comes sooner after the end may be from before it.
const LAST_VIDEO_MS = 6000; // A viewer that joins sooner after the end would play its last seconds again.
const CACHED_MS = 60_000; // For which a reload may give the same page again.
const REST_AFTER_MS = 10_000; // Of a pause, or of showing the past.
const CUT_OFF = ["interrupted", "unreachable", "waiting"]; // States in which another site may have the video.
const EXCUSED = ["paused", "listening", "refused", "busy", "blocked"]; // States in which no picture is due.

const link = parseLink(location.hash);
// Before all else, so that its request has the connection that the page came by.
const reception = link && new Reception(link, { onChange: steer, firstWish: () => ({ maxHeight: maxHeightFor(byId("screen")) }), shares: () => sharing.isOn });
const ticket = link?.options.get("ticket");
const screen = new Screen(() => reception.supply.openVideo());
const watchdog = new Watchdog();
const sharing = new Sharing(byId("sharing"), () => reception?.followSharing());
const hlsSearch = new HlsSearch(link?.id, ticket);
const embedder = window.parent !== window ? serveEmbedder(screen, sharing, reception) : {};
let needsHls = false; // This browser can play nothing else.
let serversAreFull = false;
let hls = null; // Its player, while that is on the screen. The verified ways go on beside it.
let endedAt = null; // When the end was last heard of.
let playedOutAt = -Infinity; // When a viewer last told of it.
let videoAt = -Infinity; // When video last came.
let unpausedAt = 0;
let isResting = false; // It takes no live video.
let siteIsBehind = false; // Video has begun since it said "ended".

// Its code is fetched behind the first picture, if one is on its way.
function considerRewind() {
  if (!screen.event.rewind || hls || needsHls || !(screen.player.showing || ["ended", "interrupted", "paused", "listening"].includes(screen.state))) return;
  loadRewind(({ Rewind }) => {
    screen.rewind = new Rewind(screen, byId("screen"), link, reception.linkedSites());
    screen.refresh();
  });
}

// A page that is paused has no use for live video, nor has one that shows the past and passes nothing on,
// or whose fan is to watch the site's own HLS.
function considerRest() {
  if (screen.state !== "paused") unpausedAt = performance.now();
  const isPaused = performance.now() - unpausedAt > REST_AFTER_MS || (embedder.hasOwnVideo && !reception.isInShare);
  const isAway = screen.rewind?.awayMs > REST_AFTER_MS;
  if (reception.supply && (isPaused || (isAway && (!sharing.isOn || reception.supply.isConfined)))) {
    isResting = true;
    reception.leave();
  } else if (isResting && !isPaused && !isAway) {
    isResting = false;
    if (endedAt === null) reception.open();
  }
  if (isResting && !hls) screen.rest();
}

// Only the player's gate is kept, so that no moment is shown twice. The past keeps its place, and gets a new player.
function considerFreshStart() {
  const { player, rewind, state } = screen;
  const absence = player.picturesStopped ? "stopped" : player.audioOnly ? "awaited" : "missing";
  const picture = player.showing ? "shown" : hls || document.hidden || EXCUSED.includes(state) ? "excused" : state === "buffering" ? absence : "missing";
  const arrivals = rewind?.arrivals ?? reception.supply?.arrivals;
  if (!arrivals || !watchdog.isDue(performance.now(), picture, arrivals)) return;
  player.use();
  if (player.playsPast) return;
  reception.leave();
  reception.open();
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
  if (screen.state === "refused" || screen.event.carried) return [];
  if (!reception.hasConnected) return serversAreFull ? fallbacks() : hlsSites();
  return CUT_OFF.includes(screen.state) && !screen.event.interrupted ? fallbacks() : [];
}

function considerHls() {
  needsHls ||= !screen.player.exists;
  if (needsHls) reception.leave();
  const mayStart = !hls && endedAt === null && !screen.player.playsPast;
  if (!HlsPlayer.available()) return void (needsHls && mayStart && screen.update({ state: "unplayable" }));
  const found = hlsSearch.review(performance.now(), mayStart ? sitesToSearch() : [], reception.hasConnected);
  if (mayStart && (found || needsHls || (!canRun() && reception.supply?.isRefused && fallbacks().length > 0))) startHls(found);
}

function sayEnded() {
  stopHls();
  endedAt = performance.now();
  screen.update({ state: "ended" });
}

function end() {
  reception.leave();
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
  screen.showWay(reception.way);
  screen.update(status);
}

function followHls() {
  if (hls.status.state === "ended") return end();
  if (hls.status.state === "live") videoAt = performance.now();
  screen.update({ ...hls.status, isPlain: true });
}

function tellReport() {
  const delayMs = screen.live.delay_ms + 1000 * screen.player.bufferS;
  const isElsewhere = embedder.hasOwnVideo && !reception.isInShare;
  reception.tellReport({ state: isElsewhere ? "ended" : screen.state, rung: screen.rung, delayMs, byHls: Boolean(hls) }, screen.live);
}

// Ten times a second, and whenever there is news.
function steer() {
  tellReport();
  if (hls) followHls();
  considerRewind();
  considerRest();
  considerHls();
  considerFreshStart();
  reception.notePictures(screen.player.pictures);
  if (reception.supply) handleStatus(reception.steer(reception.supply, screen.player.showing, screen.player.wish));
}

// Only a site's own player can play what is carried.
function handleCarried(event) {
  reception.leave();
  stopHls();
  screen.describe(event);
  screen.update({ state: event.ended ? "ended" : "elsewhere" });
}

// After the end the page joins again, for the next event. It says "ended" until that plays, or its site is open.
// The site's "ended" speaks for one server, which may be done before its partner, or miss the next event. So it stops no viewer.
const wasReloaded = () => performance.getEntriesByType("navigation").some((entry) => "type" in entry && entry.type === "reload");

function handleEvent(event) {
  if (event.carried) return handleCarried(event);
  const now = performance.now();
  watchdog.noteOffer(now, Boolean(event.on_air) && !screen.player.playsPast);
  if (event.open) {
    siteIsBehind = false;
    if (now - endedAt > FRESH_ANSWER_MS) endedAt = null;
  }
  if (event.ended && !siteIsBehind && now - videoAt > LAST_VIDEO_MS) sayEnded();
  reception.describe(event);
  screen.describe(event);
  if (screen.state === "version" && (now > CACHED_MS || !wasReloaded())) location.reload();
  const mayGoOn = !event.ended || link.trackers.length > 1;
  if (!reception.supply && !isResting && !needsHls && mayGoOn && now - playedOutAt > LAST_VIDEO_MS) {
    reception.open();
    if (!screen.player.playsPast) screen.player.reopen();
  }
}

addEventListener("hashchange", () => location.reload());
addEventListener("pagehide", () => reception?.leave());
addEventListener("pagehide", () => reception?.report.leave());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

screen.update({ state: link ? "joining" : "link" });
if (link) {
  steer();
  screen.player.steer(); // It opens its decoder while the first keyframe is on its way.
  followEvent(link.id, handleEvent);
  setInterval(steer, 100);
}
