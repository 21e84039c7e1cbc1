// How the page keeps its buffer in an event with edges, on virtual time.
import assert from "node:assert/strict";
import { resolveObjectURL } from "node:buffer";
import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { test } from "node:test";

import { Supply } from "../../web/stream/supply.js";
import { ViewerCode } from "../../web/viewer_code.js";
import { knownIssue } from "./harness.mjs";
import { LadderEdge, versionOf } from "./ladder_world.mjs";
import { clock, FRAME_MS, json, World } from "./stream_world.mjs";

const story = (name, tell) => test(name, (context) => tell(new World(context)));
const gapsIn = (played) => played.slice(1).map(({ atMs }, i) => atMs - played[i].atMs);

function assertSmooth({ played, breaks, now }) {
  const gaps = gapsIn(played);
  assert.deepEqual([breaks, played.at(-1).id - played[0].id], [0, gaps.length]);
  assert.ok(Math.max(...gaps, now - played.at(-1).atMs) <= FRAME_MS + 20 && Math.min(...gaps) >= FRAME_MS - 20, `gaps of ${Math.min(...gaps)} to ${Math.max(...gaps)} ms`);
}

// Promise 3 owes every segment that is born after a fault, and the page is to be live again within 4 s.
async function assertResumes(world) {
  const first = Math.ceil(world.now / FRAME_MS);
  await world.run(4000);
  const due = world.played.filter(({ id }) => id >= first);
  assert.deepEqual(due.map(({ id }) => id), due.map((_, i) => first + i));
  assert.ok(due.at(-1).ageMs < 2900, `${due.at(-1).ageMs} ms behind`);
}

async function joinMesh(world, status = {}) {
  const { step } = world.viewer;
  world.viewer.step = (now) => (step.call(world.viewer, now), Object.assign(world.viewer.status, status));
  world.open("ab", "edge=a");
  await world.run(1000);
  world.viewer.playAt(400);
  await world.run(1500);
}

story("a page lets the edge go at once, and settles 2500 ms behind", async (world) => {
  await joinMesh(world);
  assert.equal(world.edges.a.streams.size, 0);
  await world.run(15_000);
  assertSmooth(world);
  assert.ok(world.played[0].ageMs > 1250 && Math.abs(world.played.at(-1).ageMs - 2500) < 30);
});

story("another edge fills the gap when the viewer has lost its own", async (world) => {
  const status = {};
  await joinMesh(world, status);
  Object.assign(status, { edgeIsLost: true, unheardMs: 0 });
  world.viewer.playAt(null);
  await world.run(5000);
  assertSmooth(world);
});

for (const cutMs of [3500, 6300, 9700, 14_100]) {
  story(`after a cut of ${cutMs} ms nothing that was born since is missed`, async (world) => {
    await joinMesh(world);
    world.viewer.playAt(null);
    world.edges.a.state = world.edges.b.state = "silent";
    await world.run(cutMs);
    world.edges.a.state = world.edges.b.state = "up";
    await assertResumes(world);
  });
}

story("after a freeze the page plays nothing stale, and misses nothing that was born since", async (world) => {
  await joinMesh(world);
  world.now += 3700;
  world.viewer.playAt(null);
  await assertResumes(world);
  assert.ok(world.played.every(({ ageMs }) => ageMs < 3700));
});

story("a better estimate of the edge's clock does not make the picture jump", async (world) => {
  world.open("a", "edge=a");
  await world.run(500);
  world.edges.a.send(clock(world.now + 400));
  await world.run(5000);
  assertSmooth(world);
});

story("the viewer's files wait until the page has a buffer", async (world) => {
  const { answer } = world.edges.a;
  world.edges.a.lateMs = 500;
  world.edges.a.answer = (url, signal) => (url.searchParams.delete("age_ms"), answer.call(world.edges.a, url, signal));
  const supply = (world.supply = new Supply({ id: "00", channel: [], options: new URLSearchParams("edge=a") }, ["https://a"], () => {}));
  await world.run(2000);
  assert.deepEqual([supply.needsDownlink, world.status.state], [true, "live"]);
  await world.run(4500);
  assert.deepEqual([supply.needsDownlink, supply.isConfined], [false, false]);
});

story("a joiner begins in the lowest rung, and keeps to it with its viewer until the handover", async (world) => {
  const edge = (world.edges.a = Object.assign(new LadderEdge(world), { downlinkKbps: 600 }));
  world.supply = new Supply({ id: "00", channel: [], options: new URLSearchParams("edge=a") }, ["https://a"], () => {});
  const rungs = () => [[...edge.streams].map(({ rung }) => rung), world.supply.viewersWish.maxHeight];
  await world.run(1000);
  world.viewer.step = () => (world.viewer.dispatchEvent(new Event("status")), (world.viewer.status = { state: "joining", connected: true, unheardMs: 0 }));
  world.supply.follow(world.viewer);
  assert.deepEqual(rungs(), [[3], 360]);
  await world.run(12_000);
  assert.deepEqual(rungs(), [[3], 360]);
});

story("a page that reaches no mesh climbs to the top rung on the stream", async (world) => {
  const edge = (world.edges.a = new LadderEdge(world));
  world.open("a", "edge=a");
  await world.run(20_000);
  assert.deepEqual([[...edge.streams].map(({ rung }) => rung), world.breaks], [[1], 0]);
});

story("a page whose downlink cannot carry the viewer beside the stream lets the viewer go, and tries again a minute later", async (world) => {
  const edge = (world.edges.a = new LadderEdge(world));
  world.open("a", "edge=a");
  await world.run(1000);
  edge.downlinkKbps = 45;
  while (!world.supply.shunsMesh && world.now < world.openedAt + 8000) await world.run(100);
  assert.ok(world.supply.shunsMesh && world.supply.needsDownlink);
  edge.downlinkKbps = 1000;
  await world.run(59_000);
  assert.ok(world.supply.shunsMesh);
  await world.run(2000);
  assert.deepEqual([world.supply.needsDownlink, world.breaks], [false, 0]);
  assert.ok(Math.max(...gapsIn(world.played)) < 300);
});

story("a page whose mesh answers but never carries climbs on the stream", async (world) => {
  const edge = (world.edges.a = new LadderEdge(world));
  world.viewer.step = () => (world.viewer.dispatchEvent(new Event("status")), (world.viewer.status = { state: "joining", connected: true, unheardMs: 0 }));
  world.open("a", "edge=a");
  await world.run(26_000);
  assert.deepEqual([[...edge.streams].map(({ rung }) => rung), world.breaks], [[1], 0]);
});

story("a page that has let its viewer go wants another once the stream has no video", async (world) => {
  const edge = (world.edges.a = new LadderEdge(world));
  world.open("a", "edge=a");
  await world.run(1000);
  edge.downlinkKbps = 45;
  while (!world.supply.shunsMesh && world.now < world.openedAt + 8000) await world.run(100);
  edge.downlinkKbps = 1000;
  await world.run(10_000);
  assert.ok(world.supply.shunsMesh);
  edge.step = (now) => now % 250 === 0 && edge.send(clock(now));
  await world.run(7000);
  assert.equal(world.supply.needsDownlink, false);
});

story("an edge fills a hole that the viewer is stuck at", async (world) => {
  const status = {};
  await joinMesh(world, status);
  Object.assign(status, { isStuck: true, unheardMs: 0 });
  world.viewer.playAt(null);
  await world.run(5000);
  assertSmooth(world);
});

story("an edge takes over from a worker that hangs", async (world) => {
  await joinMesh(world, { inHandMs: 2000 });
  await world.run(1000);
  assert.equal(world.edges.a.streams.size, 0);
  world.viewer.status.toldAt = world.now;
  world.viewer.step = () => {};
  await world.run(5000);
  const { played, breaks, now } = world;
  assert.deepEqual([breaks, played.at(-1).id - played[0].id], [0, played.length - 1]);
  assert.ok(Math.max(...gapsIn(played), now - played.at(-1).atMs) < 1000);
});

story("a page that returns to the stream asks for no rung above its viewer's ceiling", async (world) => {
  const edge = (world.edges.a = new LadderEdge(world));
  const { step } = world.viewer;
  world.open("a", "edge=a");
  await world.run(1000);
  world.viewer.media = (id) => Object.assign(versionOf(id, 1), { rung: 1 });
  world.viewer.playAt(400);
  await world.run(8000);
  assert.equal(edge.streams.size, 0);
  world.viewer.step = (now) => (step.call(world.viewer, now), (world.viewer.status.ceiling = 3));
  world.viewer.playAt(null);
  await world.run(1000);
  assert.deepEqual([edge.requests.at(-1).max_height, edge.requests.at(-1).was], ["360", undefined]);
});

for (const cutMs of [22_000, 24_000, 26_000]) {
  story(`a page with one edge does not back off in a cut of ${cutMs} ms`, async (world) => {
    world.open("a", "edge=a");
    await world.run(3000);
    world.edges.a.state = "down";
    await world.run(cutMs);
    world.edges.a.state = "up";
    await assertResumes(world);
  });
}

story("a page that has let its viewer go wants another before its buffer is empty, and not at the dead edge's shard", async (world) => {
  const edge = (world.edges.a = new LadderEdge(world));
  world.open("a", "edge=a");
  await world.run(1000);
  edge.send(json(3, { trackers: ["192.0.2.1:7800"] }));
  edge.downlinkKbps = 45;
  while (!world.supply.shunsMesh && world.now < world.openedAt + 8000) await world.run(100);
  edge.downlinkKbps = 1000;
  await world.run(20_000);
  assert.deepEqual([world.supply.shunsMesh, world.supply.trackers], [true, ["192.0.2.1:7800"]]);
  Object.assign(edge, { state: "silent", step() {} });
  await world.run(1800);
  assert.deepEqual([world.supply.needsDownlink, world.supply.trackers, world.status.state], [false, [], "live"]);
});

story("on a narrow line the viewer's code comes in parts while there is slack, and outlasts its site", async (world) => {
  const fileAt = (url) => readFileSync(`${process.env.MIXCAST_BUILD}/watch-page/${basename(String(url))}`);
  const asked = [];
  globalThis.fetch = (url, { signal }) =>
    new Promise((resolve, reject) => {
      asked.push(fileAt(url).length);
      signal?.addEventListener("abort", reject);
      setTimeout(() => resolve(new Response(fileAt(url))), asked.at(-1) / 300);
    });
  const code = new ViewerCode();
  let hasSlack = false;
  code.load();
  setInterval(() => code.trickle(hasSlack), 100);
  await world.run(5000);
  assert.equal(asked.splice(0).length, 2);
  hasSlack = true;
  await world.run(20_000);
  assert.ok(Math.max(...asked) < 100_000, "the files have outgrown their number of parts");
  globalThis.fetch = () => Promise.reject(new TypeError("refused"));
  const { script, module } = code.load();
  assert.ok((await module) instanceof WebAssembly.Module);
  assert.equal(await resolveObjectURL(await script).text(), String(fileAt("worker.js")));
});

story("on a narrow line the viewer's code outlasts a site that dies after 3 s", async (world) => {
  globalThis.fetch = async (url) => new Response(readFileSync(`${process.env.MIXCAST_BUILD}/watch-page/${basename(String(url))}`));
  const [code, fromSite] = [new ViewerCode(), globalThis.fetch];
  setInterval(() => code.trickle(true), 100);
  await world.run(3000);
  globalThis.fetch = () => Promise.reject(new TypeError("refused"));
  const loads = () => code.load().module.then(() => true, () => false);
  await knownIssue(async () => assert.ok(await loads()));
  globalThis.fetch = fromSite;
  await world.run(100);
  assert.ok(await loads(), "once the site is back");
});
