// A real x264 ladder through a real edge.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { changeRung, flowing, startEdge, startViewer } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { recordEvents } from "./promises.mjs";

const RUNGS = ["large", "medium", "small"];

function sendLadder(show, url) {
  const sources = "-re -f lavfi -i testsrc2=size=320x180:rate=30 -re -f lavfi -i sine=440";
  const scale = "-filter_complex [0]split=3[a][x][y];[x]scale=214:120[b];[y]scale=128:72[c]";
  const codecs = "-c:a aac -c:v libx264 -preset veryfast -force_key_frames expr:gte(t,n_forced) -sc_threshold 0";
  const programs = RUNGS.map((_, index) => `-program st=${index}:st=3`).join(" ");
  return show.ffmpeg(`${sources} ${scale} -map [a] -map [b] -map [c] -map 1 ${codecs} ${programs} -f mpegts ${url}?pkt_size=1316`);
}

// Every segment once and exact, up to the last. Returns the rungs in their turn.
function rungsOf(segments, origin) {
  const published = origin.of("published").filter(({ segment }) => segment >= segments[0].segment);
  assert.deepEqual(segments.map(({ segment }) => segment), published.map(({ segment }) => segment));
  const rungs = [];
  segments.forEach(({ rung, sha256 }, i) => {
    assert.equal(sha256, published[i].rungs[rung].sha256);
    if (rung === rungs.at(-1)) return;
    assert.ok(published[i].switch_point);
    rungs.push(rung);
  });
  return rungs;
}

function playedBy(viewer) {
  const output = readFileSync(viewer.output);
  let at = 0;
  return viewer.of("played").map((line) => ({ ...line, sha256: createHash("sha256").update(output.subarray(at, (at += line.bytes))).digest("hex") }));
}

test("viewers and HTTP streams at an edge get any rung, and change it without a gap", () =>
  Show.of(async (show) => {
    const input = `udp://${show.origin}:9000`;
    const origin = recordEvents(show, "origin");
    await show.broadcast("--input", input, "--upload-kbps", 20000, "--events", origin.path, "--no-port-mapping", ...RUNGS.flatMap((name) => ["--rung", name]));
    sendLadder(show, input);
    const edge = await startEdge(show, "edge");
    await edge.says(/serving viewers/);
    const zapper = startViewer(show, "zapper", "--rung", "small", "--commands", "-");
    const urls = [edge.url, `http://${show.origin}:7700/`];
    const streams = await Promise.all(urls.map((url) => flowing(show, url, "rung=small")));
    assert.deepEqual(streams[0].ladder.rungs.map(({ height }) => height), [180, 120, 72, 0]);
    // A joiner begins at the base rung, which at first rests on a rough measurement of the rates.
    await until("the base rung is settled", () => streams[0].ladder.base <= 2);
    const screen = startViewer(show, "screen", "--max-height", 130);
    await until("both play at the edge", async () => (await edge.metric("viewers")) === 2 && (await edge.metric("playing_ratio")) === 1);

    for (const rung of ["large", "medium"]) {
      zapper.program.child.stdin.write(`${JSON.stringify({ rung })}\n`);
      await Promise.all(urls.map((url, i) => changeRung(show, url, streams[i], `rung=${rung}`)));
      await until(`all play ${rung}`, () => [zapper.of("played"), ...streams.map(({ segments }) => segments)].every((all) => all.at(-1).rung === rung));
    }
    assert.equal((await fetch(`${edge.url}net/${show.link.slice(-64)}/3/start`)).status, 200);

    await show.endEvent();
    for (const program of [zapper.program, screen.program]) assert.equal(await program.exited, 0);
    await edge.says(/the event has ended/);
    assert.equal(await edge.stop(), 0);
    for (const stream of streams) {
      await stream.closed;
      assert.ok(stream.ended, "the stream lacks its signed end");
      assert.deepEqual(rungsOf(stream.segments, origin), ["small", "large", "medium"]);
    }
    assert.deepEqual(rungsOf(playedBy(zapper), origin), ["small", "large", "medium"]);
    assert.deepEqual(rungsOf(playedBy(screen), origin), ["medium"]);
  }));
