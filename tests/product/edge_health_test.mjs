import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Api } from "./api.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";

test("the end of an event without video does not make an edge healthy", () =>
  Show.of(async (show) => {
    await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--no-port-mapping");
    const edge = await startEdge(show, "oslo");
    const ailment = async () => {
      const answer = await fetch(`http://${new URL(edge.url).hostname}:9100/healthz`);
      assert.equal(answer.status, 503);
      return answer.text();
    };
    await until("the edge waits for video", async () => /no video comes/.test(await ailment()));
    const watch = async () => {
      while (!/the event has ended/.test(await ailment())) await sleep(5);
    };
    await Promise.all([watch(), new Api(show.control).ok("POST", "events/1/end")]);
  }));
