// Rewind and replay. The watch page fetches this, as rewind.js, only for an event that offers them. The viewer goes on
// in the mesh while the player shows the past.

import { uptime } from "../time.js";
import { Archive } from "./archive.js";
import { Playback } from "./playback.js";
import { RungGauge } from "./rung_gauge.js";
import { Timeline } from "./timeline.js";

/**
 * @typedef {{state: string, reason?: string, past?: string, hasEnded?: boolean, isPlain?: boolean, rung?: string, rungs?: import("./format.js").Rung[]}} Status
 * @typedef {object} Player As in player/player.js.
 * @property {{paused: boolean, quality: string, set(changes: {paused: boolean}): void}} controls
 * @property {import("./rung_gauge.js").Wish} wish
 * @property {boolean} showing
 * @property {boolean} seeksStill
 * @property {number} unshownMs
 * @property {number} liveId
 * @property {(open: (() => ReadableStream) | null, moves: boolean) => void} playPast
 * @typedef {{player: Player, state: string, rung: string, event: {interrupted?: boolean, edges?: string[], rewind?: {edges?: string[]}}, refresh(): void}} Screen As in screen.js.
 */

const TICK_MS = 100;
// How often the head is fetched. A page that shows no timeline fetches it only until it knows the event's clock.
const REFRESH_MS = { soon: 2000, playing: 5000, seldom: 30_000 };
const NEAR_LIVE_MS = 4000; // The newest slice is not complete yet.
const HELD_BACK_MS = 200; // By the demuxer, and since pictures come out of order.
const NO_ENTRY = "the replay needs a ticket that is valid, and not in use by another viewer";

export class Rewind {
  #screen;
  #element;
  /** @type {Archive} */
  #archive;
  #timeline;
  #gauge = new RungGauge("");
  /** @type {Playback | null} */
  #playback = null;
  #liveState = "joining";
  #liveStateAt = 0; // When that last changed.
  #flowedAt = -Infinity; // When there last was no break, by performance.now().
  #isPlain = false; // The browser's own HLS player is on the screen, which cannot show the past.
  #hasEnded = false; // The event that the archive is of. The next has not played yet.
  // For these two the playback was begun.
  #event = "";
  #quality = "auto";
  #leftLiveAt = 0;
  #unpausedAt = uptime();
  #hasPlayed = false;

  /**
   * @param {Screen} screen
   * @param {HTMLElement} element The one that has its player.
   * @param {ConstructorParameters<typeof Archive>[0]} link
   * @param {(string | undefined)[]} linkedSites They are asked after those that the event's own site names.
   */
  constructor(screen, element, link, linkedSites) {
    this.#screen = screen;
    this.#element = element;
    const luck = Math.random(); // Spreads the audience over the edges, and keeps this page at one.
    const sites = () => {
      const { edges = [] } = screen.event.rewind ?? {};
      return [...edges.slice(luck * edges.length), ...edges, ...linkedSites, ...(screen.event.edges ?? [])];
    };
    this.#archive = new Archive(link, sites, () => ({
      id: screen.player.liveId,
      isPlaying: !this.#playback && this.#liveState === "live" && screen.player.showing,
      stoppedAt: this.#isBreak ? this.#flowedAt : undefined,
    }));
    this.#timeline = new Timeline(element, (ms, stepsBack) => this.#seek(ms, stepsBack));
    setInterval(() => this.#steer(), TICK_MS);
  }

  /** For how long the player has shown the past. */
  get awayMs() {
    return this.#playback ? uptime() - this.#leftLiveAt : 0;
  }

  /** While the player shows the past. */
  get arrivals() {
    return this.#playback?.arrivals;
  }

  get isOffered() {
    return this.#mode !== "hidden";
  }

  /** For <mixcast-player>, in whole seconds since the event began. */
  get times() {
    const { head, range } = this.#archive;
    const [seekableFrom, currentTime, duration] = [range.fromMs, this.#playback?.positionMs ?? range.toMs, range.toMs].map((ms) => Math.floor((ms - head.began_ms) / 1000));
    return this.isOffered ? { seekableFrom, currentTime, duration, isPast: this.#playback !== null } : {};
  }

  /** @param {number} seconds Since the event began. */
  seekTo(seconds) {
    this.#seek(this.#archive.head.began_ms + 1000 * seconds);
  }

  /** @type {(live: Status) => Status} What the screen shows in place of the viewer's status. */
  statusFor(live) {
    if (live.state !== this.#liveState) [this.#liveState, this.#liveStateAt] = [live.state, uptime()];
    if (!this.#isBreak) this.#flowedAt = performance.now();
    this.#isPlain = Boolean(live.isPlain);
    if (["live", "ended"].includes(live.state)) this.#hasEnded = live.state === "ended";
    const { head, isRefused, isOutOfReach } = this.#archive;
    if (isRefused && live.state === "ended") return { state: "refused", reason: NO_ENTRY };
    if (!this.#playback || head.event !== this.#event) return live;
    if (this.#playback.hasRunOut && (isOutOfReach || this.#isBreak)) return { state: head.ended ? "unreachable" : "interrupted" };
    return { state: "live", past: this.#hasEnded ? "replay" : this.#mode, hasEnded: this.#hasEnded || head.ended, ...(head.rungs.length > 1 && { rungs: head.rungs, rung: this.#playback.rung }) };
  }

  /** @returns {import("./timeline.js").View["mode"]} */
  get #mode() {
    const { ended } = this.#archive.head;
    if (this.#playback) return ended ? "replay" : "rewound";
    if (!this.#archive.isOpen || this.#isPlain) return "hidden";
    if (this.#liveState === "ended") return ended ? "ended" : "hidden";
    return this.#liveState === "refused" || this.#hasEnded || (ended && this.#liveState !== "live") ? "hidden" : "live";
  }

  // A page that has long shown the past has no viewer to tell.
  get #isBreak() {
    return !this.#archive.head.ended && (this.#liveState !== "live" || Boolean(this.#playback && this.#screen.event.interrupted));
  }

  get #heldMs() {
    return this.#screen.player.unshownMs + HELD_BACK_MS;
  }

  #steer() {
    if (this.#playback && this.#archive.head.event !== this.#event) this.#seek(Infinity);
    const { player } = this.#screen;
    const { paused, quality } = player.controls;
    this.#refreshHead();
    if (!paused) this.#unpausedAt = uptime();
    if (paused && this.#mode === "live" && player.liveId >= 0) this.#keepPlace(player.liveId);
    if (this.#mode === "ended" && player.liveId < 0 && !this.#hasPlayed) this.#seek(-Infinity);
    if (this.#playback && quality !== this.#quality) {
      const ms = this.#playback.positionMs;
      this.#play({ ms, wasShown: ({ bornMs }) => bornMs <= ms, backMs: paused ? 0 : this.#heldMs });
    }
    this.#playback?.setPaused(paused && !player.seeksStill, this.#heldMs);
    if (this.#archive.isRefused || (this.#playback?.isOver && !player.showing)) this.#play(null);
    this.#show();
  }

  #refreshHead() {
    const mode = this.#mode;
    const isInterrupted = this.#screen.state === "interrupted";
    const isUnseen = mode === "live" && this.#element.classList.contains("idle") && this.#archive.knowsClock;
    if (!this.#playback && (isUnseen || !(isInterrupted || ["live", "ended"].includes(this.#liveState)))) return;
    const awaitsNews = (mode === "hidden" || (mode === "rewound" && this.#liveState === "ended")) && uptime() - this.#liveStateAt < REFRESH_MS.seldom;
    const awaitsClock = this.#archive.hasSlept || (!this.#archive.knowsClock && ["live", "rewound"].includes(mode) && !this.#isBreak);
    this.#archive.refresh(awaitsNews || awaitsClock ? REFRESH_MS.soon : this.#playback || isInterrupted ? REFRESH_MS.playing : REFRESH_MS.seldom);
  }

  #show() {
    const { head, range } = this.#archive;
    this.#timeline.show({ mode: this.#mode, isBreak: this.#isBreak, beganMs: head.began_ms, ...range, positionMs: this.#playback?.positionMs ?? range.toMs });
    if (this.#playback || this.#liveState !== "live") this.#screen.refresh();
  }

  /** @param {number} lastId Of the live segments that the player has had. */
  #keepPlace(lastId) {
    const ms = this.#archive.range.toMs - (uptime() - this.#unpausedAt) - NEAR_LIVE_MS / 2;
    this.#play({ ms, wasShown: ({ id }) => id <= lastId, backMs: this.#heldMs });
  }

  /** @param {number} ms */
  #seek(ms, stepsBack = false) {
    const { head, range } = this.#archive;
    const lastMs = head.ended ? head.to_ms : Math.max(range.toMs - NEAR_LIVE_MS, this.#isBreak ? head.to_ms : 0);
    this.#play(ms > lastMs ? null : { ms: Math.max(ms, range.fromMs), stepsBack });
    if (!this.#playback) this.#screen.player.controls.set({ paused: false });
    this.#screen.refresh();
    this.#show();
  }

  /** @param {import("./playback.js").Start | null} start Null stands for live. */
  #play(start) {
    const { player, rung } = this.#screen;
    if (!start && !this.#playback) return;
    if (!this.#playback) [this.#gauge, this.#leftLiveAt] = [new RungGauge(rung), uptime()];
    this.#playback?.close();
    const playback = (this.#playback = start && new Playback(this.#archive, this.#gauge, start, () => player.wish));
    player.playPast(playback && (() => playback.open()), !start?.wasShown);
    [this.#event, this.#quality, this.#hasPlayed] = [this.#archive.head.event, player.controls.quality, true];
  }
}
