// The picture and the figures under it, for any viewer that has a status and a stream.

import { byId, rate, seconds, show } from "./page.js";
import { LivePlayer } from "./player/player.js";

// For each state: the badge, then the headline and the detail that cover the picture.
const WORDS = {
  live: () => ["Live"],
  joining: () => ["Joining", "Joining the event", "Looking for viewers who have the stream."],
  retrying: (status) => ["Waiting", "Waiting for the picture", `${status.reason}. This page keeps trying.`],
  refused: (status) => ["No entry", "You cannot watch with this link", status.reason],
  skipping: () => ["Skipping", "Skipping ahead", "Some video did not arrive in time. Playback picks up at live."],
  paused: () => ["Waiting", "No video right now", "It picks up by itself when the broadcast is back."],
  ended: () => ["Ended", "The event has ended", "Thank you for watching, and for helping others to."],
};

export class Screen {
  #player;
  #words;
  #figuresAt = 0;

  // `words` adds states to those above, and must have "unplayable".
  constructor(openVideo, words) {
    this.#player = new LivePlayer(byId("screen"), openVideo);
    this.#words = { ...WORDS, ...words };
    byId("unmute").addEventListener("click", () => this.#player.unblockSound());
  }

  // Call ten times a second.
  update(status) {
    if (status.state === "live") this.#player.steer();
    this.#showState(status);
    if (!("neighbors" in status) || performance.now() - this.#figuresAt < 500) return; // Figures that flicker cannot be read.
    this.#figuresAt = performance.now();
    this.#showFigures(status);
  }

  #stateOf(status) {
    if (status.state !== "live") return status.state;
    if (!this.#player.canPlay) return "unplayable";
    if (this.#player.showing) return "live";
    return status.skipped_lately ? "skipping" : "joining";
  }

  #showState(status) {
    const state = this.#stateOf(status);
    const [badge, headline = "", detail = ""] = this.#words[state](status);
    document.body.dataset.state = state;
    byId("curtain").hidden = state === "live";
    byId("unmute").hidden = state !== "live" || !this.#player.soundBlocked;
    show({ badge, headline, detail: detail.charAt(0).toUpperCase() + detail.slice(1) });
  }

  #showFigures(status) {
    const live = document.body.dataset.state === "live";
    const cap = status.max_upload_kbps;
    const sent = `${(status.sent_bytes / 1e6).toFixed(0)} MB so far`;
    show({
      behind: live ? seconds(status.delay_ms + this.#player.bufferS * 1000) : "–",
      "behind-note": live ? `${status.decode_age_ms} ms of it in transit; the encoder adds its own` : "",
      neighbors: status.neighbors,
      "neighbors-note": live ? `${status.suppliers.length} supplying you, ${status.hops === 1 ? "1 hop" : `up to ${status.hops} hops`} from the origin` : "",
      upload: cap === 0 ? "Off" : rate(status.upload_kbps),
      "upload-note": cap === 0 ? "you pass no video on" : cap ? `${sent}, at most ${rate(cap)}` : sent,
      stream: live ? rate(status.stream_kbps) : "–",
      "stream-note": live ? `${this.#player.size.join(" × ")}, verified` : "",
    });
  }
}
