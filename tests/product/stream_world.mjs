// The page's Supply on a virtual clock, between made-up edges, a made-up viewer and a player that only takes notes.
import { createHash, generateKeyPairSync, sign, verify } from "node:crypto";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setImmediate as settle } from "node:timers/promises";
import { pathToFileURL } from "node:url";

import { loadRules } from "../../web/stream/module.js";
import { Supply } from "../../web/stream/supply.js";

// The rules come from the built page, or with RULES=script from the script beside it.
async function loadBuiltRules(folder) {
  const textContent = readFileSync(`${folder}/index.html`, "utf8").match(/<script id="rules"[^>]*>([^<]+)/)[1];
  const site = mkdtempSync(join(tmpdir(), "rules-"));
  writeFileSync(join(site, "package.json"), '{"type": "module"}');
  copyFileSync(`${folder}/rules_script.js`, join(site, "rules_script.js"));
  Object.assign(globalThis, { location: pathToFileURL(`${site}/`), document: { getElementById: () => process.env.RULES !== "script" && { textContent } } });
  await loadRules();
  delete globalThis.document;
  delete globalThis.location;
  rmSync(site, { recursive: true });
}

await loadBuiltRules(`${process.env.MIXCAST_BUILD}/watch-page`);

export const FRAME_MS = 40;
export const GOP = 25;
const [STEP_MS, EPOCH_MS] = [5, 1.8e12];
const { publicKey, privateKey } = generateKeyPairSync("ed25519");
export const sha256 = (bytes) => createHash("sha256").update(bytes).digest();
export const signature = (bytes) => sign(null, sha256(bytes), privateKey);
export const le = (value, bytes) => Buffer.from(new BigUint64Array([BigInt(value)]).buffer, 0, bytes);
export const frame = (type, payload) => Buffer.concat([le(type, 1), le(payload.length, 3), payload]);
export const json = (type, value) => frame(type, Buffer.from(JSON.stringify(value)));

export const clock = (now) => frame(1, le((EPOCH_MS + now - 40) * 1000, 8));

export function signedSegment(id, { media = Buffer.from(`frame ${id}`), bornMs = id * FRAME_MS, rung = [], last = id } = {}) {
  const birth = le((EPOCH_MS + bornMs) * 1000, 8);
  const body = Buffer.concat([le(id, 6), le(media.length, 2), le(0, 2), le(id % GOP ? 0 : 0x80, 1), birth, le(0, 4), media, le(0, 3)]);
  const context = Buffer.from(media.length ? "segment" : "end");
  return Buffer.concat([body, sign(null, sha256(Buffer.concat([le(context.length, 4), context, le(last, 6), birth, sha256(Buffer.concat([body, Buffer.from(rung)]))])), privateKey)]);
}

export function setClockForward(ms) {
  const { now } = Date;
  Date.now = () => now() + ms;
}

export class Edge {
  lateMs = 100; // A segment's age here.
  /** "up", "silent" (packets vanish), "down" (connections are reset), or a refusal as [status, body]. */
  state = "up";
  requests = [];
  route = null;
  streams = new Set();
  segment = (id) => frame(4, signedSegment(id));
  #world;

  constructor(world) {
    this.#world = world;
  }

  async answer(url, signal) {
    this.requests.push({ atMs: this.#world.now, ...Object.fromEntries(url.searchParams) });
    await new Promise((resolve, reject) => (signal.addEventListener("abort", reject), this.state !== "silent" && setTimeout(resolve, 80)));
    if (this.state === "down") throw new TypeError("refused");
    if (Array.isArray(this.state)) return new Response(JSON.stringify(this.state[1]), { status: this.state[0] });
    const oldest = Math.ceil((this.#world.now - url.searchParams.get("age_ms")) / FRAME_MS / GOP);
    const next = Number(url.searchParams.get("from") ?? Math.min(oldest, Math.floor(this.#newest / GOP)) * GOP);
    const start = (body) => {
      const stream = { body, next, clockAt: 0 };
      this.streams.add(stream);
      signal.addEventListener("abort", () => this.streams.delete(stream) && body.error(signal.reason));
    };
    return { status: 200, ok: true, body: new ReadableStream({ start }) };
  }

  send(bytes) {
    for (const { body } of this.streams) body.enqueue(bytes);
  }

  get #newest() {
    return Math.floor((this.#world.now - this.lateMs) / FRAME_MS);
  }

  step(now) {
    for (const stream of this.streams) {
      if (this.state === "down") this.streams.delete(stream) && stream.body.error(new TypeError("reset"));
      if (typeof this.state === "string" && this.state !== "up") continue;
      if (now >= stream.clockAt) stream.body.enqueue(clock(now));
      if (this.route && stream.clockAt === 0) stream.body.enqueue(json(3, this.route));
      if (now >= stream.clockAt) stream.clockAt = now + 250;
      while (stream.next <= this.#newest) stream.body.enqueue(this.segment(stream.next++));
    }
  }
}

export class Viewer extends EventTarget {
  status = { state: "joining" };
  opened = 0;
  media = (id) => Buffer.from(`frame ${id}`);
  loses = () => false;
  #video;
  #next = null;

  takeWhole() {}

  setDelay(ms) {
    this.leastDelayMs = ms;
  }

  /** With null it is cut off. */
  playAt(delayMs) {
    this.delayMs = delayMs;
    if (this.#next !== null) this.#video.close();
    this.#next = null;
  }

  // As a Peer does, it ends the stream that was opened before.
  openVideo() {
    if (++this.opened > 100) throw new Error("the page opens the viewer's video in a loop");
    if (this.#video?.desiredSize > 0) this.#video.close();
    return new ReadableStream({ start: (video) => (this.#video = video) });
  }

  step(now) {
    this.dispatchEvent(new Event("status"));
    if (!this.delayMs) return void (this.status = { ...this.status, state: "retrying", unheardMs: (this.status.unheardMs ?? Infinity) + STEP_MS });
    const due = Math.floor((now - this.delayMs) / FRAME_MS);
    this.status = { state: "live", connected: true, neighbors: 3, unheardMs: 0 };
    for (this.#next ??= due - (due % GOP); this.#next <= due; ++this.#next) {
      const id = this.#next;
      if (this.loses(id) && !this.loses(id - 1)) this.#video.close();
      if (this.loses(id)) continue;
      this.#video.enqueue(Object.assign(this.media(id), { id: BigInt(id), keyframe: id % GOP === 0, sentMs: now + 777, ageMs: now - id * FRAME_MS }));
    }
  }
}

export class World {
  now = 100_500;
  edges = { a: new Edge(this), b: new Edge(this), c: new Edge(this) };
  viewer = new Viewer();
  played = [];
  breaks = 0;
  status;
  #timers = new Set();

  constructor(context) {
    const later = (repeats) => (run, ms) => {
      const timer = { run, at: this.now + ms, period: repeats ? ms : Infinity };
      return this.#timers.add(timer) && timer;
    };
    const clear = (timer) => this.#timers.delete(timer);
    const fetch = (url, { signal }) => this.edges[new URL(url).host].answer(new URL(url), signal);
    const swap = (object, methods) => Object.entries(methods).forEach(([name, method]) => {
      const before = object[name];
      object[name] = method;
      context.after(() => (object[name] = before));
    });
    swap(globalThis, { setTimeout: later(false), setInterval: later(true), clearTimeout: clear, clearInterval: clear, fetch });
    for (const clock of [performance, Date]) swap(clock, { now: () => this.now });
    swap(Math, { random: () => 0.5 });
    // Node's own WebCrypto works on other threads, in real time.
    const subtle = { importKey: async () => publicKey, digest: async (_, bytes) => sha256(bytes), verify: async (_, key, signature, message) => verify(null, message, key, signature) };
    Object.defineProperty(globalThis, "crypto", { value: { subtle }, configurable: true });
  }

  open(edges, options = "") {
    this.openedAt = this.now;
    this.supply = new Supply({ id: "00", channel: [], options: new URLSearchParams(options) }, [...edges].map((host) => `https://${host}`), () => this.#steer());
    this.supply.follow(this.viewer);
    this.#watch(this.supply);
  }

  async run(ms) {
    for (const end = this.now + ms; this.now < end; await settle()) {
      await settle();
      this.now += STEP_MS;
      for (const timer of [...this.#timers].filter(({ at }) => at <= this.now)) {
        if ((timer.at += timer.period) === Infinity) this.#timers.delete(timer);
        timer.run();
      }
      for (const part of [...Object.values(this.edges), this.viewer]) part.step(this.now);
      if (this.now % 100 === 0) this.#steer();
    }
  }

  #steer() {
    this.status = this.supply?.steer(this.viewer.status);
  }

  async #watch(supply) {
    for (; ; ++this.breaks) {
      for await (const segment of supply.openVideo()) this.played.push({ id: segment.id, text: Buffer.from(segment).toString(), atMs: this.now, ageMs: this.now - segment.id * FRAME_MS, labeledAgeMs: segment.ageMs });
    }
  }
}
