// A recording holds all that every encoder sent, or the export says why not.
import assert from "node:assert/strict";
import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show, until } from "./harness.mjs";

const SOURCES = "-f lavfi -i testsrc2=size=160x90:rate=30 -f lavfi -i sine=r=48000";

// One event for each clip, which is made with these flags of FFmpeg's.
async function record(show, ...clips) {
  for (const [i, flags] of clips.entries()) {
    assert.equal(await show.ffmpeg(`${SOURCES} -c:v libx264 -g 30 -pix_fmt yuv420p -c:a aac ${flags} ${i}.ts`).exited, 0);
    const origin = await show.broadcast("--input", "-", "--delay-ms", 100);
    origin.child.stdin.end(readFileSync(join(show.folder, `${i}.ts`)));
    assert.equal(await origin.exited, 0, origin.err);
  }
}

async function exportTo(show, file, ...flags) {
  const program = show.mixcast("archive", "export", "--data", show.data, "--out", file, ...flags);
  return `${await program.exited} ${program.err}`;
}

async function timesOf(show, file, stream) {
  const probe = show.run("ffprobe", ["-v", "error", "-select_streams", stream, "-show_entries", "packet=pts_time", "-of", "json", file]);
  await probe.exited;
  return JSON.parse(probe.out).packets.map((packet) => Number(packet.pts_time)).sort((a, b) => a - b);
}

// The size and the hash of each.
async function soundFramesOf(show, file) {
  const list = show.run("ffmpeg", ["-v", "error", "-i", file, "-map", "0:a", "-c", "copy", "-bsf:a", "aac_adtstoasc", "-f", "framemd5", "-"]);
  assert.equal(await list.exited, 0);
  return list.out.match(/^0,.*/gm).map((line) => line.split(/, */).slice(4, 6).join());
}

const filesOf = (show) => readdirSync(show.folder).filter((name) => !/^(data|\d\.ts)$/.test(name));

test("a mute start, then sound, then a backup encoder with other PIDs", () =>
  Show.of(async (show) => {
    await record(show, "-t 12 -an", "-t 3", "-t 3 -mpegts_start_pid 481");
    const [second, third] = await Promise.all([show.decode("1.ts"), show.decode("2.ts")]);
    for (const file of ["all.mp4", "all.mkv"]) {
      assert.equal(await exportTo(show, file), "0 ");
      const all = await show.decode(file);
      assert.equal(all.video.length, 18 * 30);
      assert.deepEqual(all.video.slice(12 * 30), [...second.video, ...third.video]);
      // Silent frames of 4 bytes lie between the encoders, so that the sound lasts as long as its timestamps say.
      const [frames, before, after] = await Promise.all([file, "1.ts", "2.ts"].map((each) => soundFramesOf(show, each)));
      const silence = frames.slice(before.length, -after.length);
      assert.deepEqual(frames, [...before, ...silence, ...after]);
      assert.ok(silence.length <= 3 && silence.every((frame) => frame.startsWith("4,")), `between them: ${silence}`);
      assert.equal(all.audio.length, second.audio.length + silence.length + third.audio.length);
      const [picture, sound] = [await timesOf(show, file, "v"), await timesOf(show, file, "a")];
      assert.ok(picture.at(-1) < 18.6, `the picture ends at ${picture.at(-1)} s`);
      assert.ok(Math.abs(sound[0] - picture[12 * 30]) < 0.05, `sound at ${sound[0]} s, its picture at ${picture[12 * 30]} s`);
      assert.ok(Math.abs(sound.at(-1) - sound[0] - ((sound.length - 1) * 1024) / 48000) < 0.045);
      assert.ok(Math.abs(sound.at(-1) - picture.at(-1)) < 0.05);
    }
    assert.equal(await exportTo(show, "last.mp4", "--event", "last"), "0 ");
    assert.deepEqual((await show.decode("last.mp4")).video, third.video);

    const chunk = join(show.data, readdirSync(show.data).sort()[0]);
    writeFileSync(chunk, readFileSync(chunk).fill(0, 40_000, 41_000));
    assert.match(await exportTo(show, "damaged.mp4"), /^1 .*is not complete: .* is damaged/);
  }));

test("a packet that is lost from the sound costs only a moment of it", () =>
  Show.of(async (show) => {
    assert.equal(await show.ffmpeg(`${SOURCES} -c:v libx264 -g 30 -pix_fmt yuv420p -c:a aac -t 3 0.ts`).exited, 0);
    const clip = readFileSync(join(show.folder, "0.ts"));
    let lost = Math.floor(clip.length / 2 / 188) * 188;
    while (clip.readUInt16BE(lost + 1) !== 0x4101) lost += 188; // The sound's PID, where a PES packet begins.
    const origin = await show.broadcast("--input", "-", "--delay-ms", 100);
    origin.child.stdin.end(Buffer.concat([clip.subarray(0, lost + 188), clip.subarray(lost + 3 * 188)]));
    assert.equal(await origin.exited, 0, origin.err);

    assert.match(await exportTo(show, "all.mp4"), /^0 .*sound that was cut short is left out/);
    assert.equal((await timesOf(show, "all.mp4", "v")).length, 90);
    assert.ok((await timesOf(show, "all.mp4", "a")).length > (2.5 * 48000) / 1024);
  }));

test("a stop just after End says that the event has ended only if the archive does", () =>
  Show.of(async (show) => {
    assert.equal(await show.ffmpeg(`${SOURCES} -c:v libx264 -g 30 -pix_fmt yuv420p -c:a aac -t 1 0.ts`).exited, 0);
    const origin = await show.broadcast("--input", "-", "--delay-ms", 100);
    origin.child.stdin.write(readFileSync(join(show.folder, "0.ts")));
    const has = (extension) => readdirSync(show.data).some((name) => name.endsWith(extension));
    await until("it has stored something", () => has(".chunk"));
    await show.endEvent();
    assert.equal(await origin.stop(), 0);
    assert.match(origin.err, has(".end") ? /the event has ended/ : /the event is NOT ended/);
  }));

test("the empty key that a first start leaves on a full disk does not block the next", () =>
  Show.of(async (show) => {
    mkdirSync(show.data, { recursive: true });
    writeFileSync(join(show.data, "event.key"), "");
    await record(show, "-t 1");
  }));

test("another sampling rate is carried over, and another codec is refused with no file left", () =>
  Show.of(async (show) => {
    await record(show, "-t 2", "-t 2 -ar 22050");
    assert.match(await exportTo(show, "rates.mp4"), /^0 .*encoded anew/);
    assert.ok(Math.abs((await timesOf(show, "rates.mp4", "a")).length - (4 * 48000) / 1024) < 12);

    const full = show.run("prlimit", ["--fsize=40000", MIXCAST, "archive", "export", "--data", show.data, "--out", "full.mp4"]);
    assert.equal(await full.exited, 1, full.err);
    await record(show, "-y -t 1 -c:v mpeg2video");
    assert.match(await exportTo(show, "mixed.mp4"), /^1 .*from H.264 to MPEG-2 at \d{4}-.*--event/);
    assert.deepEqual(filesOf(show), ["rates.mp4"]);
  }));

async function soundOf(show, file) {
  const probe = show.run("ffprobe", ["-v", "error", "-select_streams", "a", "-show_entries", "stream=codec_name,sample_rate,channels", "-of", "csv=p=0", file]);
  await probe.exited;
  return probe.out.trim();
}

test("sound that is encoded anew has the best rate and channels of its encoders", () =>
  Show.of(async (show) => {
    await record(show, "-t 1 -ar 16000", "-t 1 -ac 2", "-t 1 -ar 96000 -ac 6", "-t 1");
    assert.match(await exportTo(show, "all.mp4"), /^0 .*encoded anew/);
    assert.equal(await soundOf(show, "all.mp4"), "aac,96000,6");
  }));

test("sound that the file's format cannot hold is encoded anew", () =>
  Show.of(async (show) => {
    await record(show, "-t 1 -mpegts_flags latm", "-t 1 -c:a libopus");
    for (const [event, file] of [[1, "latm.mp4"], [1, "latm.mov"], [2, "opus.mov"]]) {
      assert.match(await exportTo(show, file, "--event", event), /^0 .*cannot hold .*encoded anew/);
      assert.equal(await soundOf(show, file), "aac,48000,2");
      assert.ok((await timesOf(show, file, "a")).length >= 48000 / 1024);
    }
  }));

// At least so long, and as long as its timestamps say when its frames are played back to back.
async function assertSoundLasts(show, file, seconds) {
  const times = await timesOf(show, file, "a");
  const played = ((times.length - 1) * 1024) / 48000;
  assert.ok(played >= seconds && Math.abs(played - (times.at(-1) - times[0])) < 0.1, `${played} s from ${times[0]} to ${times.at(-1)}`);
}

for (const [codec, change] of [["libmp3lame", "-ar 44100"], ["mp2 -ar 16000", "-ar 48000"], ["mp2", "-ac 2"], ["aac", "-ar 32000"]]) {
  test(`${codec} that goes on with ${change} is encoded anew, and either part alone is copied`, () =>
    Show.of(async (show) => {
      await record(show, `-t 2 -c:a ${codec}`, `-t 2 -c:a ${codec} ${change}`);
      assert.match(await exportTo(show, "all.mp4"), /^0 .*changes its sampling rate or channels/);
      assert.equal(await soundOf(show, "all.mp4"), "aac,48000,2");
      await assertSoundLasts(show, "all.mp4", 4);
      assert.equal(await exportTo(show, "second.mp4", "--event", 2), "0 ");
    }));
}

test("LATM behind a gap keeps its place if frames are played back to back, also in a site", () =>
  Show.of(async (show) => {
    await record(show, "-t 1 -mpegts_flags latm", "-t 3 -an", "-t 1 -mpegts_flags latm");
    assert.match(await exportTo(show, "all.mp4"), /^0 /);
    await assertSoundLasts(show, "all.mp4", 4.9);
    const site = show.mixcast("archive", "export", "--data", show.data, "--site", "site");
    assert.equal(await site.exited, 0);
    assert.match(readFileSync(join(show.folder, "site/master.m3u8"), "utf8"), /mp4a\.40\.2/);
    await assertSoundLasts(show, "site/master.m3u8", 4.9);
  }));

// FFmpeg itself takes the error for the sound's end, and exits with 0.
test("an export fails if FFmpeg cannot read all of the sound", () =>
  Show.of(async (show) => {
    await record(show, "-t 20 -preset ultrafast");
    const wrapper = `#!/bin/sh
for word; do case $word in file:/proc/*) sound=$(readlink \${word#file:});; esac; done
PATH=\${PATH#*:} exec strace -qqf -o /dev/null -P "\${sound% (deleted)}" -P "$sound" -e inject=read:error=EIO:when=3 ffmpeg "$@"`;
    writeFileSync(join(show.folder, "ffmpeg"), wrapper, { mode: 0o755 });
    const program = show.run("env", [`PATH=${show.folder}:${process.env.PATH}`, MIXCAST, "archive", "export", "--data", show.data, "--out", "all.mp4"]);
    assert.equal(await program.exited, 1);
    assert.match(program.err, /Input\/output error/);
    assert.deepEqual(filesOf(show), ["ffmpeg"]);
  }));
