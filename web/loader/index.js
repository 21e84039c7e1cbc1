// Lets a site's own hls.js or Shaka Player take its segments from a mixcast mesh. index.d.ts is the reference.

import { Frame } from "./frame.js";
import { hlsLoaderFor } from "./hls_loader.js";
import { plugIntoShaka } from "./shaka_loader.js";
import { Source } from "./source.js";

const STEER_MS = 100;
const USUAL_RESERVE_S = 1.2;
const GAP_S = 0.2; // Players step over one so small.

/** @param {HTMLMediaElement} video */
function secondsAhead({ buffered, currentTime, playbackRate }) {
  let end = currentTime;
  for (let i = 0; i < buffered.length; ++i) if (buffered.start(i) <= end + GAP_S) end = Math.max(end, buffered.end(i));
  return (end - currentTime) / Math.max(playbackRate, 1);
}

export class Mixcast {
  sharing;
  /** @type {ReturnType<typeof hlsLoaderFor> | undefined} */
  hlsLoader;
  #video;
  #source;
  #frame;
  #hasPlayed = false;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;

  /** @param {{link: string, video: HTMLMediaElement, ticket?: string, sharing?: boolean, reserve?: number}} options */
  constructor({ link, video, ticket, sharing = true, reserve = USUAL_RESERVE_S }) {
    if (!video?.buffered) throw new TypeError("mixcast: `video` must be the player's <video> element");
    this.sharing = sharing;
    this.#video = video;
    this.#source = new Source(() => 1000 * (secondsAhead(video) - reserve));
    this.#frame = new Frame(link, ticket, (cargo) => this.#source.add(cargo));
    // Only a secure page can compute a hash.
    if (!isSecureContext) return;
    this.hlsLoader = hlsLoaderFor(this.#source);
    this.#timer = setInterval(() => this.#steer(), STEER_MS);
    this.#steer();
  }

  get state() {
    if (!isSecureContext) return "insecure";
    if (this.#timer === undefined) return "closed";
    if (this.#frame.state !== "joining") return this.#frame.state;
    return this.#source.isResting ? "resting" : this.#source.isLive ? "live" : "joining";
  }

  get stats() {
    return { ...this.#source.stats };
  }

  /** @type {(shaka: unknown, player: unknown) => void} */
  useInShaka(shaka, player) {
    if (isSecureContext) plugIntoShaka(this.#source, shaka, player);
  }

  close() {
    clearInterval(this.#timer);
    this.#timer = undefined;
    this.#frame.close();
  }

  #steer() {
    const { paused, readyState, HAVE_FUTURE_DATA } = this.#video;
    const plays = !paused && readyState >= HAVE_FUTURE_DATA;
    this.#hasPlayed ||= plays;
    const playback = paused ? "paused" : plays ? "live" : this.#hasPlayed ? "buffering" : "joining";
    this.#frame.steer({ isWanted: this.#source.review(paused), line: this.#source.line, shares: this.sharing, rung: this.#source.wantedRung, playback });
  }
}
