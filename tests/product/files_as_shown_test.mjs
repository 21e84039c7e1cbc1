// A file airs as a player shows it, also where only its container tells how. mixcast-ingest runs alone.
import assert from "node:assert/strict";
import { chmodSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const PICTURES = "-f lavfi -i testsrc2=s=128x72";
const TONE = "-f lavfi -i sine=1000:r=48000";
const CODECS = "-c:v libx264 -threads 1 -c:a aac";

async function send(show, name) {
  await succeeds(show.run("sh", ["-c", `${MIXCAST}-ingest file ${name} >sent.ts`]));
}

async function frames(show, name, track) {
  const options = `-v quiet -select_streams ${track} -show_frames -of json ${name}`;
  return JSON.parse(await succeeds(show.run("ffprobe", options.split(" ")))).frames;
}

// Each part is FFmpeg's words, without the output's name.
async function joinParts(show, format, ...parts) {
  const files = [];
  for (const words of parts) {
    const name = `${files.length}.${format}`;
    await succeeds(show.ffmpeg(`${words} ${name}`));
    files.push(readFileSync(join(show.folder, name)).subarray(format === "flv" && files.length > 0 ? 13 : 0));
  }
  writeFileSync(join(show.folder, `show.${format}`), Buffer.concat(files));
}

async function assertSamePictures(show, name) {
  assert.equal((await frames(show, "sent.ts", "v")).length, (await frames(show, name, "v")).length);
  const inTurn = "settb=1/25,setpts=N";
  await succeeds(show.ffmpeg(`-i ${name} -an -fps_mode passthrough -c:v rawvideo shown.nut`));
  const meter = show.ffmpeg(`-v info -i sent.ts -i shown.nut -filter_complex [0:v]${inTurn}[a];[1:v]${inTurn}[b];[a][b]psnr -an -f null -`);
  await succeeds(meter);
  const worst = meter.err.match(/PSNR.* min:(\S+)/)[1];
  assert.ok(worst === "inf" || Number(worst) > 28, `PSNR ${worst}`);
}

test("a phone's upright video is sent upright", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -t 1 ${CODECS} stored.mp4`));
    await succeeds(show.ffmpeg("-i stored.mp4 -c copy -metadata:s:v rotate=90 show.mp4"));
    await send(show, "show.mp4");
    assert.equal((await frames(show, "sent.ts", "v"))[0].height, 128);
    await assertSamePictures(show, "show.mp4");
  }));

test("a shape that only the container states is sent", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -t 1 ${CODECS} wide.mp4`));
    await succeeds(show.ffmpeg("-i wide.mp4 -c copy -aspect 4:3 show.mp4"));
    await send(show, "show.mp4");
    assert.equal((await frames(show, "sent.ts", "v"))[0].sample_aspect_ratio, "3:4");
  }));

test("what an edit list hides is not sent", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -t 3 ${CODECS} whole.mp4`));
    await succeeds(show.ffmpeg("-ss 2 -i whole.mp4 -c copy show.mp4"));
    await send(show, "show.mp4");
    await assertSamePictures(show, "show.mp4");
    const sounds = (await frames(show, "sent.ts", "a")).length;
    assert.ok(sounds >= 47 && sounds <= 49, `${sounds} frames of audio`);
  }));

test("an FLV that changes its size is sent whole", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -t 1 ${CODECS} one.flv`));
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -t 1 ${CODECS} -s 256x144 -output_ts_offset 1.12 two.flv`));
    const [one, two] = ["one.flv", "two.flv"].map((name) => readFileSync(join(show.folder, name)));
    writeFileSync(join(show.folder, "show.flv"), Buffer.concat([one, two.subarray(13)]));
    await send(show, "show.flv");
    await assertSamePictures(show, "show.flv");
  }));

test("a converted video of varying frame rate keeps every picture", () =>
  Show.of(async (show) => {
    const thin = "-vf select=gte(t\\,8)+not(mod(n\\,5)) -fps_mode vfr";
    await succeeds(show.ffmpeg(`${PICTURES} -t 9 ${thin} -c:v libvpx -deadline realtime show.webm`));
    const file = readFileSync(join(show.folder, "show.webm"));
    // Its DefaultDuration becomes a Void element, since a browser's recording has none.
    file.set([0xec, 0x86], file.indexOf(Buffer.from([0x23, 0xe3, 0x83, 0x84])));
    writeFileSync(join(show.folder, "show.webm"), file);
    await send(show, "show.webm");
    assert.equal((await frames(show, "sent.ts", "v")).length, 8 * 5 + 25);
  }));

test("AAC with a layout of its own plays for a viewer who joins late", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -t 2 -g 25 -af pan=5.1(side)|FL=c0|FR=c0 ${CODECS} show.mp4`));
    await send(show, "show.mp4");
    const sent = readFileSync(join(show.folder, "sent.ts"));
    writeFileSync(join(show.folder, "late.ts"), sent.subarray(188 * Math.floor(sent.length / 188 / 4)));
    assert.ok((await frames(show, "late.ts", "a")).length > 47);
  }));

test("sound that begins before the picture gets black pictures", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`-itsoffset 3 ${PICTURES} ${TONE} -t 4 ${CODECS} -fps_mode passthrough show.mkv`));
    await send(show, "show.mkv");
    const [video, audio] = [await frames(show, "sent.ts", "v"), await frames(show, "sent.ts", "a")];
    assert.ok(Number(video[0].pkt_pos) < Number(audio[2].pkt_pos), "sound comes before the first keyframe");
    assert.ok(Math.abs(video[0].pts - audio[0].pts) < 4500 && Math.abs(video.at(-1).pts - audio.at(-1).pts) < 4500);
  }));

test("a language that begins late is sent", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -itsoffset 8 ${TONE} -t 9 -map 0 -map 1 -map 2 ${CODECS} show.ts`));
    await send(show, "show.ts");
    assert.equal((await frames(show, "sent.ts", "v")).length, 225);
    assert.equal((await frames(show, "sent.ts", "a:1")).length, 48);
  }));

test("a language that only a later PMT names is sent", () =>
  Show.of(async (show) => {
    await joinParts(
      show,
      "ts",
      `${PICTURES} ${TONE} -t 8 ${CODECS} -muxrate 8M`,
      `${PICTURES} ${TONE} -t 1 -map 0 -map 1 -map 1 ${CODECS} -muxrate 8M -tables_version 1 -output_ts_offset 8.12`,
      `${PICTURES} ${TONE} -t 1 ${CODECS} -muxrate 8M -tables_version 2 -output_ts_offset 9.16`,
    );
    await send(show, "show.ts");
    assert.equal((await frames(show, "sent.ts", "v")).length, 250);
    assert.equal((await frames(show, "sent.ts", "a:1")).length, 48);
  }));

test("audio that an FLV's header does not name is sent", () =>
  Show.of(async (show) => {
    await joinParts(show, "flv", `${PICTURES} -t 8 ${CODECS}`, `${PICTURES} ${TONE} -t 1 ${CODECS} -output_ts_offset 8.12`);
    await send(show, "show.flv");
    assert.equal((await frames(show, "sent.ts", "v")).length, 225);
    assert.equal((await frames(show, "sent.ts", "a")).length, 48);
  }));

for (const [name, seconds] of [["show.ts", 3], ["show.mkv", 8], ["show.mp4", 0.4]]) {
  test(`${name}, whose sound begins ${seconds} s before the picture, gets black pictures`, () =>
    Show.of(async (show) => {
      await succeeds(show.ffmpeg(`-itsoffset ${seconds} ${PICTURES} ${TONE} -t ${seconds + 1} ${CODECS} -fps_mode passthrough ${name}`));
      await send(show, name);
      const [video, audio] = [await frames(show, "sent.ts", "v"), await frames(show, "sent.ts", "a")];
      assert.ok(Number(video[0].pkt_pos) < Number(audio[2].pkt_pos), "sound comes before the first keyframe");
      assert.ok(Math.abs(video[0].pts - audio[0].pts) < 4500 && Math.abs(video.at(-1).pts - audio.at(-1).pts) < 4500);
    }));
}

test("the black pictures do not come again when the size changes", () =>
  Show.of(async (show) => {
    await joinParts(
      show,
      "flv",
      `-itsoffset 2 ${PICTURES} ${TONE} -t 3 ${CODECS} -fps_mode passthrough`,
      `${PICTURES} ${TONE} -t 1 ${CODECS} -s 256x144 -output_ts_offset 3.12`,
    );
    await send(show, "show.flv");
    const count = (await frames(show, "sent.ts", "v")).length;
    assert.ok(count >= 100 && count <= 101, `${count} pictures in 4 s`);
  }));

test("a file whose track changes its codec airs as it is, at its own pace", () =>
  Show.of(async (show) => {
    const part = `${PICTURES} ${TONE} -t 1 ${CODECS}`;
    await joinParts(show, "ts", part, `${part} -c:a ac3 -tables_version 1 -output_ts_offset 1.12`);
    const began = performance.now();
    const said = await succeeds(show.run("sh", ["-c", `${MIXCAST}-ingest file show.ts 2>&1 >sent.ts`]));
    assert.ok(performance.now() - began > 1900);
    assert.match(said, /PID 257 changes from AAC to AC-3/);
    assert.ok(readFileSync(join(show.folder, "sent.ts")).equals(readFileSync(join(show.folder, "show.ts"))));
  }));

test("a track that pauses for 11 s keeps its place, and the file its pace", () =>
  Show.of(async (show) => {
    await succeeds(show.ffmpeg(`${PICTURES} ${TONE} -t 12 ${CODECS} -af aselect='not(between(t,0.5,11.5))' show.ts`));
    const began = performance.now();
    await send(show, "show.ts");
    assert.ok(performance.now() - began > 11_900);
    const [picture, sound] = await Promise.all(["v", "a"].map(async (track) => (await frames(show, "sent.ts", track)).at(-1).pts));
    assert.ok(Math.abs(picture - sound) < 9000, `${picture} and ${sound}`);
  }));

test("a file takes its time", { concurrency: true }, (t) => {
  const takes = (seconds, words) => () =>
    Show.of(async (show) => {
      await succeeds(show.ffmpeg(words));
      const began = performance.now();
      await send(show, words.split(" ").at(-1));
      assert.ok(performance.now() - began > seconds * 1000 - 100);
    });
  return Promise.all([
    t.test("through a still of 11 s", takes(12, `${PICTURES} -t 12 ${CODECS} -vf select='not(between(t,0.5,11.5))' -fps_mode vfr show.mp4`)),
    t.test("after its first program has ended", takes(12, `${PICTURES}:d=1 ${PICTURES}:d=12 -map 0 -map 1 ${CODECS} -program st=0 -program st=1 show.ts`)),
  ]);
});

test("sound that pauses for 12 s across the join of two files keeps its place", { concurrency: true }, (t) => {
  const keepsPlace = (first, second) => () =>
    Show.of(async (show) => {
      const part = `${PICTURES} ${TONE} ${CODECS}`;
      await joinParts(show, "ts", `${part} ${first}`, `${part} ${second}`);
      await send(show, "show.ts");
      const beforeLastPicture = async (name) => {
        const end = (await frames(show, name, "v")).at(-1).pts;
        return (await frames(show, name, "a")).map(({ pts }) => end - pts);
      };
      const [one, two, sent] = await Promise.all(["0.ts", "1.ts", "sent.ts"].map(beforeLastPicture));
      assert.equal(sent.length, one.length + two.length);
      // FFprobe may give only the first frame of a PES packet a time.
      assert.ok(Number.isFinite(two[0]) && two.every((ticks, index) => Number.isNaN(ticks) || Math.abs(ticks - sent[one.length + index]) < 9000), `${two} and ${sent}`);
    });
  return Promise.all([
    t.test("if the second's begins late", keepsPlace("-t 4", "-t 13 -af aselect='gte(t,12.5)'")),
    t.test("if the first's ends early", keepsPlace("-t 13 -af atrim=end=1", "-t 2")),
    t.test("if both do so", keepsPlace("-t 7 -af atrim=end=1", "-t 7 -af aselect='gte(t,6)'")),
    t.test("if its own timestamps go on evenly", keepsPlace("-t 12 -af atrim=end=6", "-t 7 -af aselect='gte(t,6)'")),
    t.test("if the timestamps leap ahead", keepsPlace("-t 7 -af atrim=end=1", "-t 7 -af aselect='gte(t,6)' -output_ts_offset 1000")),
  ]);
});

test("a change of codec in a program that is left out does no harm", () =>
  Show.of(async (show) => {
    const part = `${PICTURES} ${TONE} -t 1 -map 0 -map 1 -map 0 -map 1 ${CODECS} -program st=0:st=1 -program st=2:st=3`;
    await joinParts(show, "ts", part, `${part} -c:a:1 ac3 -tables_version 1 -output_ts_offset 1.12`);
    await succeeds(show.run("sh", ["-c", `${MIXCAST}-ingest program 1 file show.ts >sent.ts`]));
    assert.equal((await frames(show, "sent.ts", "v")).length, 50);
  }));

for (const complaint of ["file:show.ts: Input/output error", "[in#0/mpegts @ 0x1] Error during demuxing: Input/output error"]) {
  test(`a read error fails the input, though FFmpeg exits 0: ${complaint}`, () =>
    Show.of(async (show) => {
      writeFileSync(join(show.folder, "ffmpeg"), `#!/bin/sh\necho 'a warning' >&2\necho '${complaint}' >&2\n`);
      chmodSync(join(show.folder, "ffmpeg"), 0o755);
      const said = await succeeds(show.run("sh", ["-c", `! PATH=.:$PATH ${MIXCAST}-ingest file show.ts 2>&1`]));
      assert.equal(said.trim().split("\n").at(-1), complaint);
    }));
}
