// A load balancer gives one HLS player's requests to two edges in turn.
import assert from "node:assert/strict";
import { test } from "node:test";

import { startEdge, startShow } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";

test("an HLS player with a ticket plays on while it alternates between edges", () =>
  Show.of(async (show) => {
    await startShow(show, "--tickets");
    const edges = [];
    for (const name of ["first", "second"]) edges.push(await startEdge(show, name, "--ticket", await show.ticket("--relay", "--subject", name)));
    for (const { url } of edges) {
      const probe = await show.ticket();
      await until("the edge has a playlist", async () => (await fetch(`${url}live.m3u8?ticket=${probe}`)).ok);
    }
    const opened = await fetch(`${edges[0].url}live.m3u8?ticket=${await show.ticket()}`, { redirect: "manual" });
    const [folder] = opened.headers.get("Location").split("/");
    const get = async (turn, file) => {
      const answer = await fetch(`${edges[turn % 2].url}${folder}/${file}`);
      const body = await answer.text();
      assert.equal(answer.status, 200, body.slice(0, 100));
      return body;
    };
    const played = new Set();
    for (let turn = 0; played.size < 10; ++turn, await sleep(300)) {
      const chunk = (await get(turn, "live.m3u8")).match(/^\d+\.ts$/gm).at(-3);
      if (!played.has(chunk)) await get(played.add(chunk).size, chunk);
    }
  }));
