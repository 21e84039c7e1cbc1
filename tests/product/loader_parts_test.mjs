// What mixcast-loader hands to a player, and when it asks the CDN: with a made-up mesh, CDN, buffer and clock.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Source } from "../../web/loader/source.js";
import { Thrift } from "../../web/loader/thrift.js";
import { sleep } from "./harness.mjs";
import { sha256 } from "./packager.mjs";

const SIZE = 1000;
const content = (text) => Uint8Array.from(Buffer.alloc(SIZE, text));

class Player {
  now = 0;
  spareMs = 5000;
  asked = []; // Of the CDN.
  takesRanges = true;
  source = new Source(() => this.spareMs, () => this.now);

  // One whose folder /live/ is proven.
  static async proven() {
    const player = new Player();
    await player.take("/live/0.ts", "zero");
    player.carry("0.ts", "zero");
    player.asked = [];
    return player;
  }

  // The bytes from `start` to `end` come, with the notice.
  carry(name, text, [start, end] = [0, SIZE], { track = 0, listed = 5, bytes = content(text), isEarly = false, hasNotice = true } = {}) {
    const notice = { name, sha256: sha256(content(text)), size: SIZE, track, rung: track, listed };
    this.source.add({ rung: 0, isEarly, notices: hasNotice ? [notice] : [], parts: end > start ? [{ id: notice.sha256.slice(0, 16), offset: start, bytes: bytes.slice(start, end) }] : [] });
  }

  // It must get `text`, which the CDN has there.
  async take(path, text) {
    const cdn = async (range) => {
      this.asked.push(range ? `${range.start}-${range.end}` : path);
      return content(text).slice(...(range && this.takesRanges ? [range.start, range.end] : [])).buffer;
    };
    assert.deepEqual(new Uint8Array(await this.source.take(this.#ask(path), cdn)), content(text));
  }

  // Whether a request waits, and goes on waiting after each of `steps`.
  async waits(path, ...steps) {
    let isWaiting = true;
    const abort = new AbortController();
    this.source.wait(this.#ask(path), abort.signal).then(() => (isWaiting = false));
    const answers = [];
    for (const step of [() => {}, ...steps]) {
      step();
      await sleep(60);
      answers.push(isWaiting);
    }
    abort.abort();
    return answers;
  }

  #ask(path) {
    return { type: "video", url: `https://cdn.example${path}?signed=${Math.random()}` };
  }
}

test("a folder is believed only once a segment from it had the announced hash, so an ad with the same name is the CDN's", async () => {
  const player = new Player();
  player.carry("1.ts", "one");
  assert.deepEqual(await player.waits("/live/1.ts"), [false]);
  await player.take("/live/1.ts", "one");
  for (const name of ["2", "3", "4"]) player.carry(`${name}.ts`, name);
  await player.take("/ads/2.ts", "an ad");
  await player.take("/ads/3.ts", "more of it");
  await player.take("/live/4.ts", "4");
  assert.deepEqual(player.asked, ["/live/1.ts", "/ads/2.ts", "/ads/3.ts"]);
});

test("another quality with the same name is not mistaken, and its rung is then wanted", async () => {
  const player = await Player.proven();
  player.carry("1.ts", "high");
  player.carry("1.ts", "low", [0, 0], { track: 1 });
  await player.take("/low/1.ts", "low");
  assert.equal(player.source.wantedRung, 1);
  player.carry("2.ts", "low two", [0, 0], { track: 1 });
  assert.deepEqual(await player.waits("/low/2.ts"), [false], "its rung does not come yet");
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
  assert.deepEqual(player.asked, ["600-1000", "100-700", "600-1000", "/live/3.ts", "/live/4.ts"]);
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

test("a request waits only while the mesh is live, the buffer lasts, and more of the segment can come", async () => {
  const player = await Player.proven();
  assert.deepEqual(await player.waits("/live/1.ts", () => player.carry("1.ts", "one", [0, 500]), () => player.carry("1.ts", "one", [500, SIZE])), [true, true, false]);
  assert.deepEqual(await player.waits("/live/2.ts", () => player.carry("2.ts", "two", [0, 500]), () => player.carry("3.ts", "three", [0, 1])), [true, true, false]);
  assert.deepEqual(await player.waits("/live/3.ts", () => (player.spareMs = 0)), [true, false]);
  player.spareMs = 5000;
  assert.deepEqual(await player.waits("/live/3.ts", () => (player.now += 1600)), [true, false]);
  const tick = () => ((player.now += 1000), player.carry("3.ts", "three", [0, 1]));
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
