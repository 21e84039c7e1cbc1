// SCTE-35 and timed ID3 reach a site's script through <mixcast-player>, and hls.js as date ranges.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { CueReader } from "../../web/player/cue_reader.js";
import { parsePacket } from "../../web/player/demuxer.js";
import { stampMs } from "../../web/player/elementary.js";
import { crc32 } from "../../web/player/tables.js";
import { hasWasm, launchChromium } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { makeLadder, numberOf } from "./ladder.mjs";

const [VIDEO, SCTE35, ID3, PMT] = [0x100, 0x110, 0x111, 0x1000];
const FRAME_TICKS = 3000;
// Each second's cues name these of its pictures. SCTE-35 is sent two seconds early, and again a second later.
const PICTURES = { out: 5, id3: 12, time_signal: 17, in: 23 };

const bigEndian = (value, size) => Array.from({ length: size }, (_, at) => Math.floor(value / 256 ** (size - 1 - at)) % 256);
const sealed = ([table, flags, ...body]) => ((bytes) => [0, ...bytes, ...bigEndian(crc32(bytes) >>> 0, 4)])([table, flags, body.length + 4, ...body]);
const timed = (ticks) => bigEndian(0xfe * 2 ** 32 + ticks, 5);
// Its times are 1,000 ticks early, which pts_adjustment makes up for.
const scte35 = (type, command) => sealed([0xfc, 0x30, 0, ...bigEndian(1000, 5), 0, 0xff, 0xf0, command.length, type, ...command, 0, 0]);
const insert = (id, flags, pts, rest = []) => scte35(5, [...bigEndian(id, 4), 0x7f, flags, ...timed(pts - 1000), ...rest, 0, 1, 0, 0]);

function id3(text, pts) {
  const frame = [3, ...Buffer.from(`score\0${text}`)];
  const tag = [...Buffer.from("ID3"), 4, 0, 0, ...bigEndian(frame.length + 10, 4), ...Buffer.from("TXXX"), ...bigEndian(frame.length, 4), 0, 0, ...frame];
  return [0, 0, 1, 0xbd, 0, tag.length + 8, 0x84, 0x80, 5, 0x21, ...bigEndian((pts >> 15) * 2 + 1, 2), ...bigEndian((pts & 0x7fff) * 2 + 1, 2), ...tag];
}

// The clip's packets with cues among them, in one array for each picture.
function withCues(clip) {
  const [pictures, counters] = [[[]], {}];
  const add = (pid, payload) => {
    const head = [0x47, 0x40 | (pid >> 8), pid & 0xff, 0x10 | (counters[pid] = ((counters[pid] ?? 15) + 1) % 16)];
    pictures.at(-1).push(Buffer.from([...head, ...payload, ...Array(184 - payload.length).fill(0xff)]));
  };
  for (let at = 0, second = 0; at < clip.length; at += 188) {
    const { pid, randomAccess, starts, payload } = parsePacket(clip.subarray(at, at + 188));
    if (pid === VIDEO && randomAccess) {
      const ptsOf = (name, ahead) => Math.round(stampMs(payload, 9) * 90) + (30 * ahead + PICTURES[name]) * FRAME_TICKS;
      for (const ahead of [1, 2]) {
        add(SCTE35, insert(second + ahead, 0xef, ptsOf("out", ahead), timed(45_000)));
        add(SCTE35, scte35(6, timed(ptsOf("time_signal", ahead) - 1000)));
        add(SCTE35, insert(second + ahead, 0x4f, ptsOf("in", ahead)));
      }
      add(SCTE35, scte35(0, []));
      add(ID3, id3(`${second++} – 0`, ptsOf("id3", 0)));
    }
    if (pid === VIDEO && starts) pictures.push([]);
    if (pid === PMT) add(PMT, sealed([2, 0xb0, ...payload.subarray(4, payload[3]), 0x86, 0xe1, 0x10, 0xf0, 0, 0x15, 0xe1, 0x11, 0xf0, 0]));
    else pictures.at(-1).push(clip.subarray(at, at + 188));
  }
  return pictures;
}

async function broadcast(show) {
  await makeLadder(show, { seconds: 60, rungs: [{ width: 128, height: 80, kbps: 60 }] });
  const pictures = withCues(readFileSync(join(show.folder, "ladder.ts")));
  const { child } = await show.broadcast("--input", "-", "--no-port-mapping");
  let sent = 0;
  const began = performance.now();
  const encoder = setInterval(() => {
    while (sent < Math.min(pictures.length, (performance.now() - began) * 0.03)) child.stdin.write(Buffer.concat(pictures[sent++]));
  }, 10);
  show.atEnd(() => clearInterval(encoder));
}

// Runs in the frame. Each picture's number goes to the site by the same queue as the cues.
function tellOfPictures() {
  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (frame, ...rest) {
    drawImage.call(this, frame, ...rest);
    parent.postMessage({ picture: globalThis.numberOf(frame) }, "*");
  };
}

// Runs in the site.
function listen(playlist) {
  Object.assign(window, { cues: [], pictures: [], ranges: {} });
  addEventListener("message", ({ data }) => "picture" in data && window.pictures.push(data.picture));
  document.querySelector("mixcast-player").addEventListener("cue", ({ detail }) => window.cues.push({ ...detail, shown: window.pictures.slice(-30) }));
  const hls = new window.Hls();
  hls.on(window.Hls.Events.LEVEL_UPDATED, (_, { details }) => {
    for (const { id, attr, startDate, duration, plannedDuration, isValid } of Object.values(details.dateRanges)) {
      const chunk = details.fragments.findLast(({ programDateTime }) => programDateTime <= startDate);
      if (chunk) window.ranges[id] ??= { kinds: Object.keys(attr).filter((name) => /SCTE|ID3/.test(name)).sort().join(), duration, plannedDuration, isValid, dates: details.fragments.map(({ programDateTime }) => startDate - programDateTime) };
    }
  });
  hls.loadSource(playlist);
  hls.attachMedia(document.querySelector("video"));
}

async function visitSite(show) {
  const files = { "/player.js": new URL("../../web/component/index.js", import.meta.url), "/hls.js": join(process.env.MIXCAST_BUILD, "product/node_modules/hls.js/dist/hls.min.js") };
  const site = createServer(({ url }, answer) => {
    if (files[url]) return answer.writeHead(200, { "Content-Type": "text/javascript" }).end(readFileSync(files[url]));
    answer.writeHead(200, { "Content-Type": "text/html" });
    answer.end(`<script src="hls.js"></script><script type="module" src="player.js"></script><video muted autoplay></video><mixcast-player style="width: 320px" src="${show.page}" muted></mixcast-player>`);
  });
  await once(site.listen(0, show.newHost()), "listening");
  show.atEnd(() => site.close().closeAllConnections());
  const page = await (await launchChromium(show)).newPage();
  await page.addInitScript(`globalThis.numberOf = ${numberOf}; (${tellOfPictures})()`);
  await page.goto(`http://${site.address().address}:${site.address().port}/`);
  return page;
}

function assertInStep(cues) {
  const from = cues.findLastIndex(({ command }, at) => command === "out" && at <= cues.length - 16);
  const late = cues.slice(from, from + 16).map((cue, at) => {
    const [name, picture] = Object.entries(PICTURES)[at % 4];
    const second = cues[from].eventId + Math.floor(at / 4);
    assert.equal(cue.command ?? cue.type, name);
    if (name === "id3") assert.deepEqual([cue.frames[0].description, cue.frames[0].text], ["score", `${second} – 0`]);
    if (name === "out" || name === "in") assert.deepEqual([cue.eventId, cue.duration], [second, name === "out" ? 0.5 : undefined]);
    return cue.shown.filter((number) => number >= 30 * second + picture).length - 1;
  });
  // Only pictures that were drawn count, since a busy machine leaves some out.
  assert.deepEqual(late, Array(16).fill(0), "how many pictures late each cue came");
}

function assertDated(ranges) {
  const expected = { "SCTE35-IN,SCTE35-OUT": [PICTURES.out, 0.6, 0.5], "X-ID3": [PICTURES.id3, 0, null], "SCTE35-CMD": [PICTURES.time_signal, null, null] };
  assert.deepEqual(new Set(ranges.map(({ kinds }) => kinds)), new Set(Object.keys(expected)));
  for (const { kinds, duration, plannedDuration, isValid, dates } of ranges) {
    const [picture, ...durations] = expected[kinds];
    assert.deepEqual([isValid, duration, plannedDuration], [true, ...durations], kinds);
    assert.ok(dates.some((ms) => Math.abs(ms - picture / 0.03) <= 2), `${kinds} lies so many ms after the chunks: ${dates}`);
  }
}

test("each cue comes once, with its picture", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await broadcast(show);
    const relay = `${show.newHost()}:8080`;
    show.mixcast("relay", show.link, "--upload-kbps", 20000, "--listen", relay, "--web", relay);
    const page = await visitSite(show);
    await until("there is a playlist", async () => (await fetch(`http://${relay}/live.m3u8`)).ok);
    await page.evaluate(listen, `http://${relay}/live.m3u8`);
    await until("both have played some seconds", () => page.evaluate(() => window.cues.length >= 24 && document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames > 90));
    assertInStep(await page.evaluate(() => window.cues));
    assertDated(Object.values(await page.evaluate(() => window.ranges)));
  }));

test("no damage makes the reader of cues throw, and a damaged section is no cue", () => {
  for (const [type, whole] of [[0x86, insert(1, 0xef, 9000, timed(1))], [0x15, id3("text", 9000)]]) {
    const read = (bytes) => new CueReader().push({ type }, { starts: true, payload: Uint8Array.from(bytes) });
    assert.equal(read(whole)[0].pts, 100);
    for (const at of whole.keys()) {
      assert.deepEqual(read(whole.slice(0, at)), []);
      for (let bit = 1; bit < 256; bit *= 2) assert.ok(read(Object.assign([...whole], { [at]: whole[at] ^ bit })).length <= (type === 0x86 ? 0 : 1));
    }
  }
});
