// For stream_world.mjs: the page's Rewind on a virtual clock, between a made-up origin and a screen that only takes notes.
import { Rewind } from "../../web/rewind/index.js";
import { Story } from "../../web/story.js";
import { le, sha256, signature } from "./stream_world.mjs";

const [SEGMENT_MS, SLOT_MS] = [200, 2000];
const slotOf = ({ bornMs }) => Math.floor(bornMs / SLOT_MS);

function signed(name, index, ...media) {
  const context = Buffer.from(`mixcast past ${name}`);
  return new Response(Buffer.concat([le(index.length, 4), index, signature(Buffer.concat([le(context.length, 4), context, index])), ...media]));
}

const nothing = () => {};
const element = () => ({ dataset: {}, style: { setProperty: nothing }, classList: { contains: nothing }, append: nothing, insertAdjacentHTML: nothing, matches: nothing });

export class Past {
  /** The viewer's status. */
  live = { state: "live" };
  event = {};
  ended = false;
  isDown = false;
  /** Whether the buttons have faded. */
  isIdle = false;
  heads = 0; // That the page has asked for.
  /** The births of what the player has shown. */
  shown = [];
  state;
  rung = "";
  player = { canPlay: true, showing: true, unshownMs: 0, wish: {}, liveId: 0, playPast: (open) => this.#watch(open) };
  #world;
  #segments;
  #parts = {};
  #story = new Story();
  #open = null;
  #wasPaused = false;
  #shownAt = null; // While the past plays.

  /** `stretches` are the times from and until which the encoder sends. */
  constructor(world, stretches, gopMs = 1000) {
    this.#world = world;
    const stretch = ([from, to]) => Array.from({ length: (to - from) / SEGMENT_MS }, (_, i) => ({ bornMs: from + i * SEGMENT_MS, keyframe: (i * SEGMENT_MS) % gopMs === 0 }));
    this.#segments = stretches.flatMap(stretch).map((segment, id) => ({ ...segment, id }));
    this.player.controls = { paused: false, quality: "auto", set: (changes) => Object.assign(this.player.controls, changes) };
    globalThis.document = { head: element(), createElement: element, getElementById: (id) => (this.#parts[id] ??= element()), addEventListener: nothing };
    globalThis.fetch = async (url) => this.#answer(url.split("/past/")[1]);
    this.rewind = new Rewind(this, { ...element(), classList: { contains: () => this.isIdle } }, { id: "00", channel: [], options: new URLSearchParams() }, ["https://a"]);
    setInterval(() => this.refresh(), 100);
  }

  click(id) {
    this.#parts[id].onclick();
  }

  textOf(id) {
    return this.#parts[id].textContent;
  }

  /** Returns the birth of the first picture after `act`. */
  async firstAfter(act, ms = 1000) {
    const { length } = this.shown;
    act();
    await this.#world.run(ms);
    return this.shown[length];
  }

  refresh() {
    const { player } = this;
    if (this.#wasPaused && !player.controls.paused) this.#watch(this.#open);
    this.#wasPaused = player.controls.paused;
    player.showing = this.#shownAt === null ? this.live.state === "live" : this.#world.now - this.#shownAt < 1100;
    if (this.#shownAt === null && player.showing) player.liveId = this.#published.at(-1).id;
    this.state = this.#story.stateAt(this.#world.now, this.rewind.statusFor(this.live), this.event, player);
  }

  get #published() {
    return this.#segments.filter(({ bornMs }) => bornMs <= this.#world.now);
  }

  #answer(name) {
    if (this.isDown) throw new TypeError("refused");
    if (name === "head") ++this.heads;
    const all = this.#published;
    const keyframes = all.filter(({ keyframe }) => keyframe);
    const times = { began_ms: all[0].bornMs, from_ms: all[0].bornMs, to_ms: (this.ended ? all : keyframes).at(-1).bornMs, window_ms: 1e7 };
    if (name === "head") return signed(name, Buffer.from(JSON.stringify({ event: "1-a", ...times, first: 0, last: all.at(-1).id, ended: this.ended, rungs: [{ name: "r0", height: 720 }] })));
    const slot = Number(name.split("/")[2]);
    const [previous, first, next] = [keyframes.findLast((each) => slotOf(each) < slot), keyframes.find((each) => slotOf(each) === slot), keyframes.find((each) => slotOf(each) > slot)];
    if (!next && !this.ended) return new Response("", { status: 404 });
    const slice = first ? all.slice(first.id, next?.id) : [];
    const entries = slice.flatMap(({ id, bornMs, keyframe }) => [le(id, 6), le(bornMs, 6), le(Number(keyframe), 1), le(6, 4), sha256(le(bornMs, 6))]);
    return signed(name, Buffer.concat([...[previous, next].map((each) => le(each ? slotOf(each) : 0, 6)), le(1, 1), ...entries]), ...slice.map(({ bornMs }) => le(bornMs, 6)));
  }

  async #watch(open) {
    [this.#open, this.#shownAt] = [open, open && -Infinity];
    for await (const segment of open?.() ?? []) {
      if (segment.repeated) continue;
      this.shown.push(Buffer.from(segment).readUIntLE(0, 6));
      this.#shownAt = this.#world.now;
    }
  }
}
