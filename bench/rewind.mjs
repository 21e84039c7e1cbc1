// [HOURS=3] [SEEKS=20] [CROWD=333] [PLAIN=1] tests/product/run build bench/rewind.mjs
//
// An event of 720p at 2.5 Mbit/s has been on the air for hours. The origin, an edge and a real Chromium are each 80 ms from
// the others. The page seeks to random moments. Then a crowd rewinds at once, each to its own moment, and asks for more
// than the edge's shaped uplink has, while native viewers and HTTP streams watch live. The archive takes 1.2 GB an hour.
// The page has WebCodecs and WebCrypto, as by HTTPS, unless PLAIN is set.
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";

import { launchChromium } from "../tests/product/browser.mjs";
import { flowing, startEdge, startViewer } from "../tests/product/edges.mjs";
import { Show, sleep, until } from "../tests/product/harness.mjs";
import { Internet, isolate } from "../tests/product/internet.mjs";
import { makeLadder } from "../tests/product/ladder.mjs";
import { assertPromisesTo, recordEvents } from "../tests/product/promises.mjs";
import { clickAt, FPS, isIn, lastShown, recordPast, watchPicturesOf } from "../tests/product/rewind.mjs";
import { quantiles } from "./figures.mjs";
import { rewindAtOnce } from "./rewinders.mjs";

const { HOURS = 3, SEEKS = 20, CROWD = 333 } = process.env;
const [LENGTH_S, CLIP_S, DELAY_MS, CROWD_MS, ORIGIN_KBPS, EDGE_KBPS] = [HOURS * 3600, 64, 2000, 30_000, 300_000, 100_000];
isolate();

const apartS = (a, b) => Math.abs(a - b - CLIP_S * Math.round((a - b) / CLIP_S));

async function openEvent(show, internet) {
  await makeLadder(show, { seconds: CLIP_S, rungs: [{ width: 1280, height: 720, kbps: 2300 }], options: "-force_key_frames expr:gte(t,2*n_forced)" });
  const loop = "-stream_loop -1 -i ladder.ts -map 0 -c copy -f mpegts";
  await recordPast(show, `${loop} -t ${LENGTH_S}`, LENGTH_S);
  const [origin, host] = [await internet.home({ nat: "none", uplinkKbps: ORIGIN_KBPS }), await internet.home({ nat: "none", uplinkKbps: EDGE_KBPS })];
  const published = recordEvents(show, "origin");
  await Object.assign(show, { origin: origin.ip, enter: origin.enter }).broadcast(...`--input udp://${origin.ip}:5000 --upload-kbps ${ORIGIN_KBPS} --delay-ms ${DELAY_MS} --rewind-s 86400 --no-port-mapping --events ${published.path}`.split(" "));
  show.ffmpeg(`-re ${loop} udp://${origin.ip}:5000?pkt_size=1316`);
  const edge = await startEdge(Object.assign(show, { enter: host.enter, newHost: () => host.ip }), "edge");
  await edge.says(/serving viewers/);
  return { edge, published, origin, host };
}

// From the click to the first picture that does not follow the one before. It has to be of that moment.
async function seekMs(page, seconds) {
  await page.evaluate(() => {
    window.click = {};
    addEventListener("pointerup", () => (window.click.clicked = performance.now()), { once: true });
    addEventListener("input", ({ target }) => (window.click.aimed = target.valueAsNumber), { once: true, capture: true });
  });
  await clickAt(page, seconds);
  const { clicked, aimed } = await page.evaluate(() => window.click);
  assert.ok(aimed !== undefined, `a click at second ${seconds} gave no seek`);
  const jump = (after) => window.shown.find(({ number, at }, i, all) => at > after && Math.abs(number - all[i - 1].number) > 60);
  const { at, number } = await (await page.waitForFunction(jump, clicked, { polling: 200 })).jsonValue();
  assert.ok(apartS(number / FPS, aimed) < 2.5, `picture ${number} for second ${aimed}`);
  await sleep(1500);
  return at - clicked;
}

async function measureSeeks(page) {
  const targets = [];
  const [cold, cached] = [[], []];
  while (targets.length < SEEKS) {
    // The clip is looped, so a picture can be told only from those that are elsewhere in it.
    // The second click is so near to the first that it hits the slider's thumb.
    const seconds = targets.length === 1 ? targets[0] + randomInt(45) : randomInt(LENGTH_S - 120);
    if ([0, (await lastShown(page)).number / FPS].some((other) => apartS(seconds, other) < 12)) continue;
    targets.push(seconds);
    cold.push(await seekMs(page, seconds));
  }
  await (await page.context().newCDPSession(page)).send("Network.clearBrowserCache");
  for (const seconds of targets.reverse().slice(1)) cached.push(await seekMs(page, seconds));
  console.log(`ms to the picture (median / 90% / worst): ${quantiles(cold)} from the origin's archive, ${quantiles(cached)} from the edge's cache`);
}

async function measureCrowd(show, internet, { edge, published, origin, host }) {
  const viewers = [];
  while (viewers.length < 10) {
    const { ip, enter } = await internet.home({ nat: "none", uplinkKbps: 1000 });
    viewers.push(startViewer(Object.assign(show, { enter, newHost: () => ip }), `viewer${viewers.length}`));
  }
  const streams = await Promise.all(Array.from({ length: 10 }, () => flowing(show, edge.url, "confined=1")));
  await sleep(10_000);
  const [began, before] = [Date.now(), [origin.sentBytes(), host.sentBytes()]];
  const slices = await rewindAtOnce(show, edge.url, CROWD, CROWD_MS);
  const mbps = [origin, host].map((each, i) => Math.round((each.sentBytes() - before[i]) / 125 / (Date.now() - began)));
  console.log(`${CROWD} rewound, and got ${slices} slices. The origin sent ${mbps[0]} Mbit/s, and the edge ${mbps[1]}`);
  await sleep(6000);
  const born = new Map(published.of("published").map(({ segment, at }) => [segment, at]));
  const ages = (from, to) => viewers.flatMap((viewer) => viewer.of("decoded").filter(({ at }) => at > from && at < to).map(({ segment, at }) => at - born.get(segment)));
  console.log(`live segments' ms to be decoded: ${quantiles(ages(began - 5000, began))} before, ${quantiles(ages(began, began + CROWD_MS))} meanwhile`);
  console.log(`segments that each HTTP stream lacks: ${streams.map(({ segments }) => segments.at(-1).segment - segments[0].segment + 1 - segments.length)}`);
  console.log(`each stream's last segment is behind by: ${streams.map(({ segments }) => published.of("published").at(-1).segment - segments.at(-1).segment)}`);
  console.log(`share that each viewer played on time: ${viewers.map((viewer) => assertPromisesTo(viewer, published, DELAY_MS, Date.now()))}`);
}

await Show.of(async (show) => {
  const internet = new Internet(show, { roundTripMs: 80, loss: 0 });
  const event = await openEvent(show, internet);
  if (SEEKS > 0) {
    const home = await internet.home();
    home.setDownlink(20_000);
    const args = process.env.PLAIN ? [] : [`--unsafely-treat-insecure-origin-as-secure=${new URL(event.edge.url).origin}`];
    const page = await (await launchChromium(show, home, { args })).newPage();
    await page.goto(event.edge.url + new URL(show.page).hash);
    await watchPicturesOf(page);
    await isIn(page, "live");
    await until("the page is in the mesh", () => page.evaluate(() => window.peer?.status.state === "live"));
    await measureSeeks(page);
    await page.close();
  }
  if (CROWD > 0) await measureCrowd(show, internet, event);
});
