// Real browsers start on the verified HTTP stream, from `broadcast` and from edges.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, get } from "node:http";
import { test } from "node:test";

import { published, tapVideo } from "../../bench/browsers/fingerprints.mjs";
import { FRAME, FrameSplitter } from "../../web/stream/format.js";
import { hasWasm, launchChromium, pictureAge, says } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { installProbe } from "./probe.mjs";
import { frame } from "./stream_world.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));
const PLAIN_HTTP = "delete window.VideoDecoder; delete Crypto.prototype.subtle";

async function broadcast(show, ...flags) {
  await show.makeClip("clip.ts", 60);
  await show.broadcast("--input", "clip.ts", "--no-port-mapping", "--upload-kbps", 30_000, ...flags);
  await until("it is on the air", async () => (await show.controlRoom()).samples.some(({ stream_kbps }) => stream_kbps > 0));
  return launchChromium(show);
}

async function serve(show, respond) {
  const server = createServer(respond);
  await once(server.listen(0, show.newHost()), "listening");
  show.atEnd(() => server.close().closeAllConnections());
  return `http://${server.address().address}:${server.address().port}/`;
}

// `lacks` is a script that takes something away from the browser.
async function open(browser, url, lacks = "", prepare = () => {}) {
  const page = await browser.newPage();
  await Promise.all([installProbe(page), tapVideo(page), page.addInitScript(lacks), prepare(page)]);
  page.on("pageerror", (error) => assert.fail(error));
  page.streams = { asked: [], closed: 0 };
  page.on("request", (request) => request.url().includes("/stream/") && page.streams.asked.push(request.url()));
  page.on("requestfailed", (request) => (page.streams.closed += request.url().includes("/stream/")));
  await page.goto(url);
  return page;
}

async function playsOn(page) {
  const count = () => page.evaluate(() => window.handed.length);
  const before = await count();
  await until("it plays on", async () => (await count()) > before + 60 && (await pictureAge(page)) !== null && (await page.textContent("#badge")) === "Live");
}

// All that its player ever got is one run of the archive's segments.
async function assertUnbroken(show, page) {
  const handed = await page.evaluate(() => window.handed);
  const stored = [...published(show.data).values()].map(({ fingerprint }) => fingerprint);
  assert.deepEqual(handed, stored.slice(stored.indexOf(handed[0])).slice(0, handed.length));
}

for (const [name, lacks] of [["with", ""], ["without", PLAIN_HTTP]]) {
  story(`${name} WebCrypto, the picture needs none of the mesh's code, and the mesh takes over without a break`, async (show) => {
    let release;
    const released = new Promise((resolve) => (release = resolve));
    const holdMesh = (page) => page.route(/worker\.js|viewer\.wasm/, (request) => released.then(() => request.continue()));
    const page = await open(await broadcast(show), show.page, lacks, holdMesh);
    await playsOn(page);
    assert.deepEqual([page.streams.asked.length, page.streams.closed], [1, 0]);
    release();
    await until("it has let the stream go", () => page.streams.closed === page.streams.asked.length);
    await playsOn(page);
    await assertUnbroken(show, page);
  });
}

story("a server that alters the stream gives no picture, with either verifier", async (show) => {
  const browser = await broadcast(show);
  const liar = await serve(show, ({ url }, answer) =>
    get(new URL(url, show.page), (real) => {
      const splitter = new FrameSplitter();
      const flipBit = ({ type, payload }) => frame(type, payload.map((byte, at) => byte ^ (type === FRAME.segment && at === 100)));
      const alter = (chunk) => (url.startsWith("/stream/") ? Buffer.concat([...splitter.push(chunk)].map(flipBit)) : chunk);
      answer.writeHead(real.statusCode, real.headers).on("close", () => real.destroy());
      real.on("data", (chunk) => answer.write(alter(chunk))).on("end", () => answer.end()).on("error", () => {});
    }).on("error", () => answer.destroy()),
  );
  for (const lacks of ["", PLAIN_HTTP]) {
    const page = await open(browser, liar + new URL(show.page).hash, `delete window.WebAssembly; ${lacks}`);
    await says(page, "#headline", /can’t join/);
    assert.deepEqual([page.streams.asked.length > 0, await page.evaluate(() => window.handed)], [true, []]);
  }
});

story("a page from a static host passes over a silent edge, and plays exact bytes through an edge's death", async (show) => {
  const browser = await broadcast(show);
  const edges = [await startEdge(show, "one"), await startEdge(show, "two")];
  for (const edge of edges) await until("the edge has room", async () => (await edge.metric("room_viewers")) > 0);
  const silent = await serve(show, () => {});
  const host = await serve(show, async ({ url }, answer) => {
    if (url.endsWith("event.json")) return answer.end(JSON.stringify({ edges: [silent, edges[0].url] }));
    const body = await readFile(`${process.env.MIXCAST_BUILD}/watch-page${url === "/" ? "/index.html" : url}`).catch(() => null);
    answer.writeHead(body ? 200 : 404, { "Content-Type": url.endsWith(".js") ? "text/javascript" : "text/html" }).end(body);
  });
  const link = host + new URL(show.page).hash;
  const confined = await open(browser, link, "delete window.WebAssembly");
  await playsOn(confined);
  assert.deepEqual([await edges[0].metric("http_streams"), await confined.isVisible("#alone")], [1, true]);

  await edges[0].stop("SIGKILL");
  await until("the other edge serves it", async () => (await edges[1].metric("http_streams")) === 1);
  await playsOn(confined);

  const peer = await open(browser, `${link}?edge=${edges[1].url}`);
  await until("that edge's mesh supplies the next", () => peer.evaluate((host) => window.peer.status.suppliers.some((address) => address.startsWith(`${host}:`)), new URL(edges[1].url).hostname));
  await until("it has let the stream go", async () => peer.streams.asked.some((url) => url.startsWith(edges[1].url)) && (await edges[1].metric("http_streams")) === 1);
  await playsOn(peer);
  await show.endEvent();
  for (const page of [confined, peer]) {
    await says(page, "#headline", /has ended/);
    await assertUnbroken(show, page);
  }
});
