// Files whose tracks MPEG-TS cannot take as they are. mixcast-ingest runs alone.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

// The name, FFmpeg's options, and whether the pictures pass unchanged.
const FILES = [
  ["pcm.mov", "-c:v libx264 -c:a pcm_s24le -ac 6 -ar 96000", true],
  ["flac.mkv", "-c:v libx264 -c:a flac", true],
  ["plain.avi", "-c:v libx264 -bf 0 -c:a pcm_s16le", true],
  ["b_frames.avi", "-c:v libx264 -c:a adpcm_ms", false],
  ["vp9.webm", "-c:v libvpx-vp9 -deadline realtime -c:a libvorbis", false],
  ["camera.m2ts", "-c:v libx264 -c:a pcm_bluray -ar 48000", true],
];

for (const [name, options, exact] of FILES) {
  test(`${name} is sent with all its pictures and its audio`, () =>
    Show.of(async (show) => {
      await succeeds(show.ffmpeg(`-f lavfi -i testsrc2=s=128x72 -f lavfi -i sine=1000 -t 2 -g 25 ${options} ${name}`));
      await succeeds(show.run("sh", ["-c", `${MIXCAST}-ingest file ${name} >sent.ts`]));
      const probe = JSON.parse(await succeeds(show.run("ffprobe", "-v error -show_streams -show_frames -of json sent.ts".split(" "))));
      assert.deepEqual(probe.streams.map((each) => each.codec_name), ["h264", "aac"]);
      const times = probe.frames.filter((each) => each.media_type === "video").map((each) => each.pts);
      assert.deepEqual(times.slice(1).map((pts, index) => pts - times[index]), Array(49).fill(3600));

      const meters = "[0:v]settb=1/25,setpts=N[a];[1:v]settb=1/25,setpts=N[b];[a][b]psnr;[0:a]bandpass=1000,volumedetect";
      const meter = show.ffmpeg(`-v info -i sent.ts -i ${name} -filter_complex ${meters} -f null -`);
      await succeeds(meter);
      const worst = meter.err.match(/PSNR.* min:(\S+)/)[1];
      assert.ok(exact ? worst === "inf" : Number(worst) > 30, `PSNR ${worst}`);
      assert.ok(Number(meter.err.match(/mean_volume: (\S+)/)[1]) > -35, "the tone is missing");

      writeFileSync(join(show.folder, "late.ts"), readFileSync(join(show.folder, "sent.ts")).subarray(30 * 188));
      assert.equal((await show.decode("late.ts")).video.length, 25);
    }));
}
