// A page that could have a picture has one within seconds, on virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Gate } from "../../web/player/gate.js";
import { LadderEdge, RUNGS } from "./ladder_world.mjs";
import { Edge, frame, FRAME_MS, le, setClockForward, signedSegment, World } from "./stream_world.mjs";

const story = (name, tell) => test(name, (context) => tell(new World(context)));

function assertPlays({ played, now }) {
  assert.ok(now - played.at(-1)?.atMs < 150, "it has no picture");
  assert.deepEqual(played.filter(({ id }, i) => id <= played[i - 1]?.id), []);
}

// The first `count` requests take so long to reach the edge.
function delayRequests(edge, ms, count = 1) {
  const answer = edge.answer.bind(edge);
  edge.answer = async (url, signal) => {
    if (count-- > 0) await new Promise((resolve) => setTimeout(resolve, ms));
    return answer(url, signal);
  };
}

story("a late first request does not keep the picture from an event with the longest delay", async (world) => {
  world.edges.a.route = { delay_ms: 5000 };
  delayRequests(world.edges.a, 3100);
  world.open("a");
  await world.run(8000);
  assertPlays(world);
  await world.run(35_000); // The delay glides by 8%.
  assert.ok(world.breaks === 0 && world.played.at(-1).ageMs > 4900);
});

story("a late first request does not make a ladder's video look old for good", async (world) => {
  delayRequests((world.edges.a = new LadderEdge(world)), 3100);
  world.open("a");
  await world.run(40_000);
  assertPlays(world);
  assert.ok(world.breaks === 0 && world.played.at(-1).labeledAgeMs < 3000);
});

story("a line on which every request is slow keeps its stream", async (world) => {
  delayRequests(world.edges.a, 2000, Infinity);
  world.open("a");
  await world.run(20_000);
  assert.deepEqual([world.breaks, world.edges.a.requests.length], [0, 1]);
});

for (const stepMs of [1500, 3500, 5500, 30_000]) {
  story(`the picture goes on, and is as young as before, when the clock is set forward by ${stepMs} ms`, async (world) => {
    world.open("a");
    await world.run(8000);
    for (let step = 0; step < 8; ++step) {
      setClockForward(stepMs);
      await world.run(4005);
      assertPlays(world);
    }
    const { ageMs, labeledAgeMs } = world.played.at(-1);
    assert.ok(Math.abs(labeledAgeMs - ageMs) < 200, `${ageMs} ms pass for ${labeledAgeMs}`);
  });
}

story("the gate shows no moment twice when the clock is set forward", async () => {
  const gate = new Gate();
  const isRepeat = async (id) => (await gate.admit(ReadableStream.from([{ id, sentMs: 0, ageMs: 1000 }])).getReader().read()).value.repeated;
  assert.equal(await isRepeat(30), false);
  setClockForward(30_000);
  assert.deepEqual([await isRepeat(25), await isRepeat(31)], [true, false]);
});

async function pickSmall(world) {
  const edge = (world.edges.a = new LadderEdge(world));
  world.open("a");
  world.supply.wish = { name: "small" };
  await world.run(6000);
  assert.match(world.played.at(-1).text, /^small/);
  return edge;
}

story("a picked rung gives way while it has no video, and is taken again afterward", async (world) => {
  const edge = await pickSmall(world);
  edge.rungs = RUNGS.map((rung) => ({ ...rung, live: rung.name !== "small" }));
  await world.run(5000);
  assert.match(world.played.at(-1).text, /^large/);
  edge.rungs = RUNGS;
  await world.run(5000);
  assert.match(world.played.at(-1).text, /^small/);
});

story("a picked rung that the event no longer has gives way", async (world) => {
  for (const { body } of (await pickSmall(world)).streams) body.error(new TypeError("reset"));
  const edge = (world.edges.a = new Edge(world));
  edge.answer = async (url, signal) => (url.searchParams.get("rung") === "auto" ? Edge.prototype.answer.call(edge, url, signal) : new Response("{}", { status: 404 }));
  await world.run(4000);
  assertPlays(world);
  assert.deepEqual([world.played.at(-1).text.slice(0, 5), world.status.rungs], ["frame", undefined]);
});

story("a ladder's end is told after its last picture, though its number is only a serial", async (world) => {
  const edge = (world.edges.a = new LadderEdge(world));
  world.open("a");
  await world.run(10_000);
  const [{ next }] = edge.streams;
  edge.step = () => {};
  edge.send(frame(7, Buffer.concat([le(1, 1), signedSegment(7, { media: Buffer.of(), bornMs: world.now - 50, rung: [1] })])));
  await world.run(3000);
  assert.deepEqual([world.status.state, world.played.at(-1).id], ["ended", next - 2]);
});

story("an end that comes long after the last picture is told", async (world) => {
  world.open("a");
  await world.run(2000);
  const [{ next }] = world.edges.a.streams;
  world.edges.a.segment = () => Buffer.of();
  await world.run(250 * FRAME_MS);
  world.edges.a.send(frame(4, signedSegment(next, { media: Buffer.of(), bornMs: world.now - 50 })));
  await world.run(3000);
  assert.equal(world.status.state, "ended");
});

story("a page whose mesh keeps losing pictures takes the stream, and lets it go once the loss has ended", async (world) => {
  world.open("a");
  await world.run(1000);
  world.viewer.playAt(800);
  await world.run(10_000);
  assert.equal(world.edges.a.streams.size, 0);
  world.viewer.loses = (id) => id % 75 >= 60;
  await world.run(12_000);
  const from = world.played.length;
  await world.run(20_000);
  assertPlays(world);
  assert.equal(world.played.at(-1).id - world.played[from].id, world.played.length - 1 - from);
  world.viewer.loses = () => false;
  await world.run(20_000);
  assert.equal(world.edges.a.streams.size, 0);
});

story("a page without a ticket is refused once, and not again when a tracker is reached or more edges are named", async (world) => {
  world.edges.a.state = world.edges.b.state = [403, { reason: "ticket" }];
  world.open("a");
  await world.run(500);
  world.supply.addEdges(["https://b"]);
  assert.deepEqual([{}, { connected: true }].map((mesh) => world.supply.steer({ state: "joining", ...mesh }).state), ["refused", "refused"]);
});

story("a page that waits for video tells the server once a tracker counts it", async (world) => {
  world.edges.a.segment = () => Buffer.of();
  world.open("a");
  await world.run(2000);
  world.viewer.step = () => (world.viewer.status = { state: "retrying", connected: true, neighbors: 0, unheardMs: 3000 });
  await world.run(9500);
  assert.deepEqual([world.edges.a.requests.map(({ tracked }) => tracked), world.edges.a.streams.size], [[undefined, "1"], 1]);
  await world.run(20_000);
  assert.equal(world.edges.a.requests.length, 2);
});

story("a page has a picture soon after a server has stopped waiting", async (world) => {
  world.edges.a.state = [503, { reason: "waiting", retry_ms: 1000 }];
  world.open("a");
  await world.run(25_000);
  assert.ok(world.edges.a.requests.every(({ atMs }, i, all) => !(all[i + 1]?.atMs - atMs > 3000)));
  world.edges.a.state = "up";
  await world.run(3000);
  assertPlays(world);
});

story("a server that has served, and then answers 404 for 2 s, costs no picture for long", async (world) => {
  world.open("a");
  await world.run(5000);
  world.edges.a.state = "down";
  await world.run(50);
  world.edges.a.state = [404, "no route"];
  await world.run(2000);
  assert.ok(world.supply.isOutage);
  world.edges.a.state = "up";
  await world.run(1700);
  assertPlays(world);
});

story("a joiner that meets a brief 404 soon has a picture, and a site without a stream is asked ever more seldom", async (world) => {
  world.edges.a.state = world.edges.b.state = [404, "no route"];
  world.open("ab");
  await world.run(2000);
  world.edges.a.state = "up";
  await world.run(2500);
  assertPlays(world);
  world.edges.a.state = "down";
  await world.run(120_000);
  assert.ok(world.edges.b.requests.length <= 10, `${world.edges.b.requests.length} requests`);
});
