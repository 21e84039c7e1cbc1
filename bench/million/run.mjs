// [EDGES=45] [SCALE=1] tests/product/run build bench/million/run.mjs
//
// A real origin and its standby send a ladder of 10.3 Mbit/s (times SCALE) to stand-in edges of 32 shards, which report a
// million viewers in all. All are 40 ms apart, with 0.1% loss. There is a handover, and then the acting origin is killed.
// The status and the report must count the million throughout. Each edge must get every segment of every rung, but for the takeover's pause
// of at most 3 s, in which the successor may record and not send (docs/standby.md).
import assert from "node:assert/strict";
import { join } from "node:path";

import { Api } from "../../tests/product/api.mjs";
import { credentialFor } from "../../tests/product/edges.mjs";
import { Show, sleep, until } from "../../tests/product/harness.mjs";
import { Internet, isolate } from "../../tests/product/internet.mjs";
import { makeLadder } from "../../tests/product/ladder.mjs";
import { Pair, succeeds } from "../../tests/product/pair.mjs";
import { recordEvents } from "../../tests/product/promises.mjs";
import { cpuSeconds, megabytesOf, quantiles } from "../figures.mjs";

const { EDGES = 45, SCALE = 1, MIXCAST_BUILD } = process.env;
const [VIEWERS, SHARDS, PHASE_MS, MOST_PAUSE_MS, ORIGIN_KBPS] = [1_000_000, 32, 15_000, 3000, 1_000_000];
const RUNGS = [[1920, 1080, 6000], [1280, 720, 2500], [854, 480, 1200], [640, 360, 600]].map(([width, height, kbps]) => ({ width, height, kbps: kbps * SCALE }));
isolate();

async function openEvent(show, internet) {
  await makeLadder(show, { seconds: 16, rungs: RUNGS, options: "-preset ultrafast -force_key_frames expr:gte(t,2*n_forced)" });
  const homes = [await internet.home({ nat: "none" }), await internet.home({ nat: "none" })];
  const hosts = [...homes.map(({ ip }) => ip), Internet.OWN_IP];
  const pair = new Pair(Object.assign(show, { key: "key", newHost: () => hosts.shift() }));
  pair.startEtcd();
  for (const [index, home] of homes.entries()) {
    const record = recordEvents(show, `origin${index}`);
    show.enter = home.enter;
    Object.assign(await pair.start(index, "--upload-kbps", ORIGIN_KBPS, "--events", record.path, "--no-port-mapping"), { home, record });
  }
  show.enter = [];
  const copy = `-map 0:v -map 0:a:0 -c copy ${RUNGS.map((_, i) => `-program st=${i}:st=${RUNGS.length}`).join(" ")} -f mpegts`;
  show.ffmpeg(`-re -stream_loop -1 -i ladder.ts ${pair.hosts.map((host) => `${copy} udp://${host}:5000?pkt_size=1316`).join(" ")}`);
  return pair;
}

async function startStandIn(show, internet, number) {
  const [{ enter }, credential] = [await internet.home({ nat: "none" }), await credentialFor(show, `edge-${number}`)];
  return show.run("env", [...enter, join(MIXCAST_BUILD, "bench/stand_in_edge"), show.link, credential, SHARDS, Math.floor((VIEWERS + number) / EDGES)]);
}

const countOf = async (server) => (await server.room()).samples.at(-1).viewers;

// Prints what the servers took, and returns each count of viewers that their status gave.
async function measure(phase, servers) {
  const usage = () => servers.map(({ child, home }) => ({ at: Date.now(), cpu: cpuSeconds(child.pid), sent: home.sentBytes() }));
  const [before, counts] = [usage(), []];
  while (Date.now() < before[0].at + PHASE_MS) {
    counts.push(...(await Promise.all(servers.map(countOf))));
    await sleep(500);
  }
  const costs = usage().map(({ at, cpu, sent }, i) => {
    const ms = at - before[i].at;
    return `${((1000 * (cpu - before[i].cpu)) / ms).toFixed(2)} cores, ${Math.round((sent - before[i].sent) / 125 / ms)} Mbit/s, ${Math.round(megabytesOf(servers[i].child.pid))} MB`;
  });
  console.log(`${phase}: origin ${costs.join("; standby ")}; ${Math.min(...counts)} to ${Math.max(...counts)} viewers`);
  return counts;
}

// For each rung, the time at which the edge verified each segment.
function verifiedBy({ out }) {
  const rungs = [...RUNGS, "audio"].map(() => new Map());
  for (const [rung, first, end, at] of out.trim().split("\n").map((line) => line.split(" ").map(Number))) {
    for (let segment = first; segment < end; ++segment) rungs[rung - 1].set(segment, at);
  }
  return rungs;
}

function judge(edges, published, killed) {
  const [ages, pauses, lacks, strays] = [[], [], [], new Set()];
  for (const times of edges.flatMap(verifiedBy)) {
    const [got, lacking] = [true, false].map((has) => published.filter(({ segment }) => times.has(segment) === has));
    const arrivals = got.map(({ segment }) => times.get(segment)).sort((a, b) => a - b);
    ages.push(...got.map(({ segment, at }) => times.get(segment) - at));
    pauses.push(Math.max(...arrivals.slice(1).map((at, i) => at - arrivals[i])));
    lacks.push(lacking.length);
    const pauseBegan = Math.max(Math.min(lacking[0]?.at, killed), killed - 500);
    for (const { at } of lacking) if (at < pauseBegan || at > pauseBegan + MOST_PAUSE_MS) strays.add(Math.round((at - killed) / 1000));
  }
  console.log(`median / 90% / worst of ${EDGES} edges: a segment came after ${quantiles(ages)} ms, the longest pause took ${quantiles(pauses)} ms, and a rung lacks ${quantiles(lacks)} of ${published.length} segments`);
  assert.ok(strays.size === 0, `segments are lacking outside the takeover's pause, at ${[...strays]} s from the kill`);
}

await Show.of(async (show) => {
  const internet = new Internet(show, { roundTripMs: 40, loss: 0.001 });
  const pair = await openEvent(show, internet);
  const edges = [];
  while (edges.length < EDGES) edges.push(await startStandIn(show, internet, edges.length));
  const [first, second] = await pair.settled();
  await until("the status counts all", async () => (await countOf(first)) === VIEWERS);
  await sleep(5000);

  const from = Date.now();
  const counts = await measure("steady", [first, second]);
  await succeeds(show.mixcast("handover", "--key", "key", `${first.home.ip}:7700`));
  counts.push(...(await measure("after a handover", [second, first])));
  assert.equal((await pair.settled())[0].index, second.index);
  const killed = Date.now();
  await second.stop("SIGKILL");
  counts.push(...(await measure("through a takeover", [first])));
  const to = Date.now();
  await sleep(4000);
  const { all } = await new Api(first.control).get("events/1/report");
  assert.ok(all.peak_viewers === VIEWERS && all.played_s > (VIEWERS * (to - from)) / 1000, "the report miscounted");
  await Promise.all(edges.map((edge) => edge.stop()));

  const published = pair.servers.flatMap(({ record }) => record.of("published")).filter(({ at }) => at > from && at < to).sort((a, b) => a.at - b.at);
  judge(edges, published, killed);
  assert.ok(counts.every((count) => count === VIEWERS), "the status miscounted");
});
