import { byId, poll, rate, seconds, show } from "./page.js";
import { LivePlayer } from "./player.js";

const video = byId("video");
const player = new LivePlayer(video, new URL("unbroken.ts", location).href);
const canPlay = window.mpegts?.getFeatureList().mseLivePlayback;

// For each state: the badge, then the headline and the detail that cover the picture.
const WORDS = {
  live: () => ["Live"],
  joining: () => ["Joining", "Joining the event", "Looking for viewers who have the stream."],
  retrying: (status) => ["Waiting", `Trying again in ${Math.ceil(status.retry_ms / 1000)} s`, status.reason],
  skipping: () => ["Skipping", "Skipping ahead", "Some video did not arrive in time. Playback picks up at live."],
  paused: () => ["Waiting", "No video right now", "It picks up by itself when the broadcast is back."],
  ended: () => ["Ended", "The event has ended", "Thank you for watching, and for helping others to."],
  offline: () => ["Offline", "mixcast is not running", "Start “mixcast watch” again, and this page picks up."],
  unplayable: () => ["No player", "This page cannot play video here", "Open the address below in VLC, mpv or ffplay."],
};

function stateOf(status) {
  if (!status) return document.body.dataset.state === "ended" ? "ended" : "offline";
  if (status.state !== "live") return status.state;
  if (!canPlay) return "unplayable";
  if (player.showing) return "live";
  return status.skipped_lately ? "skipping" : "joining";
}

function showState(status) {
  const state = stateOf(status);
  const [badge, headline = "", detail = ""] = WORDS[state](status);
  document.body.dataset.state = state;
  byId("curtain").hidden = state === "live";
  byId("unmute").hidden = !video.muted;
  show({ badge, headline, detail: detail.charAt(0).toUpperCase() + detail.slice(1) });
}

function showFigures(status) {
  const live = document.body.dataset.state === "live";
  const cap = status.max_upload_kbps;
  const sent = `${(status.sent_bytes / 1e6).toFixed(0)} MB so far`;
  show({
    behind: live ? seconds(status.delay_ms + player.bufferS * 1000) : "–",
    "behind-note": live ? `video reaches you in ${status.decode_age_ms} ms` : "",
    neighbors: status.neighbors,
    "neighbors-note": live ? `${status.suppliers.length} supplying you, up to ${status.hops} hops` : "",
    upload: cap === 0 ? "Off" : rate(status.upload_kbps),
    "upload-note": cap === 0 ? "you pass no video on" : cap ? `${sent}, at most ${rate(cap)}` : sent,
    stream: live ? rate(status.stream_kbps) : "–",
    "stream-note": live ? `${video.videoWidth} × ${video.videoHeight}, verified` : "",
  });
}

if (canPlay) mpegts.LoggingControl.enableAll = false;
show({ address: new URL("live.ts", location).href });
byId("unmute").addEventListener("click", () => (video.muted = false));

let shownAt = 0;
poll("status.json", 100, (status) => {
  if (canPlay && status?.state === "live") player.steer();
  showState(status);
  if (!status || performance.now() - shownAt < 500) return; // Figures that flicker cannot be read.
  shownAt = performance.now();
  showFigures(status);
});
