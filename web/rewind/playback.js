// Plays the past from one moment on. It hands the player each segment at its own pace, as a viewer does live.

import { uptime } from "../time.js";
import { Loader, LONGEST_STILL_MS, NEAR_MS } from "./loader.js";
import { AUDIO_RUNG } from "./rung_gauge.js";

/**
 * @typedef {import("./loader.js").Segment} Segment
 * @typedef {import("./loader.js").Start & {backMs?: number}} Start It begins so much before the last segment that was shown.
 */

const TICK_MS = 10;
const AHEAD_MS = 8000; // It covers a server's death, and an origin's.
const BEHIND_MS = 2500; // What the player may hold at a pause.
const HEAD_START_MS = 300; // After a seek the player gets so much at once, since it needs a few pictures to show the first.
const STALL = { afterMs: 400, refillMs: 1000 }; // One longer stall is better than many short ones.
const HICCUP_MS = 2000; // As in story.js.

export class Playback {
  /** On the event's clock. */
  positionMs;
  /** The name of the one that plays. */
  rung = "";
  /** What the player has been given to show. */
  arrivals = { segments: 0, keyframes: 0 };
  #loader;
  /** @type {Start | null} Until the first segment that is to be shown has come. */
  #start;
  /** @type {Segment[]} From a keyframe on. */
  #segments = [];
  /** @type {{controller: ReadableStreamDefaultController, next: number, fromMs: number} | null} */
  #player = null;
  /** @type {number | null} The birth of the last segment that the player has had since a pause. */
  #fedMs = null;
  #paused = false;
  #advancedAt = Infinity; // The clock starts when the player first asks.
  #stalledMs = 0;
  #headStartMs;
  #timer = setInterval(() => this.#advance(), TICK_MS);

  /**
   * @param {import("./archive.js").Archive} archive
   * @param {import("./rung_gauge.js").RungGauge} gauge
   * @param {Start} start
   * @param {() => import("./rung_gauge.js").Wish} wish
   */
  constructor(archive, gauge, start, wish) {
    this.#start = start;
    this.positionMs = start.ms;
    this.#headStartMs = start.wasShown ? 0 : HEAD_START_MS;
    const hasRoom = () => this.#start !== null || this.#aheadMs < AHEAD_MS;
    this.#loader = new Loader(archive, gauge, start, { wish, hasRoom, onSegment: (segment) => this.#add(segment) });
  }

  /** Whether it has played the event's last segment. */
  get isOver() {
    return this.#loader.isDone && !this.#paused && (this.#start !== null || this.#aheadMs === 0);
  }

  /** Whether it has been without video for longer than a spinner explains. */
  get hasRunOut() {
    return !this.#paused && this.#stalledMs > HICCUP_MS;
  }

  /** What the player reads. It begins at the last keyframe, and marks what has been shown, as player/gate.js does. */
  open() {
    this.#advancedAt = Math.min(this.#advancedAt, uptime());
    /** @type {ReadableStreamDefaultController} */
    let own;
    return new ReadableStream({
      start: (controller) => void (this.#player = { controller: (own = controller), next: -1, fromMs: 0 }),
      cancel: () => void (this.#player?.controller === own && (this.#player = null)),
    });
  }

  /** @type {(paused: boolean, heldMs: number) => void} `heldMs` is what the player has taken, and not shown. */
  setPaused(paused, heldMs) {
    if (paused && this.#fedMs !== null) this.#moveTo(this.#fedMs - heldMs);
    if (paused) [this.#player, this.#advancedAt, this.#fedMs] = [null, Infinity, null];
    this.#paused = paused;
  }

  close() {
    clearInterval(this.#timer);
    this.#loader.close();
    this.#player = null;
  }

  get #aheadMs() {
    return Math.max(0, (this.#segments.at(-1)?.bornMs ?? 0) - this.positionMs);
  }

  /** @param {number} ms */
  #moveTo(ms) {
    this.positionMs = Math.max(ms, this.#segments[0].bornMs);
  }

  /** @param {number} ms */
  #keyframeBefore(ms) {
    return Math.max(0, this.#segments.findLastIndex(({ keyframe, bornMs }) => keyframe && bornMs <= ms));
  }

  /** @param {Segment} segment */
  #add(segment) {
    const last = this.#segments.at(-1);
    if (!last && !segment.keyframe) return;
    this.#segments.push({ ...segment, bornMs: Math.max(segment.bornMs, last?.bornMs ?? 0) });
    if (!this.#start || (this.#start.wasShown?.(segment) ?? segment.bornMs < this.#loader.startMs - (segment.keyframe ? NEAR_MS : 0))) return;
    this.#moveTo(segment.bornMs - (this.#start.backMs ?? 0));
    [this.#start, this.#stalledMs] = [null, 0];
    this.#advance();
  }

  #advance() {
    const now = uptime();
    if (now < this.#advancedAt) return;
    const elapsedMs = Math.min(now - this.#advancedAt, LONGEST_STILL_MS / 2); // A hidden page is woken once a second.
    this.#advancedAt = now;
    if (this.#start) return void (this.#stalledMs += elapsedMs);
    const neededMs = this.#loader.isDone ? 0 : this.#stalledMs > STALL.afterMs ? STALL.refillMs : 1;
    this.#stalledMs = this.#aheadMs < neededMs ? this.#stalledMs + elapsedMs : 0;
    if (this.#stalledMs === 0) this.positionMs += Math.min(elapsedMs, this.#aheadMs);
    const nextMs = this.#segments.find(({ bornMs }) => bornMs > this.positionMs)?.bornMs ?? 0;
    if (nextMs - this.positionMs > LONGEST_STILL_MS) this.positionMs = nextMs;
    if (this.#fedMs !== null) {
      const gainedMs = Math.min(this.#headStartMs, this.#aheadMs);
      this.positionMs += gainedMs;
      this.#headStartMs -= gainedMs;
    }
    this.#feed(now);
    const spent = this.#segments.splice(0, this.#keyframeBefore(this.positionMs - BEHIND_MS));
    if (this.#player) this.#player.next -= spent.length;
  }

  /** @param {number} now */
  #feed(now) {
    const player = this.#player;
    if (!player) return;
    if (player.next < 0) [player.next, player.fromMs] = [this.#keyframeBefore(this.positionMs), this.positionMs - 2 * TICK_MS];
    for (; this.#segments[player.next]?.bornMs <= this.positionMs; ++player.next) {
      const { media, bornMs, rung, keyframe } = this.#segments[player.next];
      [this.rung, this.#fedMs] = [rung, bornMs];
      ++this.arrivals.segments;
      if (keyframe && rung !== AUDIO_RUNG) ++this.arrivals.keyframes;
      player.controller.enqueue(Object.assign(media.subarray(), { bornAt: now, repeated: bornMs < player.fromMs, audioOnly: rung === AUDIO_RUNG }));
    }
  }
}
