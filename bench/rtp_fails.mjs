// Real watch pages on long, lossy paths, in a ladder with one edge. Halfway through, a firewall drops all RTP between them.
// It checks the five promises on what each page hands to its player, prints one line of JSON, and exits with 1 if one broke.
// It needs root, and about a core for each page.
//
//   [CHROMIUMS=10] [FIREFOXES=2] [RTT=110] [LOSS=0.02] [UPLINK=20000] [EDGE_KBPS=50000] [WARM_S=30] [HALF_S=35] \
//     tests/product/run build bench/rtp_fails.mjs
import { execSync } from "node:child_process";

import { launchChromium, openInFirefox } from "../tests/product/browser.mjs";
import { credentialFor } from "../tests/product/edges.mjs";
import { Show, sleep } from "../tests/product/harness.mjs";
import { Internet, isolate } from "../tests/product/internet.mjs";
import { makeLadder } from "../tests/product/ladder.mjs";
import { CHROMIUM } from "../tests/product/ladder_page.mjs";
import { assertDurable, recordEvents } from "../tests/product/promises.mjs";
import { percentile } from "./browsers/judge.mjs";
import { watchMachine } from "./browsers/usage.mjs";

/**
 * @typedef {{at: number, id: number, sha256: string}} Handed
 * @typedef {{segment: number, at: number, rungs: Record<string, {bytes: number, sha256: string}>}} Published
 * @typedef {Published & {rung?: string, ageMs?: number}} Due Without an age, it was missed.
 */

isolate();
const defaults = { CHROMIUMS: 10, FIREFOXES: 2, RTT: 110, LOSS: 0.02, UPLINK: 20_000, EDGE_KBPS: 50_000, WARM_S: 30, HALF_S: 35 };
const set = Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, Number(process.env[name] ?? value)]));
// Small pictures with filler, so that decoding costs little.
const RUNGS = [[6000, 360], [2500, 288], [1200, 216], [600, 144]].map(([kbps, height]) => ({ name: `r${kbps}`, width: (height * 16) / 9, height, kbps: kbps - 150 }));
const [ON_TIME_MS, LATEST_MS] = [5750, 6000];

/** Runs in the page. */
function tap() {
  window.handed = [];
  const { enqueue } = ReadableStreamDefaultController.prototype;
  ReadableStreamDefaultController.prototype.enqueue = function (chunk) {
    if (typeof chunk.id === "number" && chunk.length > 0) {
      const note = window.handed[window.handed.push({ at: Date.now(), id: chunk.id }) - 1];
      crypto.subtle.digest("SHA-256", chunk).then((digest) => (note.sha256 = [...new Uint8Array(digest)].map((byte) => byte.toString(16).padStart(2, "0")).join("")));
    }
    enqueue.call(this, chunk);
  };
}

/** Resolves to a page that has not gone to the event yet. */
async function prepare(show, home, origin, isFirefox) {
  if (isFirefox) return openInFirefox(show, "about:blank", home, { script: `(${tap})()`, prefs: { "dom.securecontext.allowlist": new URL(origin).hostname } });
  const page = await (await launchChromium(show, home, { args: [...CHROMIUM.args, `--unsafely-treat-insecure-origin-as-secure=${origin}`] })).newPage();
  await page.addInitScript(tap);
  return page;
}

/** @type {(handed: Handed[], published: Published[], opened: number, end: number) => {broken: string[], due: Due[]}} */
function judge(handed, published, opened, end) {
  const byId = new Map(handed.map((each) => [each.id, each]));
  let rung;
  const due = published.filter(({ segment, at }) => segment >= handed[0]?.id && at < end - LATEST_MS).flatMap((line) => {
    const got = byId.get(line.segment);
    if (!got) return line.rungs[rung]?.bytes > 0 ? [line] : [];
    // Rungs have the same bytes where there is only audio.
    if (line.rungs[rung]?.sha256 !== got.sha256) rung = Object.keys(line.rungs).find((name) => line.rungs[name].sha256 === got.sha256);
    return [{ ...line, rung, ageMs: got.at - line.at }];
  });
  const times = [opened, ...handed.map(({ at }) => at), end];
  const holds = {
    exact: due.every(({ rung, ageMs }) => rung || ageMs === undefined),
    order: handed.every(({ id }, i) => !(id <= handed[i - 1]?.id)) && !due.some(({ ageMs }) => ageMs > LATEST_MS),
    smooth: due.length > 0 && due.filter(({ ageMs }) => ageMs <= ON_TIME_MS).length >= 0.99 * due.length,
    stall: times.every((at, i) => !(at - times[i - 1] > 4000)), // Stricter than the promise: no notice counts.
  };
  return { broken: Object.keys(holds).filter((promise) => !holds[promise]), due };
}

/** @type {(due: Due[], from: object, to: object) => object} The marks are those of measure(). */
function figures(due, from, to) {
  const own = due.filter(({ at }) => at >= from.at && at < to.at);
  const share = (part) => Number((part.length / own.length).toFixed(3));
  const playedBytes = own.reduce((sum, { rungs, rung }) => sum + (rungs[rung]?.bytes ?? 0), 0);
  return {
    rungs: Object.fromEntries(RUNGS.map(({ name }) => [name, share(own.filter(({ rung }) => rung === name))])),
    missed: share(own.filter(({ ageMs }) => ageMs === undefined)),
    age_p50_ms: percentile(own.map(({ ageMs }) => ageMs ?? LATEST_MS), 0.5),
    server_share: Number(((to.sent - from.sent) / playedBytes).toFixed(2)),
    rtp_links: to.links,
  };
}

async function measure(show) {
  const internet = new Internet(show, { roundTripMs: set.RTT, loss: set.LOSS });
  const seconds = set.WARM_S + 2 * set.HALF_S + 30;
  await makeLadder(show, { seconds, rungs: RUNGS, options: "-preset ultrafast -x264-params nal-hrd=cbr" });
  const server = await internet.home({ nat: "none", uplinkKbps: set.EDGE_KBPS * 1.1 });
  const site = `http://${server.ip}:8080`;
  const pages = [];
  for (let i = 0; i < set.CHROMIUMS + set.FIREFOXES; ++i) pages.push(await prepare(show, await internet.home({ uplinkKbps: set.UPLINK }), site, i >= set.CHROMIUMS));

  show.origin = Internet.OWN_IP;
  const record = recordEvents(show, "origin");
  await show.broadcast("--input", "ladder.ts", "--upload-kbps", 100_000, "--events", record.path, "--no-port-mapping", ...RUNGS.flatMap(({ name }) => ["--rung", name]));
  const credential = await credentialFor(show, "edge");
  // The edge is on the origin's side of the lossy paths.
  execSync(`PATH=$PATH:/usr/sbin nft insert rule ip wan lose ip daddr ${Internet.OWN_IP} accept`);
  show.enter = server.enter;
  await show.mixcast("edge", show.link, "--credential", credential, "--upload-kbps", set.EDGE_KBPS, "--shards", 1, "--listen", `${server.ip}:7800`, "--web", `${server.ip}:8080`).says(/serving viewers/);
  show.enter = [];
  await sleep(4000);

  const machine = watchMachine();
  const began = Date.now();
  const opened = await Promise.all(pages.map((page, i) => sleep(i * 700).then(async () => {
    const at = Date.now();
    await page.goto(`${site}/${new URL(show.page).hash}`, { waitUntil: "domcontentloaded" });
    return at;
  })));
  const mark = async (afterS) => {
    await sleep(began + afterS * 1000 - Date.now());
    const now = { at: Date.now(), sent: server.sentBytes() };
    const statuses = await Promise.all(pages.map((page) => page.evaluate(() => [window.peer?.status.rtpLinks ?? 0, window.peer?.status.browserLinks ?? 0])));
    return { ...now, links: [0, 1].map((i) => statuses.reduce((sum, each) => sum + each[i], 0)).join(" of ") };
  };
  const [warm, half] = [await mark(set.WARM_S), await mark(set.WARM_S + set.HALF_S)];
  execSync(`PATH=$PATH:/usr/sbin nft insert rule ip wan lose ip saddr != ${server.ip} ip daddr != ${server.ip} ip daddr != ${Internet.OWN_IP} meta l4proto udp @th,64,2 2 drop`);
  const last = await mark(set.WARM_S + 2 * set.HALF_S);
  await sleep(LATEST_MS);
  const end = Date.now();
  const handed = await Promise.all(pages.map((page) => page.evaluate(() => window.handed.filter(({ sha256 }) => sha256))));
  const verdicts = handed.map((each, i) => judge(each, record.of("published"), opened[i], end));
  assertDurable(show, record);
  const due = verdicts.flatMap((verdict) => verdict.due);
  const broken = verdicts.flatMap((verdict, i) => verdict.broken.map((promise) => `${i < set.CHROMIUMS ? "Chromium" : "Firefox"} ${i}: ${promise}`));
  return { broken, with_rtp: figures(due, warm, half), without: figures(due, half, last), machine: machine() };
}

const report = await Show.of(measure);
console.log(JSON.stringify(report));
process.exit(report.broken.length > 0 ? 1 : 0);
