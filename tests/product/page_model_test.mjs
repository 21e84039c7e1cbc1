// Replays the traces of page_model.cpp through web/stream. The real page must decide as the lab's model of it did.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { Downlink } from "../../web/stream/downlink.js";
import { RungChoice } from "../../web/stream/rung_choice.js";
import { Splicer } from "../../web/stream/splicer.js";
import { World } from "./stream_world.mjs";

const SEEDS = Number(process.env.FUZZ_RUNS ?? 12);

function traceOf(part, seed) {
  const text = execFileSync(`${process.env.MIXCAST_BUILD}/tests/page_model`, [part, seed], { encoding: "utf8", maxBuffer: 1 << 26 });
  return text.trim().split("\n").map((line) => JSON.parse(line));
}

test("both splicers play the same segments at the same times", (context) => {
  const world = new World(context);
  for (let seed = 1; seed <= SEEDS; ++seed) {
    const [splicer, shown] = [new Splicer(() => {}), []];
    let hasPicture = false;
    splicer.feed = { break: () => (hasPicture = false), play: ({ id, rung, keyframe }) => (hasPicture ||= keyframe) && shown.push([id, rung]) };
    for (const { now, leastMs, segments, ...model } of traceOf("splicer", seed)) {
      [world.now, splicer.leastDelayMs] = [now, leastMs];
      for (const { isMesh, follows, ...rest } of segments) {
        splicer[isMesh ? "fromMesh" : "fromEdge"]({ ...rest, bornAt: rest.bornMs, media: new Uint8Array(1) }, follows || undefined);
      }
      splicer.tick();
      assert.deepEqual({ seed, now, played: shown.splice(0), wanted: splicer.wanted?.id ?? 0, meshSuffices: splicer.meshSuffices }, { seed, now, ...model });
    }
  }
});

test("both measure a downlink alike, and ask for the same rungs", () => {
  const rungs = [["a", 1080, 6000], ["b", 720, 2500], ["c", 360, 600], ["audio", 0, 100]].map(([name, height, kbps]) => ({ name, height, kbps, live: true }));
  for (let seed = 1; seed <= SEEDS; ++seed) {
    const [choice, downlink] = [new RungChoice(true), new Downlink()];
    choice.setLadder({ rungs, base: 1 });
    for (const { now, queueMs, bytes, leftMs, holds, ...model } of traceOf("rungs", seed)) {
      downlink.noteClock(now, now - queueMs);
      downlink.noteBytes(now, bytes);
      const kbps = downlink.kbps(now);
      const overfills = kbps !== null && choice.noteBandwidth(now, choice.wanted, kbps, leftMs);
      if (holds) choice.hold(now);
      choice.advance(now, choice.wanted);
      assert.deepEqual({ seed, now, isFull: kbps !== null, overfills, options: String(new URLSearchParams(choice.options)) }, { seed, now, ...model });
    }
  }
});
