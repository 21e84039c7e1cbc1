// The FFmpeg commands of docs/encoder.md for two servers, through a switchover and the loss of each server.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";

import { FrameReader } from "../../web/player/frame_reader.js";
import { uptime } from "../../web/time.js";
import { Show, sleep, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

const GUIDE = readFileSync(new URL("../../docs/encoder.md", import.meta.url), "utf8");

async function addressOf(server, protocol) {
  if (protocol === "srt") return server.printed("SRT address");
  return `${await server.printed("OBS server")}/${await server.printed("OBS stream key")}`;
}

// The guide's command, which also writes what it sends to sent.flv. By RTMP the second output's timestamps have
// another start, as each of OBS's connections has.
async function startEncoder(show, servers, protocol) {
  const [, options, rtmp] = GUIDE.replaceAll("\\\n", "").match(/^ffmpeg -i INPUT (.*-f tee.*) "\[(.*?)\]RTMP_A/m);
  const srt = GUIDE.match(/`\[(.*)\]SRT_ADDRESS`/)[1];
  const formats = protocol === "srt" ? [srt, srt] : [rtmp, `${rtmp}:output_ts_offset=100`];
  const outputs = await Promise.all(servers.map(async (server, i) => `[${formats[i]}]${await addressOf(server, protocol)}`));
  return show.ffmpeg(`-re -i clip.ts -preset ultrafast -threads 1 ${options.trim().replace(/ +/g, " ")} ${outputs.join("|")}|[f=flv:flush_packets=1]sent.flv`);
}

// Both collect bytes until they are asked for them.
function recordStream(url) {
  const parts = [];
  const stop = new AbortController();
  const reading = (async () => {
    for await (const part of (await fetch(url, { signal: stop.signal })).body) parts.push(part);
  })().catch(() => {});
  return async () => (stop.abort(), await reading, Buffer.concat(parts));
}

function recordHls(url) {
  const chunks = new Map();
  let stopped = false;
  const reading = (async () => {
    for (; !stopped; await sleep(200)) {
      for (const name of (await (await fetch(url)).text()).match(/^[^#].*\.ts\b.*$/gm) ?? []) {
        if (!chunks.has(name)) chunks.set(name, Buffer.from(await (await fetch(new URL(name, url))).arrayBuffer()));
      }
    }
  })().catch(() => {});
  return async () => ((stopped = true), await reading, Buffer.concat([...chunks.values()]));
}

function picturesOnThePage(stream) {
  const reader = new FrameReader(() => true);
  const frames = reader.read(Object.assign(stream.subarray(0, stream.length - (stream.length % 188)), { bornAt: uptime() }));
  return frames.filter(({ kind }) => kind === "picture").length;
}

// Returns how many pictures the file has. Its end may cut some off from those that they refer to.
async function assertUnbroken(show, file, sent) {
  const got = (await show.decode(file)).video.slice(0, -5).map((hash) => sent.indexOf(hash));
  assert.ok(got.length > 150, `${file} has ${got.length} pictures`);
  assert.deepEqual(got.filter((index, i) => i > 0 && index !== got[i - 1] + 1), [], `${file} breaks before these pictures`);
  return got.length;
}

async function story(show, protocol) {
  const pair = new Pair(show);
  const start = (index) => pair.start(index, "--input", `${protocol}://${pair.hosts[index]}:1935`);
  const actingServer = async () => {
    const [acting] = await pair.settled();
    await until("the standby has a tie", async () => (await acting.room()).standby.tied);
    return acting;
  };
  const handOver = async () => succeeds(show.mixcast("handover", "--key", "key", `${pair.hosts[(await actingServer()).index]}:7700`));
  pair.startEtcd();
  await show.makeClip("clip.ts", 120);
  const encoder = await startEncoder(show, [await start(0), await start(1)], protocol);
  const site = `${show.newHost()}:8080`;
  show.mixcast("relay", show.link, "--upload-kbps", 20000, "--listen", site, "--web", site);
  const { url } = await show.watch("--events", "events");
  await pair.plays();
  await until("there is a playlist", async () => /#EXTINF/.test(await (await fetch(`http://${site}/live.m3u8`)).text()));

  const recorders = { "watch.ts": recordStream(`${url}live.ts`), "hls.ts": recordHls(`http://${site}/live.m3u8`) };
  for (let turn = 0; turn < 3; turn++) {
    if (turn > 0) await handOver();
    await pair.plays();
  }
  await sleep(1500); // For the last HLS chunk to end.
  for (const [file, take] of Object.entries(recorders)) writeFileSync(join(show.folder, file), await take());

  for (let turn = 0; turn < 2; turn++) {
    const acting = await actingServer();
    await acting.stop("SIGKILL");
    await until("the other acts", async () => (await pair.servers[1 - acting.index].room()).standby.acting);
    await start(acting.index);
    await pair.plays();
  }
  await pair.end();
  await encoder.stop("SIGKILL");

  const sent = (await show.decode("sent.flv")).video;
  await succeeds(show.mixcast("archive", "export", "--data", "data0", "--event", "last", "--out", "event.mp4"));
  await assertUnbroken(show, "event.mp4", sent);
  const watched = await assertUnbroken(show, "watch.ts", sent);
  assert.ok(picturesOnThePage(readFileSync(join(show.folder, "watch.ts"))) >= watched, "the page's player reads on");
  assert.ok((await assertUnbroken(show, "hls.ts", sent)) >= watched - 60);
}

describe("one encoder for two servers", { concurrency: 2 }, () => {
  for (const protocol of ["rtmp", "srt"]) {
    test(`by ${protocol}, players miss no frame at a switchover, and the recording none at a crash`, () => Show.of((show) => story(show, protocol)));
  }
});
