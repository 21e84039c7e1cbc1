// An encoder that keeps pace at first, and then makes its frames more slowly than their timestamps say.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, sleep, until } from "./harness.mjs";

const KEY = "streamkey123";
const PACE = "settb=1/1000,setpts='PTS+2*max(0,PTS-6000)',realtime,settb=1/50,setpts=N";

async function story(show, protocol, rest, format) {
  const input = protocol === "stdin" ? "-" : `${protocol}://${show.origin}:5000`;
  const origin = await show.broadcast("--no-port-mapping", "--stream-key", KEY, "--input", input);
  const video = `-f lavfi -i testsrc2=s=128x72:r=50 -vf ${PACE} -c:v libx264 -tune zerolatency -threads 1 -g 15`;
  const encoder = show.ffmpeg(`${video} -flush_packets 1 -f ${format} ${input}${rest}`);
  encoder.child.stdout.pipe(origin.child.stdin.on("error", () => {}));
  await origin.says(/is publishing|video is coming in/);
  await sleep(20_000); // It is now 9 s behind its timestamps.
  const viewer = await show.watch("--no-port-mapping");
  const player = show.ffmpeg(`-analyzeduration 100000 -i ${viewer.url}live.ts -flush_packets 1 -f framemd5 -`);
  await until("a joiner has decoded 30 pictures", () => player.out.match(/^0,/gm)?.length >= 30, 20);
  assert.equal(player.err, "");
}

test("an encoder that turns slow on a clear line is still played", () =>
  Promise.all([
    Show.of((show) => story(show, "rtmp", `/live/${KEY}`, "flv")),
    Show.of((show) => story(show, "srt", `?passphrase=${KEY}`, "mpegts")),
    Show.of((show) => story(show, "udp", "?pkt_size=1316", "mpegts")),
    Show.of((show) => story(show, "stdin", "", "mpegts")),
  ]));
