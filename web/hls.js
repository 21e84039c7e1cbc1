// The last resort, for a browser that cannot run the viewer or reach any WebSocket: a relay's plain HLS, in the
// browser's own player. It is seconds behind, and nothing here checks the organizer's signature.

import { byId, show } from "./page.js";

const RETRY_MS = 3000;

export const canPlayHls = () => document.createElement("video").canPlayType("application/vnd.apple.mpegurl") !== "";

// The playlist's address, or the reason why there is none.
export async function findHls(relay, ticket) {
  const query = ticket ? `?ticket=${encodeURIComponent(ticket)}` : "";
  try {
    const answer = await fetch(`${relay.replace(/\/?$/, "/")}live.m3u8${query}`);
    return answer.ok ? { url: answer.url } : { reason: await answer.text() };
  } catch {
    return { reason: "the organizer’s server does not answer" };
  }
}

// It keeps trying, each relay in turn.
export function playHls(relays, ticket) {
  const video = Object.assign(document.createElement("video"), { id: "hls", controls: true, autoplay: true, muted: true, playsInline: true });
  byId("screen").replaceChildren(video, byId("curtain"));
  byId("plain").hidden = false;
  byId("tunneled").hidden = true;
  byId("sharing").disabled = true;

  const tell = (state, badge, headline = "", detail = "") => {
    document.body.dataset.state = state;
    byId("curtain").hidden = state === "live";
    show({ badge, headline, detail: detail.charAt(0).toUpperCase() + detail.slice(1) });
  };
  let turn = Math.floor(Math.random() * relays.length);
  const attempt = async () => {
    const { url, reason } = await findHls(relays[turn++ % relays.length], ticket);
    if (url) return void (video.src = url);
    tell("retrying", "Waiting", "No video right now", reason);
    setTimeout(attempt, RETRY_MS);
  };
  video.onloadeddata = () => tell("live", "Delayed");
  video.onended = () => tell("ended", "Ended", "The event has ended");
  video.onerror = () => setTimeout(attempt, RETRY_MS);
  attempt();
}
