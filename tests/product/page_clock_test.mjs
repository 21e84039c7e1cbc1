// How the page dates the video of an edge's HTTP stream, on virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";

import { FRAME_MS, GOP, World } from "./stream_world.mjs";

for (const lateMs of [2500, 3200, 3800]) {
  test(`a page that reads its answer ${lateMs} ms late plays nothing that is over 6 s old`, async (context) => {
    const world = new World(context);
    const edge = world.edges.a;
    const [answer, step] = [edge.answer.bind(edge), edge.step.bind(edge)];
    edge.answer = async (url, signal) => {
      url.searchParams.set("from", Math.ceil((world.now - 3500) / FRAME_MS / GOP) * GOP);
      const response = await answer(url, signal);
      step(world.now);
      await new Promise((resolve) => setTimeout(resolve, lateMs));
      return response;
    };
    world.open("a");
    await world.run(10_000);
    assert.deepEqual(world.played.filter(({ ageMs }) => ageMs > 6000), []);
    assert.ok(world.now - world.played.at(-1).atMs < 100);
  });
}
