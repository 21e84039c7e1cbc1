// `make demo`, alone and with a standby. It uses fixed ports, so it gets a network of its own.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { MIXCAST, Show } from "./harness.mjs";
import { isolate } from "./internet.mjs";

isolate();
execSync("ip link set lo up");

const DEMO = fileURLToPath(new URL("../../tools/demo", import.meta.url));
const FRAMES_PER_SECOND = 30;

// How many seconds of video the demo's own viewer played.
function secondsPlayed(seconds, settings) {
  return Show.of(async (show) => {
    const demo = show.run(DEMO, [MIXCAST, seconds], { env: { ...process.env, ...settings } });
    assert.equal(await demo.exited, 0, demo.out + demo.err);
    return demo.out.match(/played (\d+) segments/)[1] / FRAMES_PER_SECOND;
  });
}

test("the demo plays while its audience is replaced and an edge is killed", async () => {
  const played = await secondsPlayed(12, {});
  assert.ok(played > 6, `${played} s`);
});

test("the demo plays on after its origin is killed at 10 s", async () => {
  const played = await secondsPlayed(24, { STANDBY: "1" });
  assert.ok(played > 14, `${played} s`);
});
