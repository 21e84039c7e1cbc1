// A recording as a folder for any web host, and as an MP4 that plays while it downloads.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { openPage } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { makeLadder, numberOf } from "./ladder.mjs";
import { succeeds } from "./pair.mjs";
import { COPY, FPS, recordPast, RUNGS } from "./rewind.mjs";

const exportTo = (show, ...flags) => show.mixcast("archive", "export", "--data", show.data, ...flags);

async function hashesOf(show, input, track) {
  const list = await succeeds(show.ffmpeg(`-i ${input} -map 0:${track} -fps_mode passthrough -f framemd5 -`));
  return list.match(/\w{32}$/gm);
}

async function playFromStaticHost(show, seconds) {
  const server = createServer(({ url }, answer) => readFile(join(show.folder, url)).then((bytes) => answer.end(bytes), () => answer.writeHead(404).end()));
  await once(server.listen(0, show.origin), "listening");
  show.atEnd(() => server.close());
  const page = await openPage(show, `http://${show.origin}:${server.address().port}/site/index.html`);
  await until("the video is loaded", () => page.$eval("video", ({ readyState }) => readyState >= 2));
  await page.$eval("video", (video, currentTime) => void Object.assign(video, { currentTime }), seconds);
  await until("the seek is done", () => page.$eval("video", ({ readyState, seeking }) => readyState >= 2 && !seeking));
  return page;
}

test("a ladder's site has every picture of each rung and each language, and a browser seeks in it", () =>
  Show.of(async (show) => {
    await makeLadder(show, { seconds: 12, rungs: RUNGS });
    await recordPast(show, `-i ladder.ts ${COPY}`, 20);
    await succeeds(exportTo(show, "--site", "site"));
    for (const track of ["v:0", "v:1", "a:0", "a:1"]) assert.deepEqual(await hashesOf(show, "site/master.m3u8", track), await hashesOf(show, "ladder.ts", track), track);

    const page = await playFromStaticHost(show, 8.5);
    await until("it shows that picture", async () => Math.abs((await page.$eval("video", numberOf)) - 8.5 * FPS) <= 3);
    assert.deepEqual(await page.$$eval("option", (all) => all.map(({ text }) => text)), ["Auto", "80p", "144p", "eng", "fra"]);
    assert.deepEqual(page.troubles, []);

    const again = exportTo(show, "--site", "site");
    assert.equal(await again.exited, 1);
    assert.match(again.err, /site is not empty/);
    assert.deepEqual(readdirSync(join(show.folder, "site")), ["hls.js", "index.html", "master.m3u8", "r0", "r1"]);
  }));

test("a site plays across an encoder's restart, and an MP4 has its index first", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 3);
    await recordPast(show, "-i clip.ts -c copy -f mpegts", 20);
    await succeeds(await show.broadcast("--input", "clip.ts", "--no-port-mapping"));
    await succeeds(exportTo(show, "--site", "site", "--event", "last"));
    const pictures = await hashesOf(show, "clip.ts", "v");
    assert.deepEqual(await hashesOf(show, "site/master.m3u8", "v"), [...pictures, ...pictures]);
    const page = await playFromStaticHost(show, 2.5);
    await page.$eval("video", (video) => Object.assign(video, { muted: true, playbackRate: 2 }).play());
    await until("it has played to the end", () => page.$eval("video", ({ ended, currentTime }) => ended && currentTime > 5.8));

    await succeeds(exportTo(show, "--out", "event.mp4"));
    const file = readFileSync(join(show.folder, "event.mp4"));
    assert.equal(file.subarray(file.readUInt32BE(0)).toString("latin1", 4, 8), "moov");
  }));
