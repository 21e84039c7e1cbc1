// An event's past as this page can verify it: the newest head, and slices of that head's event.

import { verifierFor } from "../stream/verifier.js";
import { sleptMs, uptime } from "../time.js";
import { Forgery, readHead, readSlice, slotAt } from "./format.js";
import { Refusal, Servers } from "./servers.js";

/**
 * @typedef {import("./format.js").Head} Head
 * @typedef {object} Live
 * @property {number} id The number of the last live segment that the page has shown, or -1.
 * @property {boolean} isPlaying
 * @property {number} [stoppedAt] During a break, when the page last had live video, by performance.now().
 */

const MOST_SEGMENTS_BEHIND = 2000; // A true head is a few seconds old at most.
const RETRY_MS = { least: 125, most: 30_000 };
// A head tells the time of the last keyframe, which is long ago in a break. Once heads move on, they are of now.
// The first step may be only to the last keyframe before the break.
const STEPS_OF_PROOF = 2;
const WINDOW_MARGIN_MS = 4000; // The oldest slice is about to go.
/** @type {Head} */
const NO_HEAD = { event: "", began_ms: 0, from_ms: 0, to_ms: 0, first: 0, last: 0, ended: false, window_ms: 0, rungs: [] };

/** @type {(head: Head, live: Live) => boolean} One key signs every event, so a server could pass an old one off as this. */
const isOfAnotherEvent = ({ first, last, ended }, { id, isPlaying }) => (ended && id > last) || (isPlaying && id < first);

export class Archive {
  head = NO_HEAD;
  #refusals = 0; // Since the last head.
  #servers;
  #link;
  #live;
  /** @type {import("./format.js").Verifier | undefined} */
  #verifier;
  #folder = ""; // The secret one of an event with tickets.
  // From performance.now() to the event's clock, less up to a keyframe interval. It only rises, so it cannot go by
  // uptime(), which leaps when the device's clock is set. After a sleep, the next head corrects it.
  #offsetMs = -Infinity;
  #steps = 0; // That heads have taken, with no break between them.
  #sleptMs = sleptMs(); // When the last head came.
  #askedAt = -Infinity;
  #failures = 0;

  /**
   * @param {{id: string, channel: number[], options: URLSearchParams}} link
   * @param {() => (string | undefined)[]} sites
   * @param {() => Live} live
   */
  constructor(link, sites, live) {
    this.#servers = new Servers(link.id, () => [this.head.cdn, ...sites()]);
    this.#link = link;
    this.#live = live;
  }

  /** Whether the servers refuse the ticket, or ask for one. One server's word is not enough. */
  get isRefused() {
    return this.#refusals >= 3;
  }

  /** Whether the last try for a head has failed. */
  get isOutOfReach() {
    return this.#failures > 0;
  }

  /** Whether the machine may have slept since the last head. */
  get hasSlept() {
    return sleptMs() !== this.#sleptMs;
  }

  /** Whether the event's clock is known to be right. It then outlasts any break. */
  get knowsClock() {
    return this.#steps >= STEPS_OF_PROOF && !this.hasSlept;
  }

  /** Whether there is something to play, and of the event that the page shows. */
  get isOpen() {
    return this.head.event !== "" && !this.isRefused && !isOfAnotherEvent(this.head, this.#live());
  }

  /** What can be played, on the event's clock. Its end stands still during a break. */
  get range() {
    const { from_ms, to_ms, window_ms, ended } = this.head;
    if (ended) return { fromMs: from_ms, toMs: to_ms };
    const toMs = Math.max(to_ms, (this.#live().stoppedAt ?? performance.now()) + this.#offsetMs);
    return { fromMs: Math.max(from_ms, Math.min(toMs - window_ms + WINDOW_MARGIN_MS, to_ms)), toMs };
  }

  /** @param {number} periodMs Fetches the head if it is older. */
  async refresh(periodMs) {
    if (!(uptime() - this.#askedAt >= (this.#failures ? Math.min(RETRY_MS.least * 2 ** this.#failures, RETRY_MS.most, periodMs) : periodMs))) return;
    this.#askedAt = Infinity;
    const ticket = this.#link.options.get("ticket");
    try {
      await this.#servers.get(ticket ? `head?ticket=${encodeURIComponent(ticket)}` : "head", async (take, url) => {
        this.#adopt(await readHead(take, await this.#getVerifier()));
        this.#folder = url.match(/\/past\/([0-9a-f]{32}\/)head$/)?.[1] ?? "";
      });
      [this.#failures, this.#refusals, this.#sleptMs] = [0, 0, sleptMs()];
    } catch (error) {
      ++this.#failures;
      if (error instanceof Refusal && error.status === 403) ++this.#refusals;
      if (error instanceof Refusal && error.status === 404 && this.head.ended && this.#failures > 3) this.head = NO_HEAD; // The replay was withdrawn.
    }
    this.#askedAt = uptime();
  }

  /**
   * One try.
   * @template T
   * @param {{rung: string, slot: number, signal: AbortSignal}} wanted
   * @param {(slice: import("./format.js").Slice) => Promise<T>} read
   */
  slice({ rung, slot, signal }, read) {
    const name = `${this.head.event}/${rung}/${slot}`;
    const mayBeEarly = !this.head.ended && slot >= slotAt(this.head.to_ms);
    return this.#servers.get(this.#folder + name, async (take) => read(await readSlice(take, name, await this.#getVerifier())), { signal, mayBeEarly });
  }

  async #getVerifier() {
    return (this.#verifier ??= await verifierFor(Uint8Array.from(this.#link.channel)));
  }

  /** @param {Head} head */
  #adopt(head) {
    const live = this.#live();
    if (head.event && (isOfAnotherEvent(head, live) || live.id > head.last + MOST_SEGMENTS_BEHIND)) throw new Forgery("head");
    if (head.to_ms < this.head.to_ms) return;
    // A server that has restarted knows of no event, while another may still have the replay.
    if (!head.event && this.head.ended) throw new Refusal(404);
    if (this.hasSlept) this.#steps = 0;
    if (head.event !== this.head.event || (live.stoppedAt !== undefined && !this.knowsClock)) [this.#offsetMs, this.#steps] = [-Infinity, 0];
    else if (head.to_ms > this.head.to_ms) ++this.#steps;
    this.#offsetMs = Math.max(this.#offsetMs, head.to_ms - performance.now());
    this.head = head;
  }
}
