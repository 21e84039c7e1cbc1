// Native viewers and HTTP streams at real edges.
import assert from "node:assert/strict";
import { test } from "node:test";

import { flowing, startEdge, startShow, startViewer } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { assertPromisesTo } from "./promises.mjs";

const DELAY_MS = 4000;

function assertIsThePublishedStream(segments, origin) {
  const published = origin.of("published").filter(({ segment }) => segment >= segments[0].segment);
  assert.ok(segments[0].keyframe);
  assert.equal(segments.at(-1).size, 0, "the stream lacks its signed end");
  assert.deepEqual(segments.slice(0, -1).map(({ sha256 }) => sha256), published.map(({ sha256 }) => sha256));
}

test("viewers keep every promise while edges are added, stopped and killed", () =>
  Show.of(async (show) => {
    const origin = await startShow(show, "--delay-ms", DELAY_MS);
    const serving = async (name) => {
      const edge = await startEdge(show, name);
      await edge.says(/serving viewers/);
      return edge;
    };
    const first = await serving("first");
    const viewers = Array.from({ length: 8 }, (_, i) => startViewer(show, `viewer-${i}`));
    const allAt = (edge) => until("all viewers play at the edge", async () => (await edge.metric("viewers")) === 8 && (await edge.metric("playing_ratio")) === 1);
    const [own, before] = await Promise.all([flowing(show, `http://${show.origin}:7700/`, "tracked=1"), flowing(show, first.url)]);
    await allAt(first);
    await until("the control room counts the stream's viewer too", async () => (await show.controlRoom()).samples.at(-1).viewers === 9);

    const second = await serving("second");
    await until("the stream names the new edge", () => before.route.edges.includes(second.url));
    assert.equal(await first.stop(), 0);
    await before.closed;
    assert.deepEqual([before.leave.reason, before.leave.edges], ["draining", [second.url]]);
    const between = await flowing(show, second.url, `from=${before.segments.at(-1).segment + 1}`);
    await allAt(second);

    const third = await serving("third");
    await second.stop("SIGKILL");
    await between.closed;
    const after = await flowing(show, third.url, `from=${between.segments.at(-1).segment + 1}`);
    await allAt(third);

    await sleep(6000);
    const end = Date.now();
    await show.endEvent();
    for (const { program } of viewers) assert.equal(await program.exited, 0);
    for (const viewer of viewers) assertPromisesTo(viewer, origin, DELAY_MS, end);
    await Promise.all([own.closed, after.closed]);
    assert.equal(await third.stop(), 0);
    assertIsThePublishedStream(own.segments, origin);
    assertIsThePublishedStream([before, between, after].flatMap(({ segments }) => segments), origin);
  }));
