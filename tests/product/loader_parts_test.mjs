// What mixcast-loader hands to a player, and when it asks the CDN: with a made-up mesh, CDN, buffer and clock.
import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";

import { hlsLoaderFor } from "../../web/loader/hls_loader.js";
import { requestFor } from "../../web/loader/request.js";
import { plugIntoShaka } from "../../web/loader/shaka_loader.js";
import { Source } from "../../web/loader/source.js";
import { Thrift } from "../../web/loader/thrift.js";
import { sha256 } from "./packager.mjs";

mock.timers.enable({ apis: ["setTimeout"] });

const SIZE = 1000;
const PICTURE_MS = 40;
const content = (text) => Uint8Array.from(Buffer.alloc(SIZE, text));
const requestTo = (path, type = "video", track = undefined) => requestFor({ type, track, url: `https://cdn.example${path}${path.includes("?") ? "&" : "?"}signed=${Math.random()}`, seconds: 2 });

class Player {
  now = 0;
  spareMs = 5000;
  cdnMs = 0;
  asked = []; // Of the CDN.
  takesRanges = true;
  source = new Source(() => this.spareMs, () => this.now);

  // One whose /live/ is tied to the packager's root, by segments of the folder `folders` below them.
  static async proven(folders = "") {
    const player = new Player();
    await player.prove(folders);
    assert.ok(player.source.review(false));
    player.flow(1000);
    player.asked = [];
    return player;
  }

  async prove(folders, options) {
    for (const name of ["a.ts", "b.ts"]) {
      await this.take(`/live/${folders}${name}`, name);
      this.carry(name, name, [0, SIZE], { folders, ...options });
    }
  }

  // Time passes, and pictures come without cargo.
  flow(ms, cargo = {}) {
    for (const end = this.now + ms; this.now < end; this.source.add({ rung: 0, isEarly: true, notices: [], parts: [], ...cargo })) this.now += PICTURE_MS;
  }

  // The bytes from `start` to `end` of the packager's file at `path` come, with the notice.
  carry(path, text, [start, end] = [0, SIZE], { track = 0, rung = track, root = "run", folders = path.replace(/[^/]*$/, ""), listed = 5, bytes = content(text), isEarly = false, hasNotice = true } = {}) {
    const place = { root, folders: sha256(folders).slice(0, 16) };
    const notice = { name: path.split("/").at(-1), place, sha256: sha256(content(text)), size: SIZE, track, rung, listed };
    this.source.add({ rung: 0, isEarly, notices: hasNotice ? [notice] : [], parts: end > start ? [{ id: notice.sha256.slice(0, 16), offset: start, bytes: bytes.slice(start, end) }] : [] });
  }

  // It must get `text`, which the CDN has there. `meanwhile` happens while the CDN answers.
  async take(path, text, { type, track, meanwhile = () => this.flow(this.cdnMs) } = {}) {
    const cdn = async (range) => {
      this.asked.push(range ? `${range.start}-${range.end}` : path);
      meanwhile();
      return content(text).slice(...(range && this.takesRanges ? [range.start, range.end] : [])).buffer;
    };
    const request = await requestTo(path, type, track);
    await this.source.wait(request, AbortSignal.abort());
    assert.equal(Buffer.from(await this.source.take(request, cdn)).toString(), Buffer.from(content(text)).toString(), path);
  }

  // Whether a request waits, and goes on waiting after each of `steps`.
  async waits(path, ...steps) {
    let isWaiting = true;
    const abort = new AbortController();
    this.source.wait(await requestTo(path), abort.signal).then(() => (isWaiting = false));
    const answers = [];
    for (const step of [() => {}, ...steps]) {
      step();
      mock.timers.tick(60);
      await settle();
      answers.push(isWaiting);
    }
    abort.abort();
    return answers;
  }
}

test("a folder is believed only once two segments from it had the announced hashes, so an ad with the same name is the CDN's", async () => {
  const player = new Player();
  player.flow(1000);
  for (const name of ["0", "1"]) {
    player.carry(`${name}.ts`, name);
    assert.deepEqual(await player.waits(`/live/${name}.ts`), [false]);
    await player.take(`/live/${name}.ts`, name);
  }
  for (const name of ["2", "3", "4"]) player.carry(`${name}.ts`, name);
  await player.take("/ads/2.ts", "an ad");
  await player.take("/ads/3.ts", "more of it");
  await player.take("/live/4.ts", "4");
  assert.deepEqual(player.asked, ["/live/0.ts", "/live/1.ts", "/ads/2.ts", "/ads/3.ts"]);
});

test("one slate that comes again and again proves nothing", async () => {
  const player = new Player();
  for (const [index, [theirs, ours]] of [...Array(5).fill(["slate", "slate"]), ["another match", "our match"]].entries()) {
    player.carry(`${index}.ts`, theirs);
    await player.take(`/live/${index}.ts`, ours);
  }
});

test("another language is the CDN's, however long it has had the same sound", async () => {
  const player = await Player.proven("video/");
  for (let index = 0; index < 10; ++index) {
    player.carry(`eng/${index}.m4s`, `stadium ${index}`, [0, SIZE], { track: 1, rung: null });
    await player.take(`/live/spa/${index}.m4s`, `stadium ${index}`, { type: "audio" });
  }
  player.carry("eng/10.m4s", "hello", [0, SIZE], { track: 1, rung: null });
  await player.take("/live/spa/10.m4s", "hola", { type: "audio" });
  for (const index of [11, 12, 13]) {
    player.carry(`eng/${index}.m4s`, `hello ${index}`, [0, SIZE], { track: 1, rung: null });
    await player.take(`/live/eng/${index}.m4s`, `hello ${index}`, { type: "audio" });
  }
  assert.deepEqual(player.asked.slice(10), ["/live/spa/10.m4s", "/live/eng/11.m4s", "/live/eng/12.m4s"]);
});

for (const spanish of ["es/N.ts", "N.ts?lang=es"]) {
  test(`so is one at ${spanish}, where the default language is at N.ts`, async () => {
    const player = await Player.proven("video/");
    await player.take("/live/video/c.ts?lang=en", "video");
    for (const [index, [ours, theirs]] of [["a", "a"], ["b", "b"], ["c", "c"], ["hello", "hola"]].entries()) {
      player.carry(`${index}.ts`, ours, [0, SIZE], { track: 1, rung: null });
      await player.take(`/live/${spanish.replace("N", index)}`, theirs, { type: "audio" });
    }
  });
}

test("a variant beside the master playlist claims no other's folder, and a folder's name may be escaped", async () => {
  const player = new Player();
  for (const name of ["0", "1", "2"]) {
    player.carry(`vidéo/${name}.ts`, `high ${name}`);
    player.carry(`${name}.ts`, `low ${name}`, [0, 0], { track: 1 });
    await player.take(`/live/${name === "1" ? "vidéo" : "vid%C3%A9o"}/${name}.ts`, `high ${name}`);
  }
  assert.equal(player.asked.length, 2);
});

test("each of the player's playlists needs a tie of its own, since only a query may tell their segments apart", async () => {
  const player = await Player.proven();
  player.carry("1.ts", "the first camera");
  await player.take("/live/1.ts", "another camera", { track: 7 });
});

test("a tie does not outlast a restart for another match or quality, and is made again for the same", async () => {
  const player = await Player.proven("high/");
  player.carry("high/1.ts", "another match", [0, SIZE], { root: "second run" });
  await player.take("/live/high/1.ts", "our match");
  player.carry("low/2.ts", "low", [0, SIZE], { root: "third run" });
  await player.take("/live/high/2.ts", "high");
  for (const name of ["3", "4", "5"]) {
    player.carry(`high/${name}.ts`, name, [0, SIZE], { root: "fourth run" });
    await player.take(`/live/high/${name}.ts`, name);
  }
  assert.deepEqual(player.asked, [1, 2, 3, 4].map((name) => `/live/high/${name}.ts`));
});

test("ads with the same file names are told apart by their folders", async () => {
  const player = await Player.proven("ads/0/");
  for (const ad of [1, 2]) for (const part of [0, 1]) player.carry(`ads/${ad}/${part}.ts`, `ad ${ad} ${part}`);
  for (const ad of [1, 2]) for (const part of [0, 1]) await player.take(`/live/ads/${ad}/${part}.ts`, `ad ${ad} ${part}`);
  assert.deepEqual(player.asked, []);
});

test("two claims to one address go to the CDN unless they agree, and one other hash there undoes the tie", async () => {
  const player = await Player.proven();
  player.carry("slate.ts", "slate", [0, 0]);
  player.carry("slate.ts", "slate", [0, SIZE], { track: 1 });
  await player.take("/live/slate.ts", "slate");
  for (const track of [0, 1]) player.carry("1.ts", `quality ${track}`, [0, SIZE], { track });
  await player.take("/live/1.ts", "quality 1");
  player.carry("2.ts", "quality 0 again");
  await player.take("/live/2.ts", "quality 1 again");
  assert.deepEqual(player.asked, ["/live/1.ts", "/live/2.ts"]);
});

test("another quality with the same name is not mistaken, and its rung is then wanted", async () => {
  const player = await Player.proven("high/");
  player.carry("high/1.ts", "high");
  player.carry("low/1.ts", "low", [0, 0], { track: 1 });
  await player.take("/live/low/1.ts", "low");
  assert.equal(player.source.wantedRung, 1);
  player.carry("low/2.ts", "low two", [0, 0], { track: 1 });
  assert.deepEqual(await player.waits("/live/low/2.ts"), [false], "its rung does not come yet");
});

test("only the missing bytes come from the CDN, unless it ignores ranges", async () => {
  const player = await Player.proven();
  player.carry("1.ts", "one", [0, 600]);
  await player.take("/live/1.ts", "one");
  for (const span of [[0, 100], [300, 400], [700, SIZE]]) player.carry("2.ts", "two", span);
  await player.take("/live/2.ts", "two");
  player.takesRanges = false;
  for (const name of ["3.ts", "4.ts"]) {
    player.carry(name, name, [0, 600]);
    await player.take(`/live/${name}`, name);
  }
  assert.deepEqual(player.asked.splice(0), ["600-1000", "100-700", "600-1000", "/live/3.ts", "/live/4.ts"]);
  player.takesRanges = true;
  player.flow(11_000);
  player.carry("5.ts", "five", [0, 600]);
  await player.take("/live/5.ts", "five");
  assert.deepEqual(player.asked, ["600-1000"], "ranges are tried again");
});

test("a wrong byte from the mesh, or a CDN with other bytes, never yields a mixture", async () => {
  const player = await Player.proven();
  player.carry("1.ts", "one", [0, SIZE], { bytes: content("one").fill(0, 500, 501) });
  await player.take("/live/1.ts", "one");
  player.carry("2.ts", "two", [0, 600]);
  await player.take("/live/2.ts", "the CDN's own");
  assert.equal(player.source.stats.meshBytes, 0);
});

test("a name that the packager uses again never gets its old bytes", async () => {
  const player = await Player.proven();
  player.carry("1.ts", "one");
  await player.take("/live/1.ts", "one");
  await player.take("/live/1.ts", "one again");
  player.carry("2.ts", "not taken");
  player.carry("0.ts", "after a restart", [0, SIZE], { listed: 1 });
  await player.take("/live/2.ts", "two again");
  player.carry("3.ts", "before an outage");
  player.now += 10_000;
  await player.take("/live/3.ts", "three again");
});

test("a ring of names is served, though its first segments had no notice", async () => {
  const player = new Player();
  for (let index = 0; index < 30; ++index) {
    if (index >= 3) player.carry(`${index % 6}.ts`, `segment ${index}`);
    await player.take(`/live/${index % 6}.ts`, `segment ${index}`);
  }
  assert.equal(player.asked.length, 5);
});

test("a request waits only while the mesh is live, the buffer lasts, and more of the segment can come", async () => {
  const player = await Player.proven();
  assert.deepEqual(await player.waits("/live/1.ts", () => player.carry("1.ts", "one", [0, 500]), () => player.carry("1.ts", "one", [500, SIZE])), [true, true, false]);
  assert.deepEqual(await player.waits("/live/2.ts", () => player.carry("2.ts", "two", [0, 500]), () => player.carry("3.ts", "three", [0, 1])), [true, true, false]);
  assert.deepEqual(await player.waits("/live/3.ts", () => (player.spareMs = 0)), [true, false]);
  player.spareMs = 5000;
  assert.deepEqual(await player.waits("/live/3.ts", () => (player.now += 1600)), [true, false]);
  const tick = () => player.flow(1000);
  tick();
  assert.deepEqual(await player.waits("/live/past.ts", tick, tick, tick, tick, tick), [true, true, true, true, true, false]);
  assert.deepEqual(await player.waits("/live/next-of-the-past.ts"), [false]);
});

test("parts may come in any order, also before their notice", async () => {
  const player = await Player.proven();
  const early = (span, hasNotice) => () => player.carry("1.ts", "one", span, { isEarly: true, hasNotice });
  assert.deepEqual(await player.waits("/live/1.ts", early([800, SIZE], false), early([0, 100], true), early([100, 800], false)), [true, true, true, false]);
  await player.take("/live/1.ts", "one");
  assert.deepEqual(player.asked, []);
});

test("pictures that only have their turn to play are no sign of life", async () => {
  const player = await Player.proven();
  const repeats = () => player.flow(800, { isRepeat: true, isEarly: false });
  assert.deepEqual(await player.waits("/live/1.ts", repeats, repeats), [true, true, false]);
  assert.equal(player.source.isLive, false);
});

test("a mesh that falters is waited for only with a long buffer, and is left if the CDN is slow too", async () => {
  const player = await Player.proven();
  const falter = () => (player.now += 500);
  player.spareMs = 3000;
  player.carry("1.ts", "one", [0, 300]);
  assert.deepEqual(await player.waits("/live/1.ts", () => player.flow(500), falter), [true, true, false]);
  const wanted = [];
  const meanwhile = () => [100, 400, 1700].forEach((ms) => ((player.now += ms), wanted.push(player.source.review(false))));
  await player.take("/live/1.ts", "one", { meanwhile });
  assert.deepEqual([wanted, player.source.wantedRung], [[true, false, false], null]);

  const isWantedAfter = async (cdnMs, name) => {
    await player.take(`/live/${name}.ts`, name, { meanwhile: () => (player.now += cdnMs) });
    player.now += 10_000;
    return player.source.review(false);
  };
  assert.deepEqual([await isWantedAfter(1000, "narrow"), await isWantedAfter(500, "roomy")], [false, true]);
});

test("neither a slow CDN nor a silent mesh alone is a reason to leave, but a buffer below the reserve is", async () => {
  const player = await Player.proven();
  const take = (name, pass, isWanted) => player.take(`/live/${name}.ts`, name, { meanwhile: () => (pass(), assert.equal(player.source.review(false), isWanted)) });
  await take("slow", () => player.flow(2000), true);
  player.now += 2000;
  await take("silent", () => (player.now += 100), true);
  player.spareMs = -1;
  await take("short", () => player.flow(500), false);
});

test("the mesh is joined only once the player has its buffer and the line has room, and does not spoil its estimate of the line", async () => {
  const player = Object.assign(new Player(), { spareMs: -1200 });
  assert.equal(player.source.review(false), false);
  player.spareMs = 3000;
  await player.take("/live/0.ts", "zero", { meanwhile: () => (player.now += 1800) });
  assert.equal(player.source.review(false), false, "the line is full");
  await player.take("/live/1.ts", "one", { meanwhile: () => ((player.now += 600), assert.equal(player.source.review(false), false)) });
  assert.equal(player.source.review(false), true);
  const toldAfter = async (cdnMs) => (await Object.assign(player, { cdnMs }).take("/live/2.ts", "two"), player.source.msFor(SIZE));
  assert.deepEqual([await toldAfter(1000), await toldAfter(2000), await toldAfter(200)], [600, 1000, 200]);
});

test("on a narrow line, the viewer's code may come only between the player's fetches", async () => {
  const player = new Player();
  const lines = [];
  for (const ms of [1, 20, 20]) {
    await player.take("/live/1.ts", "one", { meanwhile: () => ((player.now += ms), lines.push(player.source.line)) });
    lines.push(player.source.line);
  }
  assert.deepEqual(lines, ["free", "free", "free", "idle", "busy", "idle"]);
});

test("below the highest quality, the line is measured every 20 s until it is ample", async () => {
  const secondsAtCdn = async (track) => {
    const player = Object.assign(new Player(), { cdnMs: 1000 });
    await player.prove(`${track}/`, { track });
    const seconds = [];
    for (let second = 0; second < 120; second += 2) {
      player.cdnMs = second < 50 ? 1000 : PICTURE_MS;
      for (const each of [0, 1]) player.carry(`${each}/${second}.ts`, `${each} ${second}`, [0, SIZE], { track: each });
      const [asked, began] = [player.asked.length, player.now];
      await player.take(`/live/${track}/${second}.ts`, `${track} ${second}`);
      if (player.asked.length > asked) seconds.push(second);
      player.flow(began + 2000 - player.now);
    }
    return [seconds, player.source.msFor(SIZE)];
  };
  assert.deepEqual(await secondsAtCdn(1), [[22, 44, 66], PICTURE_MS]);
  assert.deepEqual(await secondsAtCdn(0), [[], 1000]);
});

test("hls.js hears of any failure", async () => {
  const Loader = hlsLoaderFor({ wait: async () => {}, take: () => Promise.reject(new RangeError("out of memory")) });
  const heard = [];
  const loader = new Loader({ loader: class { stats = {}; } });
  await loader.load({ url: "https://cdn.example/1.ts", frag: { type: "main", sn: 1, duration: 2 } }, {}, { onError: ({ text }) => heard.push(text) });
  assert.deepEqual(heard, ["RangeError: out of memory"]);
});

test("Shaka can abort a request that waits", async () => {
  const ShakaError = Object.assign(class { constructor(...all) { this.code = all[2]; } }, { Severity: {}, Category: {}, Code: { OPERATION_ABORTED: 7001 } });
  const util = { Error: ShakaError, AbortableOperation: class { constructor(promise, abort) { Object.assign(this, { promise, abort }); } } };
  const NetworkingEngine = { registerScheme() {}, PluginPriority: {}, RequestType: { SEGMENT: 1 }, AdvancedRequestType: { MEDIA_SEGMENT: 1 } };
  let filter;
  const { source } = await Player.proven();
  plugIntoShaka(source, { net: { NetworkingEngine }, util }, { getNetworkingEngine: () => ({ registerRequestFilter: (given) => (filter = given) }) });
  const waiting = filter(1, { uris: ["https://cdn.example/live/1.ts"], headers: {} }, { type: 1, stream: { type: "video" } });
  await waiting.abort();
  await assert.rejects(waiting.promise, { code: 7001 });
});

test("a mesh that is of no use is left for ever longer, and one that is paused until it plays", () => {
  const secondsWanted = (use, isPaused = () => false) => {
    const [thrift, stats] = [new Thrift(), { meshBytes: 0, receivedBytes: 0 }];
    for (let second = 0; second < 3600; ++second) {
      if (thrift.review(1000 * second, isPaused(second), stats)) [stats.meshBytes, stats.receivedBytes] = [stats.meshBytes + use, stats.receivedBytes + 1];
    }
    return stats.receivedBytes;
  };
  assert.equal(secondsWanted(0.5), 3600);
  assert.ok(secondsWanted(0.1) < 500);
  assert.equal(secondsWanted(1, (second) => second > 100 && second <= 1109), 2600);
});

test("a mesh that has made way returns after 5 s, and later each time until it has been of use", () => {
  const thrift = new Thrift();
  let second = 0;
  const isWanted = () => thrift.review(1000 * ++second, false, { meshBytes: second, receivedBytes: second });
  const rest = () => {
    const began = second;
    thrift.makeWay(1000 * second);
    while (!isWanted());
    return second - began;
  };
  assert.deepEqual([rest(), rest(), rest()], [5, 10, 20]);
  while (second < 100) isWanted();
  assert.equal(rest(), 5);
});
