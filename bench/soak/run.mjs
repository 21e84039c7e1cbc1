// [MINUTES=120] [REWIND_EVERY_S=70] SAMPLES=FILE tests/product/run build bench/soak/run.mjs
//
// An origin, its standby, etcd and two edges carry a small ladder with rewind. Native and browser-class viewers come and go,
// and half of them crash. Every five minutes there is a handover, and the second edge is stopped or killed, and started again.
// The other servers, a native viewer and a Chromium run throughout, and their memory and descriptors go to SAMPLES, which verdict.mjs judges.
import { appendFileSync, cpSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { startEdge } from "../../tests/product/edges.mjs";
import { MIXCAST, Show, sleep, until } from "../../tests/product/harness.mjs";
import { makeLadder, numberOf } from "../../tests/product/ladder.mjs";
import { Pair, succeeds } from "../../tests/product/pair.mjs";
import { COPY, recordPast, RUNGS } from "../../tests/product/rewind.mjs";
import { megabytesOf, statusOf } from "../figures.mjs";
import { rewindAtOnce } from "../rewinders.mjs";
import { openTab } from "./tab.mjs";

const { MINUTES = 120, REWIND_EVERY_S = 70, SAMPLES } = process.env;
const PAST_S = 3 * 3600; // More than the caches of slices hold, so that they fill in the first quarter.

const began = Date.now();
const minute = () => (Date.now() - began) / 60_000;
const note = (entry) => appendFileSync(SAMPLES, `${JSON.stringify({ minute: minute(), ...entry })}\n`);

function sample(name, pid) {
  note({ name, megabytes: megabytesOf(pid), descriptors: readdirSync(`/proc/${pid}/fd`).length, threads: statusOf(pid, "Threads") });
  for (const child of readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8").match(/\d+/g) ?? []) sample(`${name}'s child`, child);
}

// The tab's process, and its scripts' heaps, each just after a collection of garbage.
async function sampleTab(page) {
  const { pid, heapBytes } = await page.measure();
  sample("tab", pid);
  note({ name: "tab's heap", megabytes: heapBytes / 2 ** 20, descriptors: 0, threads: 0 });
}

async function seePictures(page) {
  const shown = () => page.evaluate(`(${numberOf})(document.querySelector(".screen :is(canvas, video)"))`);
  const before = await shown();
  await until("the tab shows a new picture", async () => (await shown()) !== before);
  return page.evaluate("document.body.dataset.state");
}

// A step that fails is written down, and the soak goes on.
async function every(seconds, step, act) {
  for (let round = 1; round * seconds < MINUTES * 60; ++round) {
    await sleep(Math.max(0, began + round * seconds * 1000 - Date.now()));
    await act(round).then((result) => note({ step, result }), (error) => note({ step, failure: error.message.slice(0, 500) }));
  }
}

// An edge that comes back at the same address.
function edgeAt(show, name) {
  const host = show.newHost();
  const there = { link: show.link, key: "key", mixcast: (...words) => show.mixcast(...words), newHost: () => host };
  const flags = `--web-cert chain.pem --web-key key.pem --rewind-cache ${show.folder} --rewind-cache-mb 50`.split(" ");
  const edge = { address: `${host}:8080`, start: async () => (edge.program = await startEdge(there, name, ...flags)).says(/serving viewers/) };
  return edge;
}

async function openEvent(show) {
  await succeeds(show.run("openssl", "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge -keyout key.pem -out chain.pem".split(" ")));
  const pair = new Pair(show);
  pair.startEtcd("--auto-compaction-retention", "10m", "--snapshot-count", 2000);
  await makeLadder(show, { seconds: 64, rungs: RUNGS });
  await recordPast(Object.assign(show, { data: "data0" }), `-stream_loop -1 -i ladder.ts -t ${PAST_S} ${COPY}`, PAST_S);
  cpSync(join(show.folder, "data0"), join(show.folder, "data1"), { recursive: true });
  for (const index of [0, 1]) await pair.start(index, ..."--upload-kbps 50000 --rewind-s 86400 --no-port-mapping".split(" "));
  show.ffmpeg(`-re -stream_loop -1 -i ladder.ts ${pair.hosts.map((host) => `${COPY} udp://${host}:5000?pkt_size=1316`).join(" ")}`);
  const edges = [edgeAt(show, "lasting"), edgeAt(show, "restarted")];
  for (const edge of edges) await edge.start();
  return { pair, edges, viewer: await show.watch("--no-port-mapping"), page: await openTab(show, show.page) };
}

async function visitNatively(show, home, crashes) {
  const viewer = show.mixcast("watch", show.link, "--listen", `${home}:0`, "--http", `${home}:8700`, "--no-port-mapping");
  await sleep(18_000);
  await viewer.stop(crashes ? "SIGKILL" : "SIGTERM");
}

async function visitAsBrowsers(show, edges, homes, crashes) {
  const audience = "--count 12 --ramp-s 15 --duration-s 26 --no-udp 0.25 --secluded 0.4 --no-upload 0.5 --summary summary.json".split(" ");
  const clients = show.run(`${MIXCAST}-lab`, ["clients", show.link, "--edge", edges.map(({ address }) => address), "--listen", homes.map((home) => `${home}:0`), ...audience]);
  if (crashes) return sleep(24_000).then(() => clients.stop("SIGKILL"));
  await succeeds(clients);
  const path = join(show.folder, "summary.json");
  const summary = JSON.parse(readFileSync(path));
  rmSync(path);
  return summary;
}

async function askAround(show, { pair, edges, viewer }) {
  await Promise.all([...pair.servers.map((server) => server.room()), edges[0].program.metric("viewers"), viewer.status()]);
  await succeeds(show.ffmpeg(`-rw_timeout 10000000 -i https://${edges[0].address}/hls/${show.link.split("/").at(-1)}/live.m3u8 -t 2 -c copy -f null -`));
}

await Show.of(async (show) => {
  writeFileSync(SAMPLES, "");
  const event = await openEvent(show);
  const { pair, edges, viewer, page } = event;
  const lasting = { "origin 0": pair.servers[0], "origin 1": pair.servers[1], etcd: pair.etcd, edge: edges[0].program, viewer };
  // Each visitor has an address that was never seen before, so that tables by address have to forget too.
  let visitors = 0;
  const newHome = () => `127.1.${Math.floor(++visitors / 250) % 256}.${1 + (visitors % 250)}`;
  await Promise.all([
    every(10, "sample", async () => Object.entries(lasting).forEach(([name, { child }]) => sample(name, child.pid))),
    every(60, "sample of the tab", () => sampleTab(page)),
    every(30, "pictures", () => seePictures(page)),
    every(20, "native visit", (round) => visitNatively(show, newHome(), round % 2)),
    every(30, "browsers' visit", (round) => visitAsBrowsers(show, edges, Array.from({ length: 12 }, newHome), round % 2)),
    every(30, "status and HLS", () => askAround(show, event)),
    every(REWIND_EVERY_S, "rewind", () => rewindAtOnce(show, `https://${edges[0].address}/`, 60, 10_000)),
    every(290, "handover", async () => void (await succeeds(show.mixcast("handover", "--key", "key", `${pair.hosts[(await pair.settled())[0].index]}:7700`)))),
    every(310, "edge restart", (round) => edges[1].program.stop(round % 2 ? "SIGKILL" : "SIGTERM").then(() => sleep(10_000)).then(edges[1].start)),
  ]);
  note({ finished: true, viewer: await viewer.status(), logs: Object.fromEntries(Object.entries(lasting).map(([name, { err }]) => [name, err.slice(-20_000)])) });
});
