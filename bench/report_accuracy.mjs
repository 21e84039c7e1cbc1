// [CLIENTS=200] [PAGES=3] [FPS=25] tests/product/run build bench/report_accuracy.mjs
//
// Real clients and Chromiums watch through three edges. A fifth share a line that becomes too narrow, and a tenth have no UDP.
// The encoder breaks off for 10 s, and an edge is killed. The event's report must agree within 5% with what the clients
// logged and the pages showed, as timed from outside.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { constants, openSync } from "node:fs";
import { Socket } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";

import { launchChromium } from "../tests/product/browser.mjs";
import { Show, sleep } from "../tests/product/harness.mjs";
import { isolate } from "../tests/product/internet.mjs";
import { Rehearsal } from "../tests/product/rehearsal.mjs";

const { CLIENTS = 200, PAGES = 3, FPS = 25 } = process.env;
const STALL_MS = 1100; // As in the players. A much shorter gap may be this script's own.
const sum = (list, read) => list.reduce((all, each) => all + read(each), 0);
isolate();

// A client logs its `stats` once a second, from a second after its start.
function recordClient(show, name) {
  const [path, record] = [join(show.folder, name), { pictures: [], skips: [], bytes: 0 }];
  execFileSync("mkfifo", [path]);
  const input = new Socket({ fd: openSync(path, constants.O_RDWR | constants.O_NONBLOCK), writable: false });
  show.atEnd(() => input.destroy());
  createInterface(input).on("line", (line) => {
    if (line.startsWith('{"event":"stats"')) record.clicked ??= Date.now() - 1000;
    if (line.startsWith('{"event":"skipped"')) record.skips.push(record.pictures.length - 1);
    if (!line.startsWith('{"event":"played"')) return;
    record.pictures.push(Date.now());
    record.bytes += JSON.parse(line).bytes;
  });
  return record;
}

async function openPage(show, browser) {
  const page = await browser.newPage({ userAgent: "Mozilla/5.0 (SMART-TV)" });
  await page.addInitScript(() => {
    window.record = { clicked: performance.timeOrigin, pictures: [] };
    // On plain HTTP a page has no WebCodecs, and plays in a video element.
    const watched = new WeakSet();
    setInterval(() => {
      const video = document.querySelector("video");
      if (!video || watched.has(video)) return;
      const note = () => window.record.pictures.push(Date.now()) && video.requestVideoFrameCallback(note);
      video.requestVideoFrameCallback(note);
      watched.add(video);
    }, 20);
  });
  await page.goto(show.page);
  return page;
}

function figuresOf(records, end) {
  const started = records.filter(({ pictures }) => pictures.length > 0);
  const stallsOf = ({ pictures, skips = [] }) => pictures.map((from, i) => ({ from, ms: (pictures[i + 1] ?? end) - from })).filter(({ ms }, i) => ms > STALL_MS || skips.includes(i));
  const badMinutesOf = (record) => new Set(stallsOf(record).flatMap(({ from, ms }) => [from, from + ms].map((at) => Math.floor((at - record.pictures[0]) / 60_000)))).size;
  const stalled_s = sum(started.flatMap(stallsOf), ({ ms }) => ms) / 1000;
  const played_s = sum(started, ({ pictures }) => end - pictures[0]) / 1000 - stalled_s;
  const bytes = sum(started, (record) => record.bytes);
  return {
    peak_viewers: records.length,
    starts: started.length,
    start_mean_ms: sum(started, ({ clicked, pictures }) => pictures[0] - clicked) / started.length,
    played_s,
    stalled_s,
    minutes: sum(started, ({ pictures }) => Math.ceil((end - pictures[0]) / 60_000)),
    bad_minutes: sum(started, badMinutesOf),
    ...(bytes && { played_bytes: bytes, bitrate_kbps: bytes / 125 / played_s }),
  };
}

function compare(who, own, reported) {
  return Object.entries(own).flatMap(([name, value]) => {
    const off = reported[name] / value - 1;
    console.log(`${who} ${name}: ${Math.round(value)} by their own records, ${Math.round(reported[name])} reported, ${(100 * off).toFixed(1)}%`);
    return Math.abs(off) <= 0.05 ? [] : `${who} ${name}`;
  });
}

await Show.of(async (show) => {
  const event = await Rehearsal.open(show, FPS);
  for (const [name, region] of [["paris", "eu"], ["oslo", "eu"], ["ohio", "us"]]) await event.addEdge(name, { region });
  const [office, blocked, ...open] = await Promise.all([{}, { udp: false }, ...Array(7).fill({ nat: "none" })].map((kind) => event.internet.home(kind)));
  const crowds = [[office, CLIENTS / 5], [blocked, CLIENTS / 10], ...open.map((home) => [home, CLIENTS / 10])];
  const records = crowds.flatMap(([, count], crowd) => Array.from({ length: count }, (_, i) => recordClient(show, `client-${crowd}-${i}`)));
  const browser = await launchChromium(show, await event.internet.home({ nat: "none" }));
  await sleep(6000);
  const programs = crowds.map(([home, count], crowd) => event.addCrowd(home, count, "--ramp-s", 10, "--events", `client-${crowd}-{}`));
  const pages = [];
  while (pages.length < PAGES) pages.push(await openPage(show, browser));

  await sleep(20_000);
  office.setDownlink(CLIENTS * 40);
  await sleep(20_000);
  await event.encoder.stop();
  await sleep(10_000);
  event.send();
  await sleep(20_000);
  await event.edges[0].stop("SIGKILL");
  await sleep(20_000);
  office.setDownlink(1_000_000);
  await sleep(15_000);

  const [end, drawn] = [Date.now(), await Promise.all(pages.map((page) => page.evaluate(() => window.record)))];
  await Promise.all([...programs.map((program) => program.stop()), ...pages.map((page) => page.goto("about:blank"))]);
  await sleep(4000);
  const report = await event.api.get("events/1/report");
  const device = (name) => report.devices.find((each) => each.name === name);
  const [clients, pagesOwn] = [figuresOf(records, end), figuresOf(drawn, end)];
  compare("pages", pagesOwn, device("tv")); // They are too few to be judged alone.
  const together = figuresOf([...records, ...drawn], end);
  const misses = [...compare("clients", clients, device("computer")), ...compare("all", together, report.all)];
  console.log(report.edges.map(({ name, peak_viewers, on_time }) => `${name ?? "origin"}: ${peak_viewers} at most, on time ${on_time}`).join("; "));
  assert.deepEqual(misses, []);
});
