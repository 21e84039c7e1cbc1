// A real ladder in players that are not the page: HLS, and what `watch` gives VLC and its kind.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchChromium } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { LANGUAGES, RUNGS, RUNG_FLAGS, makeLadder } from "./ladder.mjs";

const text = async (url) => (await fetch(url)).text();

// FFmpeg must find nothing corrupt.
async function hashes(show, input, options) {
  const ffmpeg = show.ffmpeg(`-v warning -i ${input} ${options} -autoscale 0 -fps_mode passthrough -f framemd5 -`);
  assert.equal(await ffmpeg.exited, 0, ffmpeg.err);
  assert.doesNotMatch(ffmpeg.err, /corrupt/i);
  return [...ffmpeg.out.matchAll(/^0,(?:[^,]*,){4} (\w{32})/gm)].map((line) => line[1]);
}

// The rungs in turn, of pictures that must be consecutive.
function rungsOf(pictures, sources) {
  const first = Math.max(...sources.map((source) => source.indexOf(pictures[0])));
  const rungs = pictures.map((hash, i) => RUNGS[sources.findIndex((source) => source[first + i] === hash)]?.name);
  return rungs.filter((rung, i) => i === 0 || rung !== rungs[i - 1]);
}

async function assertUnbrokenAudio(show, input, index, options = "") {
  const copy = `-map 0:a:${index} -c copy`;
  const [source, got] = await Promise.all([hashes(show, "ladder.ts", copy), hashes(show, input, copy + options)]);
  assert.ok(got.length >= 100);
  assert.ok(source.join().includes(got.join()));
}

async function checkHls(show, site, sources) {
  const url = `http://${site}/live.m3u8`;
  const master = await until("there is a master playlist", async () => (await text(url)).match(/[^]*STREAM-INF[^]*/)?.[0]);
  const variants = [...master.matchAll(/:BANDWIDTH=(\d+),.*RESOLUTION=(\w+),CODECS="avc1\.64\w{4},mp4a\.40\.2"/g)];
  assert.deepEqual(variants.map((each) => each[2]), RUNGS.map(({ width, height }) => `${width}x${height}`));
  for (const [i, { kbps }] of RUNGS.entries()) assert.ok(variants[i][1] > kbps * 1000 && variants[i][1] < kbps * 2000 + 300_000, master);
  assert.deepEqual(master.match(/(?<=LANGUAGE=")\w+/g), LANGUAGES.map(({ code }) => code));
  await Promise.all([
    ...RUNGS.map(async ({ name }, i) => assert.deepEqual(rungsOf(await hashes(show, url, `-map 0:v:${i} -frames 90`), sources), [name])),
    ...LANGUAGES.map((_, i) => assertUnbrokenAudio(show, url, i, " -frames 140")),
  ]);
  await until("all rungs list the same chunks", async () => {
    const lists = await Promise.all(RUNGS.map(({ name }) => text(`http://${site}/${name}/live.m3u8`)));
    return /#EXTINF/.test(lists[0]) && new Set(lists).size === 1;
  });
}

// If Chromium has fetched every listed chunk before its decoder starts, it reloads the playlist at once, and gives up
// unless that has grown (journal/chromium-hls-start.md). Loopback is fast enough for that, so a reload waits for news.
async function holdReloads(page) {
  const given = new Map();
  await page.route(/\/\d+\/live\.m3u8/, async (route) => {
    const url = route.request().url();
    try {
      let response = await route.fetch();
      for (; (await response.text()) === given.get(url); response = await route.fetch()) await sleep(100);
      given.set(url, await response.text());
      await route.fulfill({ response });
    } catch {
      // The browser has closed, or the server has failed, which stops the picture.
    }
  });
}

async function checkChromium(show, site) {
  const page = await (await launchChromium(show)).newPage();
  await holdReloads(page);
  await page.goto(`http://${site}/none`);
  await page.setContent(`<video muted autoplay src="/live.m3u8"></video>`);
  await until("Chromium plays picture and sound", () =>
    page.$eval("video", (video) => {
      if (video.error) throw new Error(video.error.message);
      return video.getVideoPlaybackQuality().totalVideoFrames > 90 && video.webkitAudioDecodedByteCount > 0;
    }));
}

async function checkWatch(show, sources) {
  const viewer = await show.watch("--rung", "small");
  await until("it knows the ladder", async () => (await viewer.status()).rungs.length > 0);
  const reader = (await fetch(`${viewer.url}live.ts`)).body.getReader();
  const parts = [];
  // The counts are two seconds' worth of each rung, and far more of the one before it.
  for (const [rung, bytes] of [["small", 80_000], ["large", 500_000]]) {
    assert.equal((await fetch(`${viewer.url}wish?rung=${rung}`, { method: "POST" })).status, 200);
    for (let got = 0; got < bytes; got += parts.at(-1).length) parts.push((await reader.read()).value);
  }
  await reader.cancel();
  assert.equal((await fetch(`${viewer.url}wish?rung=huge`, { method: "POST" })).status, 400);
  writeFileSync(join(show.folder, "watched.ts"), Buffer.concat(parts));
  // The last pictures lack the B-frames between them.
  assert.deepEqual(rungsOf((await hashes(show, "watched.ts", "-map 0:v")).slice(0, -4), sources), ["small", "large"]);
  await assertUnbrokenAudio(show, "watched.ts", 0);
}

test("HLS has every rung and language, and a player behind `watch` gets a clean switch", () =>
  Show.of(async (show) => {
    await makeLadder(show, { seconds: 50 });
    const sources = await Promise.all(RUNGS.map((_, i) => hashes(show, "ladder.ts", `-map 0:v:${i}`)));
    await show.broadcast("--input", "ladder.ts", "--upload-kbps", 50000, "--no-port-mapping", "--metrics", `${show.origin}:9100`, ...RUNG_FLAGS);
    const site = `${show.newHost()}:8080`;
    show.mixcast("relay", show.link, "--upload-kbps", 50000, "--listen", site, "--web", site);
    await Promise.all([checkHls(show, site, sources), checkWatch(show, sources)]);
    const edge = await startEdge(show, "paris");
    await until("the edge has a master playlist", async () => /STREAM-INF/.test(await text(`${edge.url}live.m3u8`)));
    await checkChromium(show, new URL(edge.url).host);

    const { rungs, edges, watched_kbps } = (await show.controlRoom()).distribution;
    assert.deepEqual(rungs.map(({ name, viewers }) => `${name} ${viewers}`), ["large 1", "medium 0", "small 0", "audio 0"]);
    assert.deepEqual(edges.map(({ name, http_viewers }) => `${name} ${http_viewers}`), ["paris 1"]);
    assert.ok(watched_kbps > rungs[0].kbps);
    const metrics = await text(`http://${show.origin}:9100/metrics`);
    assert.match(metrics, /gauge\nmixcast_rung_viewers{rung="large"} 1\nmixcast_rung_viewers{rung="medium"} 0/);
    assert.match(metrics, /^mixcast_listed_edge_viewers{edge="paris"} [12]$/m);
  }));
