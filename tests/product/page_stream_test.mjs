// How the page takes video from edges and from the mesh, on virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Remuxer } from "../../web/player/remuxer.js";
import { randomFrom } from "./packings.mjs";
import { frame, FRAME_MS, json, signedSegment, Viewer, World } from "./stream_world.mjs";

const story = (name, tell) => test(name, (context) => tell(new World(context)));

// Every segment was played once, with its own bytes, and at an even pace.
function assertSmooth({ played, breaks, now }, longestMs = FRAME_MS + 20) {
  assert.equal(breaks, 0);
  assert.deepEqual(played.map(({ text }) => text), played.map((_, i) => `frame ${played[0].id + i}`));
  const gaps = played.slice(1).map(({ atMs }, i) => atMs - played[i].atMs);
  assert.ok(Math.max(...gaps, now - played.at(-1).atMs) <= longestMs && Math.min(...gaps) >= FRAME_MS - 20, `gaps of ${Math.min(...gaps)} to ${Math.max(...gaps)} ms`);
}

for (const meshDelayMs of [300, 900, 1900]) {
  story(`video begins after one request, and a mesh that plays at ${meshDelayMs} ms takes over without a glitch`, async (world) => {
    world.open("ab");
    await world.run(2000);
    assert.ok(world.played[0].atMs - world.openedAt <= 90);
    assert.equal(world.status.state, "live");
    world.viewer.playAt(meshDelayMs);
    await world.run(20_000);
    assertSmooth(world);
    assert.deepEqual([world.edges.a.requests.length, world.edges.a.streams.size, world.edges.b.requests.length], [1, 0, 0]);
    assert.equal(world.played.at(-1).ageMs, meshDelayMs);
  });
}

story("a large first keyframe waits for the video behind it", async (world) => {
  const edge = world.edges.a;
  const late = (id) => (id < 2517 ? Buffer.of() : Buffer.concat(Array.from({ length: id === 2517 ? 17 : 1 }, (_, i) => frame(4, signedSegment(id - i))).reverse()));
  edge.segment = (id) => (id === 2500 ? frame(4, signedSegment(id, { media: Buffer.alloc(60_000) })) : late(id));
  world.open("a");
  await world.run(1000);
  assert.ok(world.played[1].atMs - world.played[0].atMs <= FRAME_MS + 20);
});

story("a viewer that reaches nobody stays on the stream", async (world) => {
  world.open("a");
  await world.run(30_000);
  assertSmooth(world);
  assert.deepEqual([world.supply.isConfined, world.edges.a.requests.length, Math.round(world.status.delay_ms)], [true, 1, 1200]);
});

story("a joiner waits 300 ms for a silent edge, and not at all for a full one", async (world) => {
  world.edges.a.state = "silent";
  world.edges.b.state = [503, { reason: "full", retry_ms: 5000, edges: ["https://c"] }];
  world.open("ab");
  await world.run(3000);
  assert.deepEqual(Object.values(world.edges).map(({ requests }) => requests.map(({ atMs }) => atMs - world.openedAt)), [[0], [300], [380]]);
  assertSmooth(world);
});

for (const fate of ["silent", "down", "draining"]) {
  story(`an edge that is ${fate} costs no picture`, async (world) => {
    world.open("a");
    await world.run(12_000);
    world.edges.a.send(json(fate === "draining" ? 5 : 3, { edges: ["https://b"] }));
    world.edges.a.state = fate === "draining" ? [503, { reason: fate }] : fate;
    await world.run(8000);
    assertSmooth(world);
    assert.deepEqual([world.edges.a.streams.size, world.edges.b.streams.size, world.edges.b.requests.length], [0, 1, 1]);
  });
}

story("a viewer that is cut off goes on at an edge from its first missing segment, and returns to the mesh", async (world) => {
  world.open("a", "ticket=T");
  await world.run(1000);
  world.viewer.playAt(800);
  await world.run(8000);
  world.viewer.playAt(null);
  const missing = world.played.at(-1).id + 1;
  await world.run(3000);
  assert.deepEqual(world.edges.a.requests.map(({ from, ticket }) => [from, ticket]), [[undefined, "T"], [String(missing), "T"]]);
  world.viewer.playAt(800);
  await world.run(15_000);
  assertSmooth(world, 900);
  assert.deepEqual([world.edges.a.streams.size, world.played.at(-1).ageMs], [0, 800]);
});

story("a viewer whose edge is dead asks for the stream, though it hears its neighbors; behind edges it keeps time for that", async (world) => {
  const { step } = world.viewer;
  world.open("a");
  world.supply.addEdges(["https://b"]);
  await world.run(1000);
  world.viewer.playAt(800);
  await world.run(26_000);
  world.viewer.step = (now) => (step.call(world.viewer, now), (world.viewer.status.edgeIsLost = true));
  await world.run(200);
  assert.deepEqual([world.edges.b.requests.length, Math.round(world.viewer.leastDelayMs)], [1, 2440]);
});

story("a viewer that is followed twice is read only once", async (world) => {
  world.open("a");
  await world.run(100);
  for (const viewer of [new Viewer(), world.viewer]) world.supply.follow(viewer);
  await world.run(100);
  assert.equal(world.viewer.opened, 2);
});

story("a page whose ticket another has taken seeks no other way in", async (world) => {
  world.open("ab", "ticket=T");
  await world.run(1000);
  world.edges.a.send(json(5, { reason: "ticket" }));
  await world.run(20_000);
  assert.deepEqual([world.status.state, world.edges.a.requests.length, world.edges.b.requests.length], ["refused", 1, 0]);
});

story("an edge that has its clock and no video is left for another", async (world) => {
  world.edges.a.segment = () => Buffer.alloc(0);
  world.open("ab");
  await world.run(2000);
  assert.equal(world.status.state, "retrying");
  await world.run(4000);
  assertSmooth(world);
});

story("no bit of a segment can be changed: the page plays none of it, and leaves that edge", async (world) => {
  for (let at = 0; at < signedSegment(2500).length; ++at) {
    world.edges.a.segment = (id) => frame(4, signedSegment(id).map((byte, i) => (i === at ? byte ^ (1 << at % 8) : byte)));
    world.open("a");
    await world.run(200);
    assert.deepEqual([world.played, world.edges.a.streams.size, world.supply.isRefused], [[], 0, true], `byte ${at}`);
    world.supply.close();
  }
});

story("the only edge is tried again soon after a damaged segment", async (world) => {
  world.open("a");
  await world.run(1000);
  world.edges.a.send(frame(4, Buffer.alloc(200)));
  await world.run(10_000);
  assert.deepEqual([world.edges.a.requests.length, world.status.state], [2, "live"]);
});

story("whatever is wrong with an edge's frames, only true segments are played, and the next edge is reached", async (world) => {
  const { below, oneOf } = randomFrom(Number(process.env.SEED ?? 1));
  for (let run = 0; run < (process.env.FUZZ_RUNS ?? 20); ++run) {
    world.open("ab");
    await world.run(150);
    const junk = Buffer.from(Array.from({ length: below(200) }, () => oneOf(0, 255, below(256))));
    world.edges.a.send(oneOf(junk, frame(below(7), junk), json(oneOf(3, 5), oneOf(null, 7, { edges: [{}, "javascript:1"], trackers: "x", delay_ms: "x" }))));
    await world.run(6500);
    assert.ok(world.played.every(({ id, text }) => text === `frame ${id}`) && world.now - world.played.at(-1).atMs < 100, `run ${run}`);
    world.supply.close();
  }
});

story("old video is not played, though its signature holds", async (world) => {
  world.edges.a.segment = (id) => frame(4, signedSegment(id - 6000 / FRAME_MS));
  world.open("a");
  await world.run(3000);
  assert.deepEqual(world.played, []);
});

story("after a hole the player gets a new stream, from the next keyframe", async (world) => {
  world.edges.a.segment = (id) => (id === 2560 ? Buffer.alloc(0) : frame(4, signedSegment(id)));
  world.open("a");
  await world.run(5000);
  assert.deepEqual([world.breaks, world.played.find(({ id }) => id >= 2560).id], [1, 2575]);
});

story("a new origin whose input is 2 s late shows no moment twice", async (world) => {
  const TERM = 1e8;
  const media = (picture, ms) => new Remuxer().frame({ kind: "picture", pts: ms, dts: ms, data: Buffer.from(`picture ${picture}`) });
  world.edges.a.segment = (id) => frame(4, id < 2610 ? signedSegment(id, { media: media(id, id) }) : signedSegment(TERM + id, { media: media(id - 50, 7), bornMs: id * FRAME_MS }));
  world.open("a");
  await world.run(9000);
  const pictures = world.played.map(({ text }) => Number(text.split("picture ")[1]));
  assert.deepEqual(pictures.flatMap((picture, i) => (i > 0 && picture !== pictures[i - 1] + 1 ? [pictures[i - 1], picture] : [])), [2609, 2625]);
});

for (const [name, firstPicture, shiftMs, breaks] of [["the very next picture", 2610, 0, 0], ["that picture under other timestamps", 2610, -90_000, 0], ["a picture missing", 2611, 0, 1]]) {
  story(`a failover between keyframes with ${name} makes ${breaks} breaks`, async (world) => {
    const media = (picture, ms) => new Remuxer().frame({ kind: "picture", pts: ms, dts: ms, data: Buffer.from(`picture ${picture}`) });
    const late = (id) => (id < firstPicture ? Buffer.of() : frame(4, signedSegment(1e8 + id, { media: media(id, id * FRAME_MS + shiftMs), bornMs: id * FRAME_MS })));
    world.edges.a.segment = (id) => (id < 2610 ? frame(4, signedSegment(id, { media: media(id, id * FRAME_MS) })) : late(id));
    world.open("a");
    await world.run(9000);
    const pictures = world.played.map(({ text }) => Number(text.split("picture ")[1]));
    assert.deepEqual([world.breaks, pictures[pictures.indexOf(2609) + 1]], [breaks, breaks ? 2625 : 2610]);
  });
}

story("a failover that begins without a picture, and leaves out over a second, makes a break", async (world) => {
  const media = (id) => new Remuxer().frame({ kind: "picture", pts: id * FRAME_MS, dts: id * FRAME_MS, data: Buffer.from(`picture ${id}`) });
  const late = (id) => frame(4, signedSegment(1e8 + id, { media: id === 2640 ? Buffer.alloc(188) : media(id), bornMs: id * FRAME_MS }));
  world.edges.a.segment = (id) => (id < 2610 ? frame(4, signedSegment(id, { media: media(id) })) : id < 2640 ? Buffer.of() : late(id));
  world.open("a");
  await world.run(9000);
  const pictures = world.played.map(({ text }) => Number(text.split("picture ")[1])).filter(Boolean);
  assert.equal(pictures[pictures.indexOf(2609) + 1], 2650);
});

story("a viewer that plays only what the stream gives it does not close that stream", async (world) => {
  const { step } = world.viewer;
  let taken = 0;
  Object.assign(world.viewer, { takeWhole: () => ++taken, step: (now) => (step.call(world.viewer, now), (world.viewer.status.playsStreamed = true)) });
  world.open("a");
  await world.run(1000);
  world.viewer.playAt(800);
  await world.run(10_000);
  assert.deepEqual([world.edges.a.streams.size, taken >= world.played.length], [1, true]);
});

story("an event with a fixed delay is not shown more than 1.5 s early", async (world) => {
  world.edges.a.segment = (id) => Buffer.concat([json(3, { delay_ms: 4000 }), frame(4, signedSegment(id))]);
  world.open("a");
  await world.run(25_000);
  assertSmooth(world);
  assert.deepEqual([world.played[0], world.played.at(-1)].map(({ ageMs }) => ageMs), [2540, 4040]);
});

story("the signed end comes after the last picture", async (world) => {
  world.edges.a.segment = (id) => (id > 2600 ? Buffer.alloc(0) : frame(4, signedSegment(id, id === 2600 ? { media: Buffer.alloc(0) } : {})));
  world.open("a");
  await world.run(6000);
  assert.deepEqual([world.status.state, world.played.at(-1).id], ["ended", 2599]);
});

story("a refused ticket is told in the page's own words, and a tracker's refusal closes the stream", async (world) => {
  world.edges.a.state = [403, { reason: "ticket", message: "send money" }];
  world.open("a");
  await world.run(200);
  assert.deepEqual([world.status.state, /money/.test(world.status.reason)], ["refused", false]);
  world.edges.a.state = "up";
  await world.run(2000);
  assert.equal(world.status.state, "live");
  world.viewer.step = () => (world.viewer.status = { state: "refused", connected: true });
  await world.run(200);
  assert.deepEqual([world.status.state, world.edges.a.streams.size], ["refused", 0]);
});
