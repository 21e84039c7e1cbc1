// Real pages at a pool of edges that is replaced under them. It needs two idle cores.
//
//   tests/product/run build bench/edge_fleet_pages.mjs
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, launchChromium } from "../tests/product/browser.mjs";
import { credentialFor } from "../tests/product/edges.mjs";
import { Show, until } from "../tests/product/harness.mjs";
import { smallStampedSource } from "../tests/product/probe.mjs";

/** Runs in the page. It notes the number of each segment that goes to the player. */
function tap() {
  window.handed = [];
  const { enqueue } = ReadableStreamDefaultController.prototype;
  ReadableStreamDefaultController.prototype.enqueue = function (chunk) {
    if (typeof chunk.id === "number") window.handed.push(chunk.id);
    enqueue.call(this, chunk);
  };
}

/** @type {(show: Show, pool: string, name: string) => Promise<{url: string, stop: () => Promise<number>, metric: (key: string) => Promise<number>}>} */
async function startReplica(show, pool, name) {
  const host = show.newHost();
  const addresses = ["--listen", `${host}:7800`, "--web", `${host}:8080`, "--metrics", `${host}:9100`];
  const program = show.mixcast("edge", show.link, "--credential", pool, "--replica", name, "--upload-kbps", 100_000, "--shards", 1, "--drain-seconds", 3, ...addresses);
  const get = async (path) => (await fetch(`http://${host}:9100/${path}`)).text();
  await until(`${name} is ready`, async () => (await get("readyz")) === "ready\n", 60);
  return { url: `http://${host}:8080/`, stop: () => program.stop(), metric: async (key) => Number((await get("metrics")).match(new RegExp(`^mixcast_edge_${key} (.+)`, "m"))[1]) };
}

test("a page in the mesh and one on its HTTP stream miss no segment while each edge is replaced", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const input = `udp://${show.origin}:9000`;
    await show.broadcast("--input", input, "--upload-kbps", 20_000, "--no-port-mapping");
    smallStampedSource(show, "libx264 -preset veryfast -tune zerolatency -g 30", `${input}?pkt_size=1316`);
    const pool = await credentialFor(show, "eu", "--pool");
    let replica = await startReplica(show, pool, "r1");
    const browser = await launchChromium(show);
    const pages = await Promise.all(["", "delete window.RTCPeerConnection"].map(async (lacks) => {
      const page = await browser.newPage();
      await page.addInitScript(`(${tap})(); ${lacks}`);
      await page.goto(replica.url + new URL(show.page).hash);
      return page;
    }));
    const handed = () => Promise.all(pages.map((page) => page.evaluate(() => window.handed)));
    const bothPlay = async () => {
      await until("the replica serves both ways", async () => {
        const [lanes, streams] = [await replica.metric("lanes"), await replica.metric("http_streams")];
        assert.ok(lanes === 6 && streams > 0, `${lanes} lanes, ${streams} streams, ${(await handed()).map((ids) => ids.length)} segments`);
        return true;
      });
      const before = await handed();
      await until("both play on, past their buffers", async () => (await handed()).every((ids, i) => ids.length > before[i].length + 120));
    };

    await bothPlay();
    const settled = (await handed()).map((ids) => ids.length - 1);
    for (const name of ["r2", "r3"]) {
      const old = replica;
      replica = await startReplica(show, pool, name);
      assert.equal(await old.stop(), 0);
      await bothPlay();
    }
    const breaks = (await handed()).map((ids, page) => ids.filter((id, i) => i > settled[page] && id !== ids[i - 1] + 1));
    assert.deepEqual(breaks, [[], []]);
  }));
