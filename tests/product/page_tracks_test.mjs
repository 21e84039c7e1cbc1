// Both players in Chromium, on streams whose tracks come, go and change.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { Demuxer } from "../../web/player/demuxer.js";
import { Remuxer } from "../../web/player/remuxer.js";
import { launchChromium } from "./browser.mjs";
import { Show, until } from "./harness.mjs";

function clip(size, seconds, options) {
  const words = `-v error -f lavfi -i testsrc2=size=${size}:rate=30 -f lavfi -i sine=r=48000 -t ${seconds} -c:v libx264 -preset veryfast -g 30 ${options} -f mpegts -`;
  const demuxer = new Demuxer();
  const frames = [...demuxer.push(execFileSync("ffmpeg", words.split(" "), { maxBuffer: 1e8 })), ...demuxer.flush()];
  return { program: demuxer.program, frames };
}

// One segment for each picture: when it is due, whether it is a keyframe, and its bytes.
function segmentsOf({ video, audio }, frames) {
  const [remuxer, segments] = [new Remuxer(), []];
  for (const frame of [...frames].sort((a, b) => (a.dts ?? a.pts) - (b.dts ?? b.pts))) {
    if (frame.kind === "picture") segments.push({ dueMs: frame.dts, key: frame.key, parts: frame.key ? [remuxer.tables(video, audio)] : [] });
    segments.at(-1)?.parts.push(remuxer.frame(frame));
  }
  return segments.map(({ dueMs, key, parts }) => ({ dueMs: dueMs - segments[0].dueMs, key, bytes: Buffer.concat(parts).toString("base64") }));
}

// Runs in the page. It stands in for a viewer, and counts what is decoded, shown and heard in each second of the stream.
async function playInPage(segments) {
  const { LivePlayer } = await import("/player/player.js");
  const [seconds, decoded, { VideoDecoder }, { start }, { drawImage }] = [[], [], window, AudioBufferSourceNode.prototype, CanvasRenderingContext2D.prototype];
  let [recent, stream, second, audioBytes] = [[], null, {}, 0];
  if (VideoDecoder) window.VideoDecoder = function ({ output, error }) { return new VideoDecoder({ output: (frame) => (decoded.push(frame.displayWidth), output(frame)), error }); };
  AudioBufferSourceNode.prototype.start = function (at) { second.heard = true; start.call(this, at); };
  CanvasRenderingContext2D.prototype.drawImage = function (...all) { ++second.shown; drawImage.apply(this, all); };
  const send = ({ id, at, bytes }) => stream?.enqueue(Object.assign(bytes.slice(), { id, sentMs: performance.now(), ageMs: 500 + performance.now() - at }));
  const open = () => new ReadableStream({ start: (own) => ((stream = own), recent.forEach(send)) });
  const player = new LivePlayer(document.querySelector("div"), open, {});
  let video;
  const count = () => video?.requestVideoFrameCallback(() => ((second.shown += video.style.visibility !== "hidden"), count()));
  const began = performance.now();
  for (const [id, { dueMs, key, bytes }] of segments.entries()) {
    await new Promise((resolve) => setTimeout(resolve, began + dueMs - performance.now()));
    second = seconds[Math.floor(dueMs / 1000)] ??= { shown: 0, heard: false };
    recent = [...(key ? [] : recent), { id, at: performance.now(), bytes: Uint8Array.from(atob(bytes), (letter) => letter.charCodeAt(0)) }];
    await Promise.resolve(recent.at(-1)).then(send).catch(() => {}); // The player has cancelled that stream.
    player.steer();
    if (video !== (video = document.querySelector("video"))) count();
    second.heard ||= video?.webkitAudioDecodedByteCount > audioBytes;
    audioBytes = video?.webkitAudioDecodedByteCount;
  }
  return { seconds, decoded, says: document.querySelector("#no-sound:not([hidden])")?.textContent };
}

// `script` runs before the page's own.
async function play(show, webCodecs, segments, script = "") {
  const server = createServer(({ url }, answer) => {
    const path = [new URL(`../../web${url}`, import.meta.url), `${process.env.MIXCAST_BUILD}/watch-page${url}`].find(existsSync);
    if (url.endsWith(".js")) answer.writeHead(200, { "Content-Type": "text/javascript" }).end(readFileSync(path));
    else answer.writeHead(200, { "Content-Type": "text/html; charset=utf-8" }).end("<div></div>");
  });
  await once(server.listen(0, show.origin), "listening");
  show.atEnd(() => server.close().closeAllConnections());
  const page = await (await launchChromium(show, null, { args: ["--autoplay-policy=no-user-gesture-required"] })).newPage();
  if (!webCodecs) await page.addInitScript(() => delete window.VideoDecoder);
  await page.addInitScript(() => (navigator.wakeLock.request = async (type) => (window.lock = { type, released: false, release: () => (window.lock.released = true) })));
  if (script) await page.addInitScript(script);
  await page.goto(`http://${show.origin}:${server.address().port}/`);
  return { page, ...(await page.evaluate(playInPage, segments)) };
}

for (const [webCodecs, name] of [[true, "WebCodecs"], [false, "Media Source"]]) {
  test(`through ${name}, the picture goes on while audio starts late, stops and returns`, () =>
    Show.of(async (show) => {
      const { program, frames } = clip("320x180", 14, "-c:a aac");
      const hasSound = (s) => (s > 4 && s < 7) || s > 11;
      const { seconds } = await play(show, webCodecs, segmentsOf(program, frames.filter(({ kind, pts }) => kind === "picture" || hasSound((pts - frames[0].dts) / 1000))));
      const settled = [3, 6, 10, 13].map((s) => [seconds[s].shown > 10, seconds[s].heard]);
      assert.deepEqual(settled, [[true, false], [true, true], [true, false], [true, true]], JSON.stringify(seconds));
    }));

  test(`through ${name}, audio that the browser cannot decode leaves the picture, and the page says so`, () =>
    Show.of(async (show) => {
      const { program, frames } = clip("320x180", 3, "-c:a ac3");
      const { seconds, says } = await play(show, webCodecs, segmentsOf(program, frames));
      assert.ok(seconds[2].shown > 10, JSON.stringify(seconds));
      assert.match(says, /can’t play the sound/);
    }));
}

test("changes of size and level drop no picture, and the screen is kept on only while there is one", () =>
  Show.of(async (show) => {
    const rungs = [["320x180", 30], ["640x360", 31], ["480x270", 31], ["320x180", 30]].map(([size, level]) => clip(size, 1, `-level ${level} -an`));
    const frames = rungs.flatMap((rung, s) => rung.frames.map((frame) => ({ ...frame, pts: frame.pts + 1000 * s, dts: frame.dts + 1000 * s })));
    const { page, decoded } = await play(show, true, segmentsOf(rungs[0].program, frames));
    assert.deepEqual(decoded.slice(0, 91), [...[320, 640, 480].flatMap((width) => Array(30).fill(width)), 320]);
    assert.deepEqual(await page.evaluate(() => [window.lock.type, window.lock.released]), ["screen", false]);
    await until("the lock is released", () => page.evaluate(() => window.lock.released));
  }));

// Runs in the page. Its decoder is a microsecond off, and puts pictures out in the order in which it got them, as early Safari 26 may.
function decodeAsSafari() {
  window.drawn = [];
  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (frame, ...rest) {
    window.drawn.push(frame.timestamp);
    drawImage.call(this, frame, ...rest);
  };
  window.VideoDecoder = class extends VideoDecoder {
    constructor({ output, error }) {
      const [order, ready] = [[], new Map()];
      const take = (frame) => {
        ready.set(frame.timestamp, new VideoFrame(frame, { timestamp: frame.timestamp + 1 }));
        frame.close();
        while (ready.has(order[0])) output(ready.get(order.shift()));
      };
      super({ output: take, error });
      this.order = order;
    }

    decode(chunk) {
      this.order.push(chunk.timestamp);
      super.decode(chunk);
    }
  };
}

test("pictures that come out of order and with inexact times are drawn in order", () =>
  Show.of(async (show) => {
    const { program, frames } = clip("320x180", 4, "-an -bf 1 -b_strategy 0");
    const { page } = await play(show, true, segmentsOf(program, frames), decodeAsSafari);
    const drawn = await page.evaluate(() => window.drawn);
    assert.ok(drawn.length > 30 && drawn.every((time, i) => !(time <= drawn[i - 1])), String(drawn));
    assert.ok(drawn.some((time, i) => time - drawn[i - 1] < 40_000 && drawn[i + 1] - time < 40_000), "B-frames are drawn too");
  }));

test("a decoder that puts out nothing gives way to Media Source", () =>
  Show.of(async (show) => {
    const { program, frames } = clip("320x180", 8, "-c:a aac");
    const { seconds } = await play(show, true, segmentsOf(program, frames), "VideoDecoder.prototype.decode = () => {}");
    assert.ok(seconds[7].shown > 10, JSON.stringify(seconds));
  }));
