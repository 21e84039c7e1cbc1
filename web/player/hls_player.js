// The last resort, for a browser that cannot run the viewer or get the verified HTTP stream: a relay's plain HLS, in the
// browser's own player. It is seconds behind, and nothing here checks the organizer's signature.

import { VideoPlayer } from "./video_player.js";

const RETRY_MS = 3000;

export class HlsPlayer extends VideoPlayer {
  static available = () => document.createElement("video").canPlayType("application/vnd.apple.mpegurl") !== "";

  // The playlist's address, or else a status that says why there is none.
  static async find(relay, channel, ticket) {
    const query = `?${new URLSearchParams({ channel, ...(ticket && { ticket }) })}`;
    try {
      const answer = await fetch(`${relay.replace(/\/?$/, "/")}live.m3u8${query}`);
      return answer.ok ? { url: answer.url } : { state: answer.status === 403 ? "refused" : "retrying", reason: await answer.text() };
    } catch {
      return { state: "retrying", reason: "the organizer’s server does not answer" };
    }
  }

  #status = { state: "joining" };
  #url = null;
  #closed = false;

  // It keeps trying, each relay in turn.
  constructor(relays, channel, ticket) {
    super();
    let turn = Math.floor(Math.random() * relays.length);
    const attempt = async () => {
      const { url, ...status } = await HlsPlayer.find(relays[turn++ % relays.length], channel, ticket);
      if (this.#closed) return;
      this.stop();
      [this.#url, this.#status] = [url, url ? { state: "live" } : status];
      if (!url) setTimeout(attempt, RETRY_MS);
    };
    this.element.id = "hls";
    this.element.onended = () => (this.#status = { state: "ended" });
    this.element.onerror = () => setTimeout(attempt, RETRY_MS);
    attempt();
  }

  // In place of a viewer's. A playlist that has stopped growing is no error to the browser: the picture just stands.
  get status() {
    const stalled = this.#status.state === "live" && this.started && !this.showing;
    return stalled ? { state: "paused" } : this.#status;
  }

  close() {
    this.#closed = true;
    super.close();
  }

  steer() {
    if (this.started) return;
    this.element.src = this.#url;
    this.start();
  }
}
