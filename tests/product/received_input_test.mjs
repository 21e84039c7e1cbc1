// Input that a server has received, but not published, is in the recording.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { existsSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { MIXCAST, Show, sleep, until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const TRANSCODING = ["--input", "-", "--no-port-mapping", "--transcode", "80:100"];
const exported = (show, flags) => succeeds(show.run("sh", ["-c", `${MIXCAST} archive export --data data ${flags}`]));

// A checksum of each decoded frame.
async function framesOf(show, name, track) {
  const list = await succeeds(show.ffmpeg(`-i ${name} -map 0:${track} -copyts -fps_mode passthrough -f framemd5 -`));
  return list.match(/\w{32}/g);
}

async function assertHasClip(show, name) {
  for (const track of ["v:0", "a:0"]) assert.deepEqual(await framesOf(show, name, track), await framesOf(show, "clip.ts", track), `${track} of ${name}`);
}

function holds(folder, bytes) {
  const has = (entry, path) => (entry.isDirectory() ? holds(path, bytes) : entry.isFile() && readFileSync(path).includes(bytes));
  return readdirSync(folder, { withFileTypes: true }).some((entry) => has(entry, join(folder, entry.name)));
}

async function crashWhileTranscoding(show) {
  await show.makeClip("clip.ts", 3, 30, "-b:v 100k");
  const clip = readFileSync(join(show.folder, "clip.ts"));
  const origin = await show.broadcast(...TRANSCODING);
  const middle = 188 * Math.floor((0.8 * clip.length) / 188);
  origin.child.stdin.write(clip.subarray(0, middle));
  await until("it has stored video", async () => (await succeeds(show.mixcast("archive", "list", "--data", "data"))).split("\n").length > 10);
  origin.child.kill("SIGSTOP"); // So the rest gets no further than mixcast-ingest.
  origin.child.stdin.write(clip.subarray(middle));
  await until("the last packet is on the disk", () => holds(show.data, clip.subarray(-188)));
  await origin.stop("SIGKILL");

  await exported(show, "--out crashed.mkv");
  await assertHasClip(show, "crashed.mkv");
  const next = await show.broadcast(...TRANSCODING);
  await next.stop();
  assert.ok(!existsSync(join(show.data, "ahead")));
  await exported(show, "--event 1 >restarted.ts");
  await assertHasClip(show, "restarted.ts");
  await exported(show, "--event 1 --rung 80p --out rung.mkv");
  assert.equal((await framesOf(show, "rung.mkv", "v:0")).length, 90);
}

const childOf = ({ child: { pid } }) => Number(readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8"));

async function sendByUdp(show, bytes, pauseMs = 1) {
  const socket = createSocket("udp4");
  for (let at = 0; at < bytes.length; at += 1316) {
    await new Promise((sent) => socket.send(bytes.subarray(at, at + 1316), 9000, show.origin, sent));
    await sleep(pauseMs);
  }
  socket.close();
}

// The origin is held up, so that the clip gets no further than mixcast-ingest.
const whileHeldUp = (flags, then) => async (show) => {
  await show.makeClip("clip.ts", 3, 30, "-b:v 100k");
  const clip = readFileSync(join(show.folder, "clip.ts"));
  const origin = await show.broadcast("--input", `udp://${show.origin}:9000`, "--no-port-mapping", ...flags);
  await until("its input has a label", () => existsSync(join(show.data, "ahead/take")));
  origin.child.kill("SIGSTOP");
  await sendByUdp(show, clip);
  await until("the last packet is on the disk", () => holds(show.data, clip.subarray(-188)));
  await then(origin, show);
  assert.doesNotMatch(await exported(show, "--out all.mkv 2>&1"), /nothing has been recorded/);
  await assertHasClip(show, "all.mkv");
};

async function inputCrashesJustBeforeTheEnd(origin, show) {
  process.kill(childOf(origin), "SIGKILL");
  origin.child.kill("SIGCONT");
  await show.endEvent();
  await succeeds(origin);
  assert.ok(!existsSync(join(show.data, "ahead")));
}

// It reads so slowly that a stop cannot catch up.
async function stopWithABacklog(show) {
  await show.makeClip("clip.ts", 3, 30, "-b:v 100k");
  const clip = readFileSync(join(show.folder, "clip.ts"));
  const slow = `ssize_t read(int fd, void* to, size_t size) {
    if (size == 1 << 18) size = 1880, usleep(100000);
    return syscall(SYS_read, fd, to, size);
  }`;
  show.enter = ["env", show.preload(slow)];
  const origin = await show.broadcast("--input", `udp://${show.origin}:9000`, "--no-port-mapping");
  await sendByUdp(show, clip);
  await until("the last packet is on the disk", () => holds(show.data, clip.subarray(-188)));
  await origin.stop();
  await exported(show, "--out all.mkv");
  await assertHasClip(show, "all.mkv");
  assert.match(origin.err, /could not wait for a backlog/);
}

// No write to a regular file succeeds while `full` is there.
const FULL_DISK = `#include <sys/stat.h>
  static int refuses(int fd) {
    struct stat file;
    return fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && access("full", F_OK) == 0 && (errno = ENOSPC);
  }
  ssize_t write(int fd, const void* from, size_t size) { return refuses(fd) ? -1 : syscall(SYS_write, fd, from, size); }
  ssize_t pwrite(int fd, const void* from, size_t size, off_t at) { return refuses(fd) ? -1 : syscall(SYS_pwrite64, fd, from, size, at); }`;

async function diskFillsUp(show) {
  await show.makeClip("clip.ts", 3, 30, "-b:v 100k");
  const [clip, full] = [readFileSync(join(show.folder, "clip.ts")), join(show.folder, "full")];
  const input = ["--input", "-", "--no-port-mapping", "--program", 1];
  show.enter = ["env", show.preload(FULL_DISK)];
  const origin = await show.broadcast(...input);
  await until("its input has a label", () => existsSync(join(show.data, "ahead/take")));
  origin.child.kill("SIGSTOP");
  // Each third ends with a packet of video, since `--program` rewrites the tables.
  const endOfVideo = (end) => (clip.readUInt16BE(end - 187) % 0x2000 === 0x100 ? end : endOfVideo(end - 188));
  const [first, second] = [1, 2].map((thirds) => endOfVideo(188 * Math.floor((thirds * clip.length) / 3 / 188)));
  origin.child.stdin.write(clip.subarray(0, first));
  await until("a third is on the disk", () => holds(show.data, clip.subarray(first - 188, first)));
  writeFileSync(full, "");
  origin.child.stdin.write(clip.subarray(first, second));
  await sleep(1000);
  rmSync(full);
  origin.child.stdin.write(clip.subarray(second));
  await until("the last packet is on the disk", () => holds(show.data, clip.subarray(-188)));
  await origin.stop("SIGKILL");

  writeFileSync(full, "");
  assert.equal(await show.mixcast("broadcast", "--data", "data", "--listen", `${show.origin}:7700`, "--control", `${show.origin}:8701`, ...input).exited, 1);
  rmSync(full);
  await (await show.broadcast(...input)).stop();
  await exported(show, "--out all.mkv");
  await assertHasClip(show, "all.mkv");
}

// The disk is full for as long as it has the oldest chunk.
async function oldestGivesWay(show) {
  await show.makeClip("clip.ts", 3, 30, "-b:v 100k");
  for (let event = 0; event < 2; ++event) {
    const origin = await show.broadcast("--input", "-", "--no-port-mapping");
    origin.child.stdin.end(readFileSync(join(show.folder, "clip.ts")));
    await succeeds(origin);
  }
  const [clip, input] = [readFileSync(join(show.folder, "clip.ts")), ["--input", `udp://${show.origin}:9000`, "--no-port-mapping"]];
  const origin = await show.broadcast(...input);
  await until("its input has a label", () => existsSync(join(show.data, "ahead/take")));
  origin.child.kill("SIGSTOP");
  await sendByUdp(show, clip);
  await until("the last packet is logged", () => holds(join(show.data, "ahead"), clip.subarray(-188)));
  await origin.stop("SIGKILL");
  symlinkSync(join(show.data, readdirSync(show.data).filter((name) => name.endsWith(".chunk")).sort()[0]), join(show.folder, "full"));
  show.enter = ["env", show.preload(FULL_DISK)];
  await (await show.broadcast(...input, "--oldest-gives-way")).stop();
  await exported(show, "--event last --out all.mkv");
  await assertHasClip(show, "all.mkv");
}

async function releasedLog(show) {
  await succeeds(show.run("tar", ["xzf", fileURLToPath(new URL("../recording/released_archives/2f768ab7-log.tar.gz", import.meta.url))]));
  // No copy has that room, and a copy of a killed server's folder fails its export.
  await succeeds(show.run("fallocate", ["--keep-size", "--length", "128KiB", join(show.data, "newest")]));
  await exported(show, ">crashed.ts");
  await assertHasClip(show, "crashed.ts");
  await (await show.broadcast("--input", "-", "--no-port-mapping")).stop();
  assert.ok(!existsSync(join(show.data, "ahead")));
  await exported(show, "--event 1 >restarted.ts");
  await assertHasClip(show, "restarted.ts");
}

async function soundBeforeThePicture(show) {
  const sources = "-itsoffset 1 -f lavfi -i testsrc2=s=128x72 -f lavfi -i anoisesrc=r=48000:a=0.1";
  await succeeds(show.ffmpeg(`${sources} -t 3 -fps_mode passthrough -c:v libx264 -g 25 -c:a aac -aac_pns 0 clip.ts`));
  const origin = await show.broadcast("--input", "-", "--no-port-mapping");
  origin.child.stdin.end(readFileSync(join(show.folder, "clip.ts")));
  await succeeds(origin);
  for (const flags of [">all.ts", "--event 1 --out all.mkv", "--event last --out all.mp4"]) {
    await exported(show, flags);
    await assertHasClip(show, flags.match(/all.*/)[0]);
  }
  await exported(show, "--site site");
  await assertHasClip(show, "site/r0/live.m3u8");
}

// The first server gets ten seconds of audio, which is more than its log keeps of what the origin has read.
const soundBeforeARestart = (signal) => async (show) => {
  const sources = "-itsoffset 10 -f lavfi -i testsrc2=s=128x72 -f lavfi -i anoisesrc=r=48000:a=0.1";
  await succeeds(show.ffmpeg(`${sources} -t 12 -fps_mode passthrough -c:v libx264 -g 25 -c:a aac -aac_pns 0 -pes_payload_size 0 clip.ts`));
  const [clip, input] = [readFileSync(join(show.folder, "clip.ts")), ["--input", `udp://${show.origin}:9000`, "--no-port-mapping"]];
  let [tables, picture] = [0, 0];
  for (; clip.readUInt16BE(picture + 1) !== 0x4100; picture += 188) if (clip.readUInt16BE(picture + 1) === 0x4000) tables = picture;
  const origin = await show.broadcast(...input);
  await sendByUdp(show, clip.subarray(0, tables), 10_000 * (1316 / tables));
  const last = clip.subarray(0, tables).findLastIndex((_, at) => at % 188 === 0 && clip.readUInt16BE(at + 1) % 0x2000 === 0x101);
  await until("the last packet is logged", () => holds(show.data, clip.subarray(last, last + 188)));
  await origin.stop(signal);
  const next = await show.broadcast(...input);
  await sendByUdp(show, clip.subarray(tables));
  await show.endEvent();
  await succeeds(next);
  await exported(show, "--event last --out all.mkv");
  await assertHasClip(show, "all.mkv");
};

async function joinedMidway(show) {
  await show.makeClip("whole.ts", 4, 60, "-b:v 100k -pes_payload_size 0");
  const whole = readFileSync(join(show.folder, "whole.ts"));
  writeFileSync(join(show.folder, "clip.ts"), whole.subarray(188 * Math.floor(whole.length / 188 / 6)));
  const origin = await show.broadcast("--input", `udp://${show.origin}:9000`, "--no-port-mapping");
  await sendByUdp(show, readFileSync(join(show.folder, "clip.ts")));
  await show.endEvent();
  await succeeds(origin);
  await exported(show, "--out all.mkv");
  assert.deepEqual(await framesOf(show, "all.mkv", "v:0"), (await framesOf(show, "whole.ts", "v:0")).slice(60));
  assert.deepEqual(await framesOf(show, "all.mkv", "a:0"), await framesOf(show, "clip.ts", "a:0"));
}

async function stdinJoinedMidway(show) {
  await show.makeClip("whole.ts", 4, 60, "-b:v 100k -pes_payload_size 0");
  const whole = readFileSync(join(show.folder, "whole.ts"));
  writeFileSync(join(show.folder, "clip.ts"), whole.subarray(188 * Math.floor(whole.length / 188 / 6)));
  const origin = await show.broadcast("--input", "-", "--no-port-mapping");
  origin.child.stdin.end(readFileSync(join(show.folder, "clip.ts")));
  await succeeds(origin);
  await exported(show, "--out all.mkv");
  assert.deepEqual(await framesOf(show, "all.mkv", "v:0"), (await framesOf(show, "whole.ts", "v:0")).slice(60));
  assert.deepEqual(await framesOf(show, "all.mkv", "a:0"), await framesOf(show, "clip.ts", "a:0"));
  await exported(show, ">stream.ts");
  const stream = readFileSync(join(show.folder, "stream.ts"));
  assert.ok(stream.length > whole.length / 3 && stream.equals(whole.subarray(-stream.length)));
}

async function stopWhileTheInputIsPaused(show) {
  await show.makeClip("clip.ts", 3, 30, "-b:v 100k");
  const origin = await show.broadcast("--input", `udp://${show.origin}:9000`, "--no-port-mapping");
  await until("its input has a label", () => existsSync(join(show.data, "ahead/take")));
  process.kill(childOf(origin), "SIGSTOP");
  await sendByUdp(show, readFileSync(join(show.folder, "clip.ts")));
  await origin.stop();
  await exported(show, "--out all.mkv");
  await assertHasClip(show, "all.mkv");
}

// FFmpeg holds more of them than the source can wait for.
async function slidesWithARung(show) {
  await succeeds(show.ffmpeg("-f lavfi -i testsrc2=s=320x180:r=2 -f lavfi -i sine -t 6 -c:v libx264 -g 4 -c:a aac clip.ts"));
  await succeeds(await show.broadcast("--input", "clip.ts", "--no-port-mapping", "--transcode", "80:100"));
  await exported(show, "--rung 80p --out rung.mkv");
  assert.equal((await framesOf(show, "rung.mkv", "v:0")).length, 12);
}

test("received input", { concurrency: 3 }, (t) =>
  Promise.all([
    t.test("what waits for the transcoder outlives a crash", () => Show.of(crashWhileTranscoding)),
    t.test("what waits for an origin that is held up outlives a crash", () => Show.of(whileHeldUp([], (origin) => origin.stop("SIGKILL")))),
    t.test("what waits for the transcoder outlives a crash of mixcast-ingest", () => Show.of(whileHeldUp(["--transcode", "80:100"], inputCrashesJustBeforeTheEnd))),
    t.test("a backlog outlives a stop", () => Show.of(stopWithABacklog)),
    t.test("a backlog outlives a disk that is full for a moment, a crash, and a start on a full disk", () => Show.of(diskFillsUp)),
    t.test("the oldest recording makes room for it, if it may", () => Show.of(oldestGivesWay)),
    t.test("the log that a crash of the last release left is adopted", () => Show.of(releasedLog)),
    t.test("the sound of a stream that is joined midway is recorded", () => Show.of(joinedMidway)),
    t.test("so is that of stdin, whose stream stays as it was", () => Show.of(stdinJoinedMidway)),
    t.test("what waits for a paused mixcast-ingest outlives a stop", () => Show.of(stopWhileTheInputIsPaused)),
    t.test("the rung of slides is exported whole", () => Show.of(slidesWithARung)),
    t.test("sound from before the first picture is recorded", () => Show.of(soundBeforeThePicture)),
    t.test("and outlives a stop", () => Show.of(soundBeforeARestart("SIGTERM"))),
    t.test("and a crash", () => Show.of(soundBeforeARestart("SIGKILL"))),
  ]));
