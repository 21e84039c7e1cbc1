// An event's report outlasts a failover, and a file that cannot be read is neither hidden nor replaced.
import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Report } from "../../web/report.js";
import { KEY, story } from "./day.mjs";
import { sleep, until } from "./harness.mjs";

// Returns a function that tells that site of one more second.
function pageAt(day, index, id) {
  let serial = 0;
  const url = `http://${day.pair.hosts[index]}:7700/${day.show.link.slice(-64)}/report`;
  return () => until("the report is taken", async () => (await fetch(`${url}?id=${id}&serial=${++serial}&device=tv&state=playing&played_ms=1000`, { method: "POST" })).ok);
}

story("the standby has what the primary's own viewers got, and goes on with it", async (day, show) => {
  await Promise.all([day.start(0, 1), show.makeClip("clip.mp4", 60)]);
  const [primary, standby] = await day.elected();
  for (const host of day.pair.hosts) show.ffmpeg(`-re -i clip.mp4 -c copy -f flv rtmp://${host}:1935/live/${KEY}`);
  await until("the standby is ready", async () => (await day.apis[primary].get("status")).standby.no_failover === "");
  await sleep(2000);
  const playedAtStandby = async () => (await day.apis[standby].get("events/1/report")).all.played_s;
  const tell = pageAt(day, primary, 1);
  for (let i = 0; i < 3; ++i) await tell();
  await until("the standby has that", async () => (await playedAtStandby()) === 3);

  await day.pair.servers[primary].stop("SIGKILL");
  await until("the standby acts", async () => (await day.apis[standby].get("status")).standby.acting);
  await pageAt(day, standby, 1)();
  await until("it adds to it", async () => (await playedAtStandby()) === 4);
  assert.equal(await day.apis[standby].refusal("GET", "events/7/report"), "no_such_event");
});

story("a damaged report is named, and stays as it is", async (day, show) => {
  const file = join(show.folder, "data0/api/reports/1.json");
  await day.startAlone();
  await day.pair.servers[0].stop();
  mkdirSync(join(file, ".."), { recursive: true });
  writeFileSync(file, '{"format":1,"steps":[[');
  await day.startAlone();
  await day.pair.servers[0].says(/1.json: it is damaged/);
  await pageAt(day, 0, 1)();
  assert.equal(await day.apis[0].refusal("GET", "events/1/report"), "report_unreadable");
  await day.pair.servers[0].stop();
  assert.equal(readFileSync(file, "utf8"), '{"format":1,"steps":[[');
});

test("a page that stays for the next event tells of its last seconds, and then begins a new minute", async (context) => {
  let now = 0;
  const told = [];
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "fetch", async (url) => told.push(Object.fromEntries(new URL(url).searchParams)) && Response.json({ period_ms: 4000 }));
  globalThis.document = { hidden: false };
  const browser = { userAgent: "SMART-TV" };
  Object.defineProperty(globalThis, "navigator", { value: browser, configurable: true });
  const report = new Report({ id: "0", options: new URLSearchParams() }, () => ["https://live.example.org/"]);
  async function show(state, ms) {
    for (const until = now + ms; now < until; now += 100) await sleep(0, report.note({ state, rung: "", delayMs: 0, videoComes: true, inMesh: false, byHls: false }));
    return told.splice(0);
  }
  const first = await show("live", 10_000);
  browser.userAgent = "";
  first.push(...(await show("ended", 3000)));
  assert.deepEqual([first.reduce((sum, { played_ms }) => sum + Number(played_ms), 0), first.at(-1).state, first.at(-1).device], [10_000, "gone", "tv"]);
  assert.equal((await show("live", 2000))[0].before_ms, "0");
});
