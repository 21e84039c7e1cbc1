// How the page takes a ladder from edges and from the mesh, on virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";

import { LadderEdge, piece, versionOf } from "./ladder_world.mjs";
import { randomFrom } from "./packings.mjs";
import { frame, FRAME_MS, GOP, json, Viewer, World } from "./stream_world.mjs";

const story = (name, tell) =>
  test(name, (context) => {
    const world = new World(context);
    world.edges = { a: new LadderEdge(world), b: new LadderEdge(world) };
    return tell(world, world.edges.a);
  });

// Asserts that every segment was played once and at an even pace, and that the rung changed only at keyframes.
function rungsOf({ played, breaks, now }, longestMs = 2 * FRAME_MS + 20) {
  assert.equal(breaks, 0);
  const rows = played.map(({ id, text, atMs }) => ({ id, atMs, words: text.trim().split(" ") }));
  for (const [i, { id, atMs, words }] of rows.entries()) {
    assert.equal(Number(words[1]), id);
    assert.ok((rows[i + 1]?.atMs ?? now) - atMs <= longestMs, `a freeze of ${(rows[i + 1]?.atMs ?? now) - atMs} ms after ${words}`);
    if (i > 0) assert.equal(id - rows[i - 1].id, id % 5 ? 1 : 2);
  }
  const firsts = rows.filter(({ words }, i) => words[0] !== rows[i - 1]?.words[0]);
  assert.deepEqual(firsts.filter(({ id }) => id % GOP), []);
  return firsts.map(({ words }) => words[0]);
}

function playMesh({ viewer }, rung, delayMs) {
  viewer.media = (id) => Object.assign(versionOf(id, rung), { rung });
  viewer.playAt(delayMs);
}

for (const phaseMs of [0, 250, 500, 750]) {
  story(`a downlink that narrows to a quarter, ${phaseMs} ms into a second, costs only quality, and only while it lasts`, async (world, edge) => {
    world.open("a");
    await world.run(30_000 + phaseMs);
    edge.downlinkKbps = 100;
    await world.run(5000);
    assert.deepEqual(rungsOf(world), ["large", "small"]);
    edge.downlinkKbps = 10_000;
    await world.run(20_000);
    assert.deepEqual(rungsOf(world), ["large", "small", "medium", "large"]);
  });
}

for (const [flowMs, stallMs, phaseMs] of [[500, 750, 0], [500, 750, 500], [150, 550, 250], [150, 550, 750], [300, 300, 100]]) {
  story(`a narrow downlink on which TCP flows for ${flowMs} ms and stalls for ${stallMs}, from ${phaseMs} ms into a second, takes one step down`, async (world, edge) => {
    world.open("a");
    await world.run(30_000 + phaseMs);
    Object.assign(edge, { downlinkKbps: 140, flowMs, stallMs });
    await world.run(6000);
    assert.deepEqual(rungsOf(world), ["large", "small"]);
    assert.equal(edge.requests.length, 2);
  });
}

story("a page that has no time for a second try steps down further", async (world, edge) => {
  world.open("a");
  await world.run(5000);
  edge.downlinkKbps = 270;
  await world.run(5000);
  assert.deepEqual(rungsOf(world, 500), ["large", "small"]);
});

story("a failed climb delays only the next try of that rung", async (world, edge) => {
  world.open("a");
  await world.run(30_000);
  for (const [kbps, ms] of [[270, 4000], [10_000, 10_000], [100, 5000], [10_000, 10_000]]) {
    edge.downlinkKbps = kbps;
    await world.run(ms);
  }
  assert.deepEqual(rungsOf(world), ["large", "medium", "large", "small", "medium"]);
});

story("on a downlink that stays narrow, the page tries the next rung ever more seldom, and never stalls", async (world, edge) => {
  world.open("a");
  await world.run(30_000);
  edge.downlinkKbps = 270;
  await world.run(110_000);
  assert.ok(rungsOf(world).every((name) => name !== "small"));
  assert.equal(edge.requests.filter((request) => request.switch).length, 4);
});

story("a downlink that stops for a moment is not taken for narrow", async (world, edge) => {
  world.open("a");
  await world.run(30_000);
  for (const kbps of [0, 10_000]) {
    edge.downlinkKbps = kbps;
    await world.run(kbps ? 6000 : 1000);
  }
  assert.deepEqual(rungsOf(world), ["large"]);
});

story("the player's size, the base rung, the menu and a hidden tab each set the rung", async (world, edge) => {
  world.open("a");
  for (const [wish, base] of [[{}, 1], [{ maxHeight: 500 }, 1], [{}, 3], [{ name: "large" }, 3], [{ hidden: true }, 1], [{}, 1]]) {
    [world.supply.wish, edge.base] = [wish, base];
    await world.run(6000);
  }
  assert.deepEqual(rungsOf(world), ["large", "medium", "small", "large", "audio", "large"]);
});

story("the switch points of the rung without video count as no keyframes, by either way", async (world) => {
  world.open("a");
  world.supply.wish = { hidden: true };
  await world.run(6000);
  const before = { ...world.supply.arrivals };
  await world.run(5000);
  world.viewer.media = (id) => Object.assign(versionOf(id, 4), { rung: 4, audioOnly: true });
  world.viewer.playAt(1500);
  await world.run(5000);
  assert.ok(world.supply.arrivals.segments > before.segments);
  assert.equal(world.supply.arrivals.keyframes, before.keyframes);
});

for (const [rung, delayMs] of [[1, 400], [2, 400], [2, 1500], [3, 2900]]) {
  story(`a mesh that plays rung ${rung} at ${delayMs} ms takes over without a glitch`, async (world, edge) => {
    world.open("a");
    await world.run(2000);
    playMesh(world, rung, delayMs);
    await world.run(32_000);
    assert.deepEqual(rungsOf(world), [["large"], ["large", "medium"], ["large", "small"]][rung - 1]);
    assert.deepEqual([edge.requests.length, edge.streams.size], [1, 0]);
  });
}

story("the mesh may change its rung at a keyframe that a closed stream has left behind", async (world, edge) => {
  world.open("a");
  await world.run(30_000);
  playMesh(world, 1, 2700);
  await world.run(1300);
  assert.equal(edge.streams.size, 0);
  const switchPoint = Math.floor(world.now / FRAME_MS / GOP) * GOP;
  await world.run(switchPoint * FRAME_MS + 2700 - 200 - world.now);
  world.viewer.media = (id) => Object.assign(versionOf(id, id < switchPoint ? 1 : 2), { rung: id < switchPoint ? 1 : 2 });
  world.viewer.delayMs += 60;
  await world.run(5000);
  assert.deepEqual(rungsOf(world, 200), ["large", "medium"]);
});

story("a viewer that is cut off goes on at an edge in its own rung, and climbs from there", async (world) => {
  world.open("ab");
  await world.run(1000);
  playMesh(world, 3, 800);
  await world.run(8300);
  world.edges.a.state = "silent";
  world.viewer.playAt(null);
  await world.run(25_000);
  assert.deepEqual(rungsOf(world, 800), ["large", "small", "medium", "large"]);
});

story("no bit of a piece can be changed, not even of its rung", async (world, edge) => {
  const { length } = piece(2500, 3);
  for (let at = 0; at < length; at += at < 30 || at > length - 120 ? 1 : 19) {
    world.viewer = new Viewer();
    edge.piece = (first) => piece(first, 3).map((byte, i) => (i === at ? byte ^ (1 << at % 8) : byte));
    world.open("a");
    await world.run(200);
    assert.deepEqual([world.played, edge.streams.size, world.supply.isRefused], [[], 0, true], `byte ${at}`);
    world.supply.close();
  }
});

story("whatever is wrong with a ladder frame or a piece, the page plays on", async (world, edge) => {
  const { below, oneOf } = randomFrom(Number(process.env.SEED ?? 1));
  const any = () => oneOf(null, -1, 1e99, "x", "<b>", "audio", "small", [], {});
  for (let run = 0; run < (process.env.FUZZ_RUNS ?? 20); ++run) {
    world.open("ab");
    await world.run(400);
    const rungs = Array.from({ length: below(12) }, () => oneOf(any(), { name: any(), height: any(), kbps: any(), live: any() }));
    edge.send(oneOf(json(6, oneOf(any(), { stream: any(), base: any(), rungs })), frame(7, Buffer.from(Array.from({ length: below(200) }, () => oneOf(0, 1, 255, below(256)))))));
    await world.run(3000);
    assert.ok(world.now - world.played.at(-1).atMs < 100, `run ${run}`);
    world.supply.close();
  }
});

story("signature checks that wait long for the page's thread are not taken for a narrow downlink", async (world) => {
  world.open("a");
  await world.run(30_000);
  const { verify } = crypto.subtle;
  crypto.subtle.verify = (...args) => new Promise((resolve) => setTimeout(resolve, 300)).then(() => verify(...args));
  await world.run(3000);
  crypto.subtle.verify = verify;
  await world.run(5000);
  assert.deepEqual(rungsOf(world), ["large"]);
});
