// Real browsers, and a safety net: a relay behind nginx.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { published } from "../../bench/browsers/fingerprints.mjs";
import { hasWasm, openPage, says } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { skip } from "./internet.mjs";
import { assertUnbroken, join, stage } from "./safety_net.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");

// The origin can feed the relay and nobody else, and the relay gives the mesh nothing.
const NO_ROOM_KBPS = 1100;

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
