// The watch page's decisions, without a browser.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";

import { Gate, isOverdue } from "../../web/player/gate.js";
import { SafetyNet } from "../../web/safety_net.js";
import { Story } from "../../web/story.js";
import { uptime } from "../../web/time.js";

const SITE = "https://live.example.org/";

// Sets both of a page's clocks. `sleep(ms)` moves only the wall clock.
function clocksOf(context) {
  let [now, slept] = [0, 0];
  context.mock.method(performance, "now", () => now);
  context.mock.method(Date, "now", () => now + slept);
  uptime();
  return { pass: (ms) => (now += ms), sleep: (ms) => (slept += ms) };
}

// A stream through the gate. The function sends a segment, and resolves to what comes out.
function streamThrough(gate) {
  let sender;
  const reader = gate.admit(new ReadableStream({ start: (controller) => (sender = controller) })).getReader();
  return async (id, sentMs, ageMs) => {
    sender.enqueue({ id, sentMs, ageMs });
    return (await reader.read()).value;
  };
}

test("the gate knows what an earlier viewer has played, but not a later event's numbers", async (context) => {
  const [clocks, gate] = [clocksOf(context), new Gate()];
  assert.equal((await streamThrough(gate)(100n, 0, 500)).repeated, false);
  const send = streamThrough(gate);
  assert.equal((await send(100n, 70_000, 300)).repeated, true);
  assert.equal((await send(101n, 70_000, 600)).repeated, false);
  clocks.pass(60_000);
  assert.equal((await streamThrough(gate)(5n, 0, 500)).repeated, false);
});

test("a backlog that comes at once is no long wait for a picture", async (context) => {
  clocksOf(context);
  const gate = new Gate();
  const send = streamThrough(gate);
  for (let id = 0; id < 10; ++id) await send(id, 0, 10_000 - 1000 * id);
  assert.ok(gate.unseenMs <= 1000);
});

test("video grows old in a queue, and in the machine's sleep", async (context) => {
  const clocks = clocksOf(context);
  const send = streamThrough(new Gate());
  assert.equal(isOverdue((await send(1n, 0, 5500)).bornAt), false);
  clocks.pass(800);
  assert.equal(isOverdue((await send(2n, 33, 5500)).bornAt), true);
  const { bornAt } = await send(3n, 800, 500);
  assert.equal(isOverdue(bornAt), false);
  clocks.sleep(20_000);
  assert.equal(isOverdue(bornAt), true);
  assert.equal(await send(4n, 833, 500), undefined);
});

test("the page reads only as much of the safety net's answer as it can use", async (context) => {
  let readMb = 0;
  const pull = (body) => (++readMb < 100 ? body.enqueue(new Uint8Array(1e6)) : body.close());
  context.mock.method(globalThis, "fetch", async () => new Response(new ReadableStream({ pull })));
  assert.equal((await new SafetyNet(SITE, null).get("start")).byteLength, 300_000);
  assert.ok(readMb < 5);
});

test("the words stand still while the viewer's reasons take turns", () => {
  const player = { canPlay: true, showing: true, controls: {} };
  const story = new Story();
  const statesFor = (now, edgesAreFull, ...reasons) => reasons.map((reason) => story.stateAt(now, { state: "retrying", reason, edgesAreFull }, {}, player));

  assert.deepEqual(statesFor(9000, true, "no tracker answers", "no neighbor answers"), ["blocked", "blocked"]);
  assert.equal(story.stateAt(10_000, { state: "live" }, {}, player), "live");
  assert.deepEqual(statesFor(13_000, false, "no video yet", "waiting for a keyframe"), ["interrupted", "interrupted"]);
});

test("each phrase that the page looks for is still in a reason that the viewer gives", () => {
  const read = (path) => readFileSync(new URL(`../../${path}`, import.meta.url), "utf8");
  const sources = (area) => readdirSync(new URL(`../../src/${area}`, import.meta.url), { recursive: true }).map((name) => `src/${area}/${name}`);
  const texts = ["protocol/mesh", "protocol/tracking", "edge/tracker"].flatMap(sources).filter((path) => /\.(cpp|h)$/.test(path)).flatMap((path) => read(path).match(/"[^"\n]* [^"\n]*"/g) ?? []);
  const phrases = [...read("web/story.js").matchAll(/\/([a-z |]+)\/\.test\(\w+\.reason\)/g)].flatMap((found) => found[1].split("|"));
  assert.ok(phrases.length > 0);
  for (const phrase of phrases) assert.ok(texts.some((text) => text.includes(phrase)), phrase);
});
