// [FANS=12] [ONLY=regex] [MEDIAMTX=path] tests/product/run build bench/rivals/compare.mjs
//
// Sends one stream of 2.5 Mbit/s through each system to real Chromiums, over the same shaped links, and prints one JSON
// line for each system. A probe reads the encoder's clock from the screen, so no player is asked for its own figures.
import { launchChromium } from "../../tests/product/browser.mjs";
import { Show, sleep } from "../../tests/product/harness.mjs";
import { Internet, isolate } from "../../tests/product/internet.mjs";
import { installProbe, stampedSource } from "../../tests/product/probe.mjs";
import { installRivals, SYSTEMS } from "./systems.mjs";

/** @typedef {{at: number, age: number}} Picture */

const { FANS = 12, ONLY = "", SECONDS_WATCHED = 40 } = process.env;
const LINKS = { roundTripMs: 80, loss: 0.002 };
const DOWNLINK_KBPS = 20_000;
const UPLINKS_KBPS = [20_000, 8000, 1500, 8000];
const LEAD_MS = 32_000; // The longest playlist is full before anybody joins.
const SETTLE_MS = 20_000;
const STALL_MS = 200;
installRivals();
isolate();

/** @type {(values: number[], share: number) => number} */
const quantile = (values, share) => Math.round([...values].sort((a, b) => a - b)[Math.floor(share * (values.length - 1))]);

/** Runs in the page, from before its scripts. */
function recordFromClick() {
  window.pictures = [];
  (function look(last) {
    document.body?.classList.toggle("screen", !document.querySelector("body .screen")); // Where the probe looks.
    const surface = document.querySelector(".screen :is(canvas, video)");
    const clock = (surface && window.visibleClock()) || last;
    if (clock !== last) window.pictures.push({ at: Date.now(), age: (Date.now() - clock) % 2 ** 24 });
    requestAnimationFrame(() => look(clock));
  })(0);
}

/** @type {(show: Show, internet: Internet, url: string, uplinkKbps: number) => Promise<{page: any, clickedAt: number}>} */
async function addFan(show, internet, url, uplinkKbps) {
  const home = await internet.home({ nat: "none", uplinkKbps });
  home.setDownlink(DOWNLINK_KBPS);
  const args = [
    `--unsafely-treat-insecure-origin-as-secure=${new URL(url).origin}`,
    "--autoplay-policy=no-user-gesture-required",
    "--disable-features=WebRtcHideLocalIpsWithMdns", // Peers then find each other without STUN.
  ];
  const page = await (await launchChromium(show, home, { args })).newPage({ viewport: { width: 720, height: 560 } });
  await installProbe(page);
  await page.addInitScript(recordFromClick);
  const clickedAt = Date.now();
  await page.goto(url, { waitUntil: "commit" });
  await sleep(2000);
  return { page, clickedAt };
}

/** @type {(pictures: Picture[], from: number, to: number) => number[]} The lengths of the times without a new picture. */
function stallsOf(pictures, from, to) {
  const times = [from, ...pictures.map(({ at }) => at).filter((at) => at > from && at < to), to];
  return times.slice(1).map((at, i) => at - times[i]).filter((ms) => ms > STALL_MS);
}

/** @type {(show: Show, start: import("./systems.mjs").System) => Promise<object>} */
async function measure(show, start) {
  const internet = new Internet(show, LINKS);
  const server = await internet.home({ nat: "none" });
  const { rtmp, page: url } = await start(show, server);
  stampedSource(show, "-tune zerolatency -g 30", rtmp);
  await sleep(LEAD_MS);
  const fans = [];
  while (fans.length < FANS) fans.push(await addFan(show, internet, url, UPLINKS_KBPS[fans.length % UPLINKS_KBPS.length]));
  await sleep(SETTLE_MS);

  const [from, sentBefore] = [Date.now(), server.sentBytes()];
  await sleep(SECONDS_WATCHED * 1000);
  const [to, sent] = [Date.now(), server.sentBytes() - sentBefore];
  /** @type {Picture[][]} */
  const records = await Promise.all(fans.map(({ page }) => page.evaluate(() => window.pictures)));
  const ages = records.flat().filter(({ at }) => at > from && at < to).map(({ age }) => age);
  const starts = records.map((pictures, i) => (pictures[2]?.at ?? to) - fans[i].clickedAt); // The third picture proves motion.
  const stalls = records.flatMap((pictures) => stallsOf(pictures, from, to));
  return {
    delay_p50_ms: quantile(ages, 0.5),
    delay_p99_ms: quantile(ages, 0.99),
    start_p50_ms: quantile(starts, 0.5),
    start_max_ms: quantile(starts, 1),
    stalls: stalls.length,
    stalled_share: Number((stalls.reduce((sum, ms) => sum + ms, 0) / fans.length / (to - from)).toFixed(4)),
    server_kbps_per_viewer: Math.round((8 * sent) / (to - from) / fans.length),
  };
}

for (const [system, start] of Object.entries(SYSTEMS)) {
  if (system.match(ONLY)) console.log(JSON.stringify({ system, viewers: Number(FANS), ...(await Show.of((show) => measure(show, start))) }));
}
