// The API drains an edge and puts it back, while viewers play.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { flowing, openStream, startEdge, startShow, startViewer } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { assertPromisesTo } from "./promises.mjs";

const DELAY_MS = 4000;

test("a drained edge passes its viewers on, and serves again once it is put back", () =>
  Show.of(async (show) => {
    const origin = await startShow(show, "--delay-ms", DELAY_MS);
    const api = new Api(show.control);
    const serving = async (name) => {
      const edge = await startEdge(show, name);
      await edge.says(/serving viewers/);
      return edge;
    };
    const audiences = async () => (await api.get("edges")).edges.map(({ name, viewers, connected, drained }) => `${name} ${viewers}${drained ? " drained" : ""}${connected ? "" : " gone"}`).join(", ");
    const lists = (expected) => until(`the edges are: ${expected}`, async () => assert.equal(await audiences(), expected) ?? true);

    const oslo = await serving("oslo");
    const viewers = [1, 2, 3].map((index) => startViewer(show, `viewer-${index}`));
    const stream = await flowing(show, oslo.url);
    await lists("oslo 3");
    const rome = await serving("rome");
    await until("oslo knows of rome", () => stream.route.edges.includes(rome.url));

    await Promise.all([1, 2].map(() => api.ok("PATCH", "edges/oslo", { drained: true })));
    await stream.closed;
    assert.deepEqual([stream.leave.reason, stream.leave.edges], ["draining", [rome.url]]);
    await lists("oslo 0 drained, rome 3");
    assert.equal((await openStream(show, oslo.url)).refusal.reason, "draining");
    await until("its HLS fails, so that a CDN moves on", async () => (await fetch(`${oslo.url}live.m3u8`)).status === 503);

    await api.ok("PATCH", "edges/oslo", { drained: false });
    const atRome = await flowing(show, rome.url);
    await until("rome knows of oslo", () => atRome.route.edges.includes(oslo.url));
    await api.ok("PATCH", "edges/rome", { drained: true });
    await lists("oslo 3, rome 0 drained");
    await flowing(show, oslo.url);
    assert.equal(await rome.stop(), 0);
    await lists("oslo 3, rome 0 drained gone");

    const end = Date.now();
    await api.ok("POST", "events/1/end");
    for (const { program } of viewers) assert.equal(await program.exited, 0);
    for (const viewer of viewers) assertPromisesTo(viewer, origin, DELAY_MS, end);
  }));
