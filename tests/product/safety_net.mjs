// A safety net, and browsers that watch through it.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";

import { published, tapVideo } from "../../bench/browsers/fingerprints.mjs";
import { launchChromium } from "./browser.mjs";
import { startCache } from "./cache.mjs";
import { until } from "./harness.mjs";

// An origin with so little upload would take minutes to hand out the page.
async function hostPage(show) {
  const types = { js: "text/javascript", css: "text/css" };
  const site = createServer(async ({ url }, response) => {
    const body = await readFile(`${process.env.MIXCAST_BUILD}/watch-page${url}`).catch(() => null);
    response.writeHead(body ? 200 : 404, { "Content-Type": types[url.split(".").at(-1)] ?? "application/octet-stream" }).end(body);
  });
  await once(site.listen(0, show.newHost()), "listening");
  show.atEnd(() => site.close());
  return `http://${site.address().address}:${site.address().port}/`;
}

export async function stage(show, uploadKbps, ...flags) {
  await show.makeClip("clip.ts", 120);
  const host = show.newHost();
  const net = `http://${host}:8081`;
  flags.push("--web-url", await hostPage(show));
  const broadcast = () => show.broadcast("--input", "clip.ts", "--upload-kbps", uploadKbps, "--relay", host, "--safety-net", net, ...flags);
  const origin = await broadcast();
  const ticket = flags.includes("--tickets") ? ["--ticket", await show.ticket("--relay")] : [];
  const relay = show.mixcast("relay", show.link, "--listen", `${host}:7000`, "--upload-kbps", 1, "--web", `${host}:8080`, ...ticket);
  const cache = await startCache(show, { listen: `${host}:8081`, relay: `${host}:8080` });
  await until("the relay has the stream", async () => (await fetch(`http://${host}:8080/live.m3u8`)).status !== 503);
  return { origin, broadcast, relay, cache, net, browser: await launchChromium(show) };
}

// A viewer that uploads nothing and decodes no video.
export async function join(show, browser, link = show.page) {
  const page = await browser.newPage();
  await tapVideo(page);
  await page.goto(new URL("style.css", show.page).href);
  await page.evaluate(async (link) => {
    const { parseLink, Peer } = await import("/peer.js");
    window.peer = new Peer(parseLink(link), { maxUploadKbps: 0, logEvents: true });
    window.events = [];
    window.peer.addEventListener("event", ({ detail }) => window.events.push(detail));
    window.peer.addEventListener("status", () => window.peer.openVideo().pipeTo(new WritableStream()), { once: true });
  }, link);
  const events = async (kind) => (await page.evaluate(() => window.events)).filter(({ event, what }) => (event ?? what) === kind);
  const playsOn = async (segments = 60) => {
    const before = (await events("played")).length;
    await until("it plays on", async () => (await events("played")).length >= before + segments);
  };
  return Object.assign(page, { events, playsOn, status: () => page.evaluate(() => window.peer.status) });
}

// What its player got is one unbroken run of the archive's segments.
export async function assertUnbroken(show, fan) {
  const handed = await fan.evaluate(() => window.handed);
  const stored = [...published(show.data).values()].map(({ fingerprint }) => fingerprint);
  const first = stored.indexOf(handed[0]);
  assert.ok(handed.length >= 60);
  assert.deepEqual(handed, stored.slice(first, first + handed.length));
}
