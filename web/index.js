// The watch page: it joins the event that its own address names, after the "#".

import { canPlayHls, findHls, playHls } from "./hls.js";
import { byId, show } from "./page.js";
import { canRun, parseLink, Peer } from "./peer.js";
import { Route } from "./route.js";
import { Screen } from "./screen.js";

const link = parseLink(location.hash);
const relays = link?.options.getAll("relay") ?? [];
const ticket = link?.options.get("ticket");
const hasHls = relays.length > 0 && canPlayHls();
const route = new Route(relays);
const sharing = byId("sharing");

const screen = new Screen(() => window.peer.openVideo(), {
  link: () => ["No event", "This link names no event", "It may have been cut short when it was copied. Ask for it again."],
  unsupported: () => ["Cannot join", "This browser cannot join", "Try a current Chrome, Edge or Firefox, with WebRTC allowed."],
  unplayable: () => ["No player", "This browser cannot play the video", "It needs H.264 and AAC. Try Chrome, Edge or Firefox."],
  broken: () => ["Stopped", "Something went wrong", "Reload the page to join again."],
});

// A phone pays for upload with its battery and its data plan, and is cut off in the background.
function sharesByDefault() {
  const { saveData, type } = navigator.connection ?? {};
  const isPhone = navigator.userAgentData?.mobile || /Android|iPhone|iPad|Mobile/.test(navigator.userAgent);
  return !isPhone && !saveData && type !== "cellular";
}

// A page in a frame of another site may have no storage.
function withStorage(use) {
  try {
    return use(localStorage);
  } catch {
    return null;
  }
}

function fallBackOnHls() {
  if (window.peer === null) return;
  window.peer?.leave();
  window.peer = null;
  playHls(relays, ticket);
}

function join() {
  window.peer?.leave();
  const { relay } = route;
  const cap = link.options.has("upload_kbps") ? Number(link.options.get("upload_kbps")) : undefined;
  const maxUploadKbps = sharing.checked && !relay ? cap : 0;
  const waitingSince = window.peer ? Date.now() : performance.timeOrigin;
  const peer = new Peer(link, { maxUploadKbps, relay, waitingSince, logEvents: link.options.has("events") });
  peer.addEventListener("status", () => {
    if (peer !== window.peer) return;
    if (peer.status.state === "broken" && hasHls) return fallBackOnHls();
    if (!route.advance(peer.status, performance.now())) return screen.update(peer.status);
    // A proxy may pass a relay's plain answers, but not its WebSocket.
    if (relay && hasHls && !peer.status.connected) findHls(relay, ticket).then(({ url }) => url && fallBackOnHls());
    join();
  });
  window.peer = peer;
  sharing.disabled = Boolean(relay);
  byId("tunneled").hidden = !relay;
}

sharing.checked = (withStorage((storage) => storage.getItem("sharing")) ?? String(sharesByDefault())) === "true";
sharing.addEventListener("change", () => {
  withStorage((storage) => storage.setItem("sharing", sharing.checked));
  if (window.peer) join();
});
addEventListener("hashchange", () => location.reload());

const title = link?.options.get("title");
if (title) show({ title: (document.title = title) });
document.body.classList.toggle("embedded", window.top !== window);

screen.update({ state: !link ? "link" : canRun() || hasHls ? "joining" : "unsupported" });
if (link && canRun()) join();
else if (hasHls) fallBackOnHls();
