// Real browsers, and a safety net: a relay behind nginx.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { test } from "node:test";

import { published, tapVideo } from "../../bench/browsers/fingerprints.mjs";
import { hasWasm, launchChromium, openPage, says } from "./browser.mjs";
import { startCache } from "./cache.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { skip } from "./internet.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");

// The origin can feed the relay and nobody else, and the relay gives the mesh nothing.
const NO_ROOM_KBPS = 1100;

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

async function stage(show, uploadKbps, ...flags) {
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
async function join(show, browser, link = show.page) {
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
async function assertUnbroken(show, fan) {
  const handed = await fan.evaluate(() => window.handed);
  const stored = [...published(show.data).values()].map(({ fingerprint }) => fingerprint);
  const first = stored.indexOf(handed[0]);
  assert.ok(handed.length >= 60);
  assert.deepEqual(handed, stored.slice(first, first + handed.length));
}

const total = (requests, key) => requests.reduce((sum, request) => sum + request[key], 0);

test("an audience that the mesh has no place for stays on the net, and the relay's load does not grow with it", () =>
  Show.of(async (show) => {
    const { origin, broadcast, cache, browser } = await stage(show, NO_ROOM_KBPS);
    const fans = [];
    while (fans.length < 8) fans.push(await join(show, browser));
    await Promise.all(fans.map((fan) => fan.playsOn()));

    const [logged, stored] = [cache.requests().length, published(show.data).size];
    await Promise.all(fans.map((fan) => fan.playsOn(300)));
    const requests = cache.requests().slice(logged);
    const stream = total([...published(show.data).values()].slice(stored), "bytes");
    console.log(`The cache sent ${total(requests, "bytes") / stream} streams, and took ${total(requests, "fromRelay") / stream}.`);
    assert.ok(total(requests, "bytes") > 6 * stream);
    assert.ok(total(requests, "fromRelay") < 2.2 * stream);
    assert.ok((await Promise.all(fans.map((fan) => fan.events("admission.changed")))).some((changes) => changes.length > 0), "nobody was shed");
    for (const fan of fans) await assertUnbroken(show, fan);
    await says(await openPage(show, show.control), "#net", /^(\d\d|100)\.\d%$/);

    await origin.stop("SIGKILL");
    await sleep(2000);
    await broadcast();
    await Promise.all(fans.map((fan) => fan.playsOn(120)));
    await show.endEvent();
    const last = async (fan) => (await fan.status()).state === "ended" && (await fan.events("played")).at(-1).segment;
    for (const fan of fans) assert.equal(await until("it has ended", () => last(fan)), [...published(show.data).keys()].at(-1));
  }));

test("a viewer goes from the net to the mesh and back, and outlives the net, without a break", () =>
  Show.of(async (show) => {
    // The origin has one more place, which a second relay takes whenever it runs.
    const host = show.newHost();
    const { relay, cache, browser } = await stage(show, 1900, "--relay", host);
    const takePlace = () => show.mixcast("relay", show.link, "--listen", `${host}:7000`, "--upload-kbps", 1);
    let rival = takePlace();
    await until("both relays are there", async () => (await show.controlRoom()).samples.at(-1).relays === 2);
    const fan = await join(show, browser);
    const untilShed = async () => {
      const sheddings = async () => (await fan.events("admission.changed")).filter(({ to }) => to === "waiting").length;
      const before = await sheddings();
      await until("it is shed", async () => (await sheddings()) > before);
      await fan.playsOn();
    };
    const untilWeaned = () =>
      until("it takes nothing from the net", async () => {
        const before = cache.requests().length;
        await fan.playsOn();
        return cache.requests().length === before;
      });
    await untilShed();
    await rival.stop();
    await untilWeaned();
    rival = takePlace();
    await untilShed();
    await rival.stop();
    await untilWeaned();
    await Promise.all([relay.stop("SIGKILL"), cache.stop("SIGKILL")]);
    await fan.playsOn(150);
    await assertUnbroken(show, fan);
  }));

test("a net that alters or replays what it serves is not believed", () =>
  Show.of(async (show) => {
    const { net, browser } = await stage(show, 10_000);
    const get = async (path) => new Uint8Array(await (await fetch(net + path)).arrayBuffer());
    const joinBehind = async (answer) => {
      const liar = createServer(async ({ url }, response) => response.writeHead(200, { "Access-Control-Allow-Origin": "*" }).end(await answer(url)));
      await once(liar.listen(0, show.newHost()), "listening");
      show.atEnd(() => liar.close());
      const fan = await join(show, browser, show.page.replace(/net=.*/, `net=http://${liar.address().address}:${liar.address().port}`));
      await fan.playsOn(120);
      await assertUnbroken(show, fan);
      return fan;
    };
    const old = await until("the net has a start", () => get(`/net/${show.link.slice(-64)}/start`).then((body) => body.length > 0 && body));
    const newestThen = [...published(show.data).keys()].at(-1);
    const aged = sleep(8000);

    let forged = 0;
    const cheated = await joinBehind(async (url) => {
      const body = await get(url);
      forged += body.length > 0;
      body[100] ^= 1;
      return body;
    });
    assert.ok(forged > 0);
    assert.equal(total(await cheated.events("net.answered"), "bytes"), 0);

    await aged;
    const replayedTo = await joinBehind(() => old);
    assert.ok(total(await replayedTo.events("net.answered"), "bytes") > 0);
    assert.ok((await replayedTo.events("decoded")).every(({ segment }) => segment > newestThen));
  }));

test("the net serves only those with a ticket, and only as many as the cap has room for", () =>
  Show.of(async (show) => {
    const { cache, net, browser } = await stage(show, NO_ROOM_KBPS, "--tickets", "--safety-net-kbps", 1600);
    const stranger = await join(show, browser);
    const fans = [];
    while (fans.length < 5) fans.push(await join(show, browser, await show.ticket("--link", show.page)));
    await until("two play, and the rest wait for a place", async () => {
      const states = await Promise.all(fans.map(async (fan) => (await fan.status()).state));
      return states.filter((state) => state === "live").length === 2 && states.filter((state) => state === "retrying").length === 3;
    });
    const [from, logged] = [Date.now(), cache.requests().length];
    await sleep(8000);
    const kbps = (8 * total(cache.requests().slice(logged), "bytes")) / (Date.now() - from);
    assert.ok(kbps > 500 && kbps < 1600, `${kbps} kbit/s`);

    assert.equal((await stranger.status()).state, "refused");
    assert.deepEqual(await stranger.events("played"), []);
    assert.equal((await fetch(`${net}/net/${show.link.slice(-64)}/start`)).status, 403);
  }));
