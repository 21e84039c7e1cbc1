// Two origins with a real ladder, beneath an edge.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { flowing, startEdge, startViewer } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { makeLadder, RUNG_FLAGS, RUNGS } from "./ladder.mjs";
import { Pair, succeeds } from "./pair.mjs";

const SMALL_RUNGS = RUNGS.map(({ name }, i) => ({ name, width: 320 - 64 * i, height: 176 - 32 * i, kbps: 400 - 120 * i }));

// Checksums of the coded pictures, in the order of decoding.
async function picturesOf(show, file, track) {
  const list = await succeeds(show.ffmpeg(`-i ${file} -map 0:v:${track} -c copy -f framemd5 -`));
  return list.split("\n").filter((line) => /^\d/.test(line)).map((line) => line.split(",")[5].trim());
}

// How many pictures the file lacks at each of its gaps. None may come twice.
async function gapsIn(show, file, rung) {
  const sent = await picturesOf(show, "ladder.ts", rung);
  const numbers = (await picturesOf(show, file, 0)).slice(0, -1).map((hash) => sent.indexOf(hash));
  const steps = numbers.slice(1).map((number, i) => number - numbers[i]);
  assert.ok(steps.every((step) => step > 0), `${file} has a picture twice, or a damaged one: ${numbers}`);
  return steps.filter((step) => step > 1).map((step) => step - 1);
}

test("a handover and a takeover beneath an edge repeat no picture in any rung, and lose at most 3 s", (t) =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await makeLadder(show, { seconds: 70, rungs: SMALL_RUNGS });
    for (const index of [0, 1]) await pair.start(index, ...RUNG_FLAGS, "--upload-kbps", 20000);
    const programs = RUNGS.map((_, i) => `-program st=${i}:st=3:st=4`).join(" ");
    const outputs = pair.hosts.map((host) => `-map 0:v -map 0:a -c copy ${programs} -f mpegts udp://${host}:5000?pkt_size=1316`);
    show.ffmpeg(`-re -i ladder.ts ${outputs.join(" ")}`);
    const edge = await startEdge(Object.assign(show, { key: "key" }), "edge");
    await edge.says(/serving viewers/);
    const viewers = RUNGS.map(({ name }) => startViewer(show, name, "--rung", name));
    const streams = await Promise.all(RUNGS.map(({ name }) => flowing(show, edge.url, `rung=${name}`)));
    const counts = () => [...viewers.map((viewer) => viewer.of("played").length), ...streams.map(({ segments }) => segments.length)];
    const playOn = (before = counts()) => until("all play on", () => counts().every((count, i) => count > before[i] + 500));

    const [first, second] = await pair.settled();
    await until("all play at the edge", async () => (await edge.metric("viewers")) === 3 && counts().every(Boolean));
    await succeeds(show.mixcast("handover", "--key", "key", `${pair.hosts[first.index]}:7700`));
    await playOn();
    assert.equal((await pair.settled())[0], second);
    await second.stop("SIGKILL");
    await playOn();
    assert.equal(await edge.metric("viewers"), 3);

    await Promise.all(viewers.map(({ program }) => program.stop()));
    for (const [rung, { name }] of RUNGS.entries()) {
      writeFileSync(join(show.folder, `http-${name}.ts`), Buffer.concat(streams[rung].segments.map(({ bytes }) => bytes)));
      for (const file of [`${name}.ts`, `http-${name}.ts`]) {
        const gaps = await gapsIn(show, file, rung);
        t.diagnostic(`${file} lacks [${gaps}] pictures`);
        assert.ok(gaps.length <= 1 && gaps.every((pictures) => pictures <= 90), `${file} lacks [${gaps}] pictures`);
      }
    }
  }));
