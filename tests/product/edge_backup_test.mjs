// A shard's mesh outlives its edge, on real processes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { startEdge, startViewer } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { assertPromisesTo, recordEvents } from "./promises.mjs";

const DELAY_MS = 1400;
const VIEWERS = 8;

test("no viewer misses a segment when its edge is killed", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    const origin = recordEvents(show, "origin");
    await show.broadcast("--input", "clip.ts", "--upload-kbps", 20000, "--events", origin.path, "--no-port-mapping", "--delay-ms", DELAY_MS);
    const allAt = (edge) => until("all viewers play at the edge", async () => (await edge.metric("viewers")) === VIEWERS && (await edge.metric("playing_ratio")) === 1);
    const traceOf = (i) => join(show.folder, `viewer-${i}.trace`);
    const first = await startEdge(show, "first");
    await first.says(/serving viewers/);
    const viewers = Array.from({ length: VIEWERS }, (_, i) => startViewer(show, `viewer-${i}`, "--trace", traceOf(i)));
    await allAt(first);
    const second = await startEdge(show, "second");
    await second.says(/serving viewers/);
    await sleep(5000); // Two heartbeats, whose answers name the backup.
    assert.equal(await second.metric("lanes"), 0, "a backup carries nothing while the edge lives");

    const killedAt = Date.now();
    await first.stop("SIGKILL");
    await allAt(second);
    await sleep(4000);
    const end = Date.now();
    await show.endEvent();
    for (const { program } of viewers) assert.equal(await program.exited, 0);
    for (const viewer of viewers) assertPromisesTo(viewer, origin, DELAY_MS, end);
    assert.deepEqual(viewers.flatMap((viewer) => viewer.of("skipped")), []);

    // Only an edge's grant has a path of one hop. The origin, which would also help so few, has none.
    const after = viewers.flatMap((_, i) => readFileSync(traceOf(i), "utf8").trim().split("\n").map((line) => JSON.parse(line))).filter(({ t_ms }) => t_ms > killedAt);
    const earliest = (fits) => Math.min(...after.filter(fits).map(({ t_ms }) => t_ms - killedAt));
    const [fedMs, joinedMs] = [earliest(({ what, hops }) => what === "lane.answered" && hops === 1), earliest(({ what }) => what === "shard.joined")];
    console.log(`the backup granted a lane after ${Math.round(fedMs)} ms, and had its first member after ${Math.round(joinedMs)} ms`);
    assert.ok(fedMs < joinedMs && joinedMs < Infinity);
  }));
