// Where seeks land, and what the page says while it shows the past, on virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Cues } from "../../web/player/cues.js";
import { uptime } from "../../web/time.js";
import { Past } from "./past_world.mjs";
import { setClockForward, World } from "./stream_world.mjs";

// The world's clock begins at 100.5 s.
const story = (name, stretches, tell, gopMs) =>
  test(name, async (context) => {
    const world = new World(context);
    const past = new Past(world, stretches, gopMs);
    await world.run(1000);
    await tell(world, past);
  });

const assertNear = (ms, aimMs, byMs) => assert.ok(Math.abs(ms - aimMs) <= byMs, `${ms} is not near ${aimMs}`);

for (const gopMs of [1000, 2000, 8400, 20_000]) {
  const seeks = async (_, past) => {
    for (const seconds of [22, 5, 30, 13, 59, 0, 40]) assertNear(await past.firstAfter(() => past.rewind.seekTo(seconds)), 11_800 + 1000 * seconds, 1000);
  };
  story(`a seek lands within a second, with keyframes ${gopMs} ms apart`, [[11_800, 200_000]], seeks, gopMs);
}

story("each step back crosses a break, and goes ten seconds of video further", [[10_000, 66_000], [80_000, 200_000]], async (_, past) => {
  await past.firstAfter(() => past.rewind.seekTo(72));
  const videoMs = (ms) => (ms >= 80_000 ? ms - 14_000 : ms);
  for (let press = 0; press < 3; ++press) {
    const fromMs = videoMs(past.shown.at(-1));
    assertNear(videoMs(await past.firstAfter(() => past.click("back"), 3000)), fromMs - 10_000, 1200);
  }
});

story("in a break a step back shows the video before it, and then words, until the stream is back", [[10_000, 110_000], [170_000, 300_000]], async (world, past) => {
  await world.run(9000);
  past.live = { state: "retrying", reason: "no video yet" };
  await world.run(25_000);
  assertNear(await past.firstAfter(() => past.click("back")), 100_000, 2000);
  await world.run(15_000);
  assert.equal(past.state, "interrupted");
  await world.run(20_000);
  past.live = { state: "live" };
  await world.run(8000);
  assert.ok(past.state === "rewound" && past.shown.at(-1) > 170_000);
});

const BREAK = { state: "retrying", reason: "no video yet" };

for (const afterMs of [500, 3000, 15_000]) {
  test(`a page that was opened in a break steps back ten seconds of video, ${afterMs} ms after its end`, async (context) => {
    const world = new World(context);
    const past = Object.assign(new Past(world, [[10_000, 55_000], [120_000, 300_000]]), { live: BREAK, event: { interrupted: true }, isIdle: true });
    await world.run(19_500);
    assert.equal(past.rewind.times.duration, 44);
    Object.assign(past, { live: { state: "live" }, event: {} });
    await world.run(afterMs);
    if (afterMs >= 3000) assertNear(past.rewind.times.duration, 110 + afterMs / 1000, 1);
    const aimMs = world.now - 10_000 - (afterMs < 10_000 ? 65_000 : 0);
    assertNear(await past.firstAfter(() => past.click("back")), aimMs, afterMs < 3000 ? 4000 : 2000);
  });
}

story("in a break the clock stands and seeks land, though the buttons had faded long before", [[10_000, 170_000], [200_000, 300_000]], async (world, past) => {
  past.isIdle = true;
  await world.run(68_500);
  assert.ok(past.heads <= 3, `${past.heads} heads`);
  past.live = BREAK;
  await world.run(20_000);
  assertNear(past.rewind.times.duration, 160, 1);
  assert.equal(past.textOf("go-live"), "Waiting");
  assertNear(await past.firstAfter(() => past.click("back")), 160_000, 2000);
  past.click("go-live");
  assertNear(await past.firstAfter(() => past.rewind.seekTo(140)), 150_000, 1000);
  past.click("go-live");
  await world.run(10_000);
  past.live = { state: "live" };
  await world.run(1000);
  assertNear(past.rewind.times.duration, (world.now - 10_000) / 1000, 1);
  assert.equal(past.textOf("go-live"), "Live");
});

story("a page that wakes in a break has the right clock after it", [[10_000, 110_000], [170_000, 300_000]], async (world, past) => {
  past.isIdle = true;
  await world.run(8500);
  past.live = BREAK;
  await world.run(40_000);
  setClockForward(60_000);
  await world.run(20_000);
  past.live = { state: "live" };
  await world.run(10_000);
  assertNear(past.rewind.times.duration, 170, 1);
});

for (const [ended, state] of [[false, "interrupted"], [true, "unreachable"]]) {
  story(`a past whose server is down is "${state}" once it has run out, and goes on where it was`, [[10_000, ended ? 90_000 : 200_000]], async (world, past) => {
    Object.assign(past, { ended, live: { state: ended ? "ended" : "live" } });
    await world.run(3000);
    await past.firstAfter(() => past.rewind.seekTo(5));
    past.isDown = true;
    await world.run(15_000);
    assert.equal(past.state, state);
    past.isDown = false;
    await world.run(5000);
    assert.deepEqual([past.state, past.shown], [ended ? "replay" : "rewound", past.shown.map((_, i) => past.shown[0] + 200 * i)]);
  });
}

story("once the next event has begun, the last one's replay ends in the countdown, and leaves no times", [[10_000, 90_000]], async (world, past) => {
  Object.assign(past, { ended: true, live: { state: "ended" } });
  await world.run(3000);
  await past.firstAfter(() => past.rewind.seekTo(75));
  Object.assign(past, { live: { state: "retrying", reason: "the event has not begun" }, event: { starts_at: "2999-01-01T00:00Z" } });
  await world.run(12_000);
  assert.deepEqual([past.state, past.rewind.times], ["upcoming", {}]);
});

story("a clock that is set forward moves neither the timeline nor a pause", [[10_000, 200_000]], async (world, past) => {
  setClockForward(600_000);
  await world.run(1000);
  assertNear(past.rewind.times.duration, 92, 2);
  const pausedMs = world.now;
  past.player.controls.paused = true;
  await world.run(8000);
  assertNear(await past.firstAfter(() => (past.player.controls.paused = false)), pausedMs, 500);
});

test("a seek that comes right after the first head stays", async (context) => {
  const world = new World(context);
  const past = new Past(world, [[10_000, 200_000]]);
  while (!past.rewind.isOffered && world.now < 110_000) await world.run(5);
  await past.firstAfter(() => past.rewind.seekTo(20));
  assert.equal(past.state, "rewound");
});

test("rewind's copy of the clock tells the page's time, though it is loaded after a sleep", async (context) => {
  new World(context);
  uptime();
  setClockForward(60_000);
  const before = uptime();
  assert.equal((await import("../../web/time.js?copy")).uptime(), before);
});

test("a cue that waits for its picture does not outlast the encoder", () => {
  let shown;
  const told = [];
  const cues = Object.assign(new Cues(() => shown), { onCue: ({ data }) => told.push(...data) });
  const play = (from, to) => {
    for (shown = from; shown <= to; shown += 500) cues.advance();
  };
  cues.add({ pts: 9000, detail: { data: Uint8Array.of(1) } }, 3000);
  play(3000, 5000);
  cues.add({ pts: 7000, detail: { data: Uint8Array.of(2) } }, 200);
  play(0, 10_000);
  assert.deepEqual(told, [2]);
});
