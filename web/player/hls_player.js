// The last resort, for a browser that cannot run the viewer or get the verified HTTP stream: a server's plain HLS, in the
// browser's own player. It is seconds behind, and nothing here checks the organizer's signature.

import { VideoPlayer } from "./video_player.js";

const RETRY_MS = 3000;
const PATIENCE_MS = 10_000;

export class HlsPlayer extends VideoPlayer {
  static available = () => document.createElement("video").canPlayType("application/vnd.apple.mpegurl") !== "";

  // A playlist's address and text, or else a status that says why there is none.
  static async read(path, base) {
    try {
      const answer = await fetch(new URL(path, base), { cache: "no-store", signal: AbortSignal.timeout?.(PATIENCE_MS) });
      const text = await answer.text();
      if (answer.ok && text.startsWith("#EXTM3U")) return { url: answer.url, text };
      return { state: answer.status === 403 ? "refused" : "retrying", reason: text.slice(0, 200), isAbsent: answer.ok || answer.status === 404 };
    } catch {
      return { state: "retrying", reason: "the organizer’s server does not answer" };
    }
  }

  // A relay or a CDN has the playlist at its root, and every server of mixcast's has it in the channel's folder.
  static async find(site, channel, ticket) {
    const [base, query] = [site.replace(/\/?$/, "/"), `?${new URLSearchParams({ channel, ...(ticket && { ticket }) })}`];
    const atRoot = await HlsPlayer.read(`live.m3u8${query}`, new URL(base, location));
    return atRoot.isAbsent ? HlsPlayer.read(`hls/${channel}/live.m3u8${query}`, new URL(base, location)) : atRoot;
  }

  #status = { state: "joining" };
  #url = null;
  #closed = false;

  // It keeps trying, each of `sites()` in turn.
  constructor(sites, channel, ticket) {
    super();
    let turn = 0;
    const attempt = async () => {
      const all = sites();
      const { url, ...status } = await HlsPlayer.find(all[turn++ % all.length], channel, ticket);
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
    if (this.started || !this.#url) return;
    this.element.src = this.#url;
    this.start();
  }
}
