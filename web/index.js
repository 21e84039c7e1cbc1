// The watch page: it joins the event that its own address names, after the "#".

import { serveEmbedder } from "./embedding.js";
import { followEvent } from "./event.js";
import { byId, storage } from "./page.js";
import { canRun, newLinkSecret, parseLink, Peer } from "./peer.js";
import { HlsPlayer } from "./player/hls_player.js";
import { Route } from "./route.js";
import { Screen } from "./screen.js";

const link = parseLink(location.hash);
const relays = link?.options.getAll("relay") ?? [];
const ticket = link?.options.get("ticket");
const hasHls = relays.length > 0 && HlsPlayer.available();
const sharing = byId("sharing");
const screen = new Screen(() => route.peer.openVideo());
const linkSecret = ticket ? keptLinkSecret() : undefined;
let route = null;

// A phone pays for upload with its battery and its data plan, and is cut off in the background.
function sharesByDefault() {
  const { saveData, type } = navigator.connection ?? {};
  const isPhone = navigator.userAgentData?.mobile || /Android|iPhone|iPad|Mobile/.test(navigator.userAgent);
  return !isPhone && !saveData && type !== "cellular";
}

function uploadLimit(relay) {
  if (relay || !sharing.checked) return 0;
  const kbps = parseInt(link.options.get("upload_kbps"));
  return kbps >= 0 ? Math.min(kbps, 1e6) : undefined;
}

// A ticket's seat belongs to a link key, so a page that goes leaves its key to the next. No goodbye has to arrive.
// The key is not in storage while a page uses it, so a second tab is a second viewer.
function keptLinkSecret() {
  const name = `key-${link.id}`;
  const secret = storage.get(name) ?? newLinkSecret();
  storage.set(name, null);
  addEventListener("pagehide", () => storage.set(name, secret));
  return secret;
}

function openPeer(relay) {
  const waitingSince = window.peer ? Date.now() : performance.timeOrigin;
  return new Peer(link, { maxUploadKbps: uploadLimit(relay), relay, linkSecret, waitingSince, logEvents: link.options.has("events") });
}

function leave() {
  route?.leave();
  route = null;
}

function fallBackOnHls() {
  leave();
  screen.showWay("plain");
  const player = new HlsPlayer(relays, ticket);
  screen.player.use(player);
  setInterval(() => screen.update(player.status), 100);
}

function join() {
  route = new Route(relays, {
    openPeer,
    onMove({ peer, relay }) {
      window.peer = peer;
      screen.showWay(relay ? "tunneled" : "mesh");
    },
    onStatus: (status) => (status.state === "broken" && hasHls ? fallBackOnHls() : screen.update(status)),
    // A proxy may pass a relay's plain answers, but not its WebSocket.
    async onNoAnswer(relay) {
      if (hasHls && (await HlsPlayer.find(relay, ticket)).url && route) fallBackOnHls();
    },
  });
}

function handleEvent(event) {
  screen.describe(event);
  route?.setSiteTunnel(event.tunnel === "open" ? new URL(".", location).href : null);
  if (!event.ended) return;
  leave();
  screen.update({ state: "ended" });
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

screen.update({ state: !link ? "link" : canRun() || hasHls ? "joining" : "unsupported" });
if (link && canRun()) join();
else if (hasHls) fallBackOnHls();
if (link) followEvent(link.id, handleEvent);
