// What FFmpeg publishes by each protocol is what FFmpeg decodes from viewers several hops away.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

import { Show, sleep } from "./harness.mjs";

// No host may send three copies of the stream, so fewer than 3 + 9 copies can come in one or two hops.
// Every viewer is checked.
const VIEWERS = 12;
const UPLOAD_KBPS = 1750;
const MESH = ["--upload-kbps", UPLOAD_KBPS, "--delay-ms", 2500];

const jsonLines = (text) => text.trim().split("\n").map((line) => JSON.parse(line));
const recordsOf = (show, count) => Array.from({ length: count }, (_, n) => join(show.folder, `${n}.events`));

// Resolves once all have joined, to a function that gives what each decodes until the event's end. By then none
// may have banned anybody.
async function gatherAudience(show, count = VIEWERS, flags = ["--max-upload", UPLOAD_KBPS]) {
  const records = recordsOf(show, count);
  const viewers = await Promise.all(records.map((path) => show.watch("--events", path, ...flags)));
  const decoded = viewers.map(({ url }) => show.decode(`${url}live.ts`));
  return async () => {
    assert.deepEqual(await Promise.all(viewers.map(({ exited }) => exited)), viewers.map(() => 0));
    for (const path of records) assert.doesNotMatch(readFileSync(path, "utf8"), /"banned":[1-9]/);
    return Promise.all(decoded);
  };
}

// Of the segments from each viewer's first on.
async function assertNinetyNinePercent(show, count) {
  const list = show.mixcast("archive", "list", "--data", show.data);
  assert.equal(await list.exited, 0, list.err);
  for (const path of recordsOf(show, count)) {
    const played = jsonLines(readFileSync(path, "utf8")).filter(({ event }) => event === "played");
    const due = jsonLines(list.out).filter(({ segment }) => segment >= played[0].segment);
    assert.ok(played.length >= 0.99 * due.length, `played ${played.length} of ${due.length} segments`);
  }
}

// `got` must be `sent`, frame for frame, except that it may begin late, since viewers join as the stream starts. The first
// piece of sound after each start overlaps whatever was decoded before it.
function assertPlayed(got, sent, leastFrames) {
  assert.ok(got.video.length >= leastFrames, `only ${got.video.length} frames`);
  assert.deepEqual(got.video, sent.flatMap(({ video }) => video).slice(-got.video.length));
  const sound = sent.flatMap(({ audio }) => [null, ...audio.slice(1)]).slice(-got.audio.length);
  assert.ok(got.audio.length >= leastFrames, `only ${got.audio.length} pieces of sound`);
  assert.deepEqual(got.audio.filter((_, i) => i > 0 && sound[i]), sound.filter((sum, i) => i > 0 && sum));
}

async function assertExported(show, sent) {
  assert.equal(await show.mixcast("archive", "export", "--data", show.data, "--out", "all.mp4").exited, 0);
  // The silence between two encoders has frames of 6 bytes at most.
  assert.equal(await show.ffmpeg("-i all.mp4 -c copy -bsf:a noise=drop=lte(size\\,6) heard.mkv").exited, 0);
  const got = { ...(await show.decode("all.mp4")), audio: (await show.decode("heard.mkv")).audio };
  assertPlayed(got, sent, sent.flatMap(({ video }) => video).length);
  const packets = show.run("ffprobe", "-v error -select_streams a -show_entries packet=size -of csv=p=0 all.mp4".split(" "));
  await packets.exited;
  const silences = packets.out.match(/^\d+/gm).map((size) => (size <= 6 ? "-" : "#")).join("");
  const laterEncoders = sent.slice(1).map(({ audio }) => `-*#{${audio.length}}`);
  assert.match(silences, new RegExp(`^#+${laterEncoders.join("")}$`));
  assert.equal(got.audio.length, sent.flatMap(({ audio }) => audio).length);
}

test("RTMP, SRT and UDP in turn under one link, with intruders refused", () =>
  Show.of(async (show) => {
    await Promise.all([show.makeClip("long.ts", 8), show.makeClip("short.ts", 3)]);
    const [long, short] = await Promise.all([show.decode("long.ts"), show.decode("short.ts")]);
    const inputs = ["rtmp", "srt", "udp"].flatMap((kind, i) => ["--input", `${kind}://${show.origin}:${1935 + i}`]);
    const origin = await show.broadcast(...MESH, ...inputs);
    const [server, key, srt, udp] = await Promise.all(
      ["OBS server", "OBS stream key", "SRT address", "UDP address"].map((label) => origin.printed(label)),
    );
    const publish = (clip, url) =>
      show.ffmpeg(`-re -i ${clip} -c copy -f ${url.startsWith("rtmp") ? "flv" : "mpegts"} ${url}`).exited;
    const finish = await gatherAudience(show);

    assert.notEqual(await publish("short.ts", `${server}/wrong-${key}`), 0);
    assert.notEqual(await publish("short.ts", srt.replace("passphrase=", "passphrase=wrong-")), 0);
    await origin.says(/refused RTMP .*wrong stream key[^]*refused an SRT caller: wrong passphrase/);

    const first = publish("long.ts", `${server}/${key}`);
    await origin.says(/RTMP .* is publishing/);
    for (let i = 0; i < 40; ++i) {
      const noise = i % 2 ? [3, ...randomBytes(5000)] : [3]; // Some babble after a handshake, some idle.
      connect(1935, show.origin).on("error", () => {}).resume().unref().write(Buffer.from(noise));
    }
    for (const code of await Promise.all([publish("short.ts", `${server}/${key}`), publish("short.ts", srt)])) {
      assert.notEqual(code, 0);
    }
    assert.equal(await first, 0);
    await origin.says(/refused RTMP .*already publishing[^]*RTMP .* has stopped/);

    assert.equal(await publish("short.ts", srt), 0);
    await origin.says(/SRT .* has stopped/);
    assert.equal(await publish("short.ts", udp), 0);
    await origin.says(/UDP .* has stopped/);
    await show.endEvent();
    assert.equal(await origin.exited, 0);
    assert.doesNotMatch(origin.err, /crashed/);
    for (const got of await finish()) assertPlayed(got, [long, short, short], 60 + 2 * 90);
    await assertExported(show, [long, short, short]);
  }));

test("stdin", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 8);
    const origin = await show.broadcast(...MESH, "--input", "-");
    const finish = await gatherAudience(show);
    await show.ffmpeg("-re -i clip.ts -c copy -f mpegts -", { stdio: ["ignore", origin.child.stdin, "pipe"] }).exited;
    origin.child.stdin.end();
    const sent = await show.decode("clip.ts");
    for (const got of await finish()) assertPlayed(got, [sent], 60);
    await assertExported(show, [sent]);
  }));

test("a file, at its own pace", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.mkv", 10);
    const origin = await show.broadcast(...MESH, "--input", "clip.mkv");
    const started = Date.now();
    const finish = await gatherAudience(show);
    assert.equal(await origin.exited, 0);
    assert.ok(Date.now() - started > 9000);
    const sent = await show.decode("clip.mkv");
    for (const got of await finish()) assertPlayed(got, [sent], 60);
    await assertExported(show, [sent]);
  }));

test("a file does not begin again when mixcast-ingest dies", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 20);
    const origin = await show.broadcast("--input", "clip.ts");
    await origin.says(/video is coming in/);
    const { pid } = origin.child;
    process.kill(Number(readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8")), "SIGKILL");
    assert.equal(await origin.exited, 1);
    assert.match(origin.err, /the file cannot go on/);
  }));

// Passes `bytes` on in pieces that take no heed of frames, at a constant rate.
async function trickle(bytes, seconds, write) {
  const began = Date.now();
  for (let at = 0; at < bytes.length; at += 1316) {
    await sleep(began + (1000 * seconds * at) / bytes.length - Date.now());
    write(bytes.subarray(at, at + 1316));
  }
}

const CONSTANT_RATE = "-b:v 400k -maxrate 400k -bufsize 200k -muxrate 700k";

test("RTMP, SRT and UDP at a constant rate", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 4, 30, CONSTANT_RATE);
    const [sent, bytes] = [await show.decode("clip.ts"), readFileSync(join(show.folder, "clip.ts"))];
    const inputs = ["rtmp", "srt", "udp"].flatMap((kind, i) => ["--input", `${kind}://${show.origin}:${1935 + i}`]);
    const origin = await show.broadcast("--upload-kbps", 2500, "--delay-ms", 2500, ...inputs);
    const [key, srt, udp] = await Promise.all(["OBS stream key", "SRT address", "UDP address"].map((label) => origin.printed(label)));
    const finish = await gatherAudience(show, 10, []);

    for (const [kind, url] of [["UDP", udp], ["SRT", srt]]) {
      const sender = show.ffmpeg(`-f data -raw_packet_size 1316 -i - -map 0 -c copy -f data -flush_packets 1 ${url}`);
      await trickle(bytes, 4, (piece) => sender.child.stdin.write(piece));
      sender.child.stdin.end();
      await origin.says(new RegExp(`${kind} .* has stopped`));
    }
    // RTMP has no constant rate of its own, so it gets a line that has one.
    const line = createServer({ allowHalfOpen: true }, async (encoder) => {
      const server = connect(1935, show.origin).setNoDelay().on("error", () => {});
      server.pipe(encoder.on("error", () => {}));
      for await (const piece of encoder) await trickle(piece, (piece.length * 8) / 700_000, (part) => server.write(part));
      server.end();
    }).listen(1935, show.newHost()).unref();
    await once(line, "listening");
    await show.ffmpeg(`-re -i clip.ts -c copy -f flv rtmp://${line.address().address}/live/${key}`).exited;
    await origin.says(/RTMP .* has stopped/);
    await show.endEvent();

    assert.equal(await origin.exited, 0);
    for (const got of await finish()) assertPlayed(got, [sent, sent, sent], 2 * 120);
    await assertExported(show, [sent, sent, sent]);
  }));

// The delay is the longest that `watch` keeps, and the upload is ample, which gives a busy machine the most slack.
for (const [input, seconds] of [["-", 4], ["clip.ts", 10]]) {
  test(`${input === "-" ? "stdin" : "a file"} at a constant rate`, () =>
    Show.of(async (show) => {
      await show.makeClip("clip.ts", seconds, 30, CONSTANT_RATE);
      const origin = await show.broadcast("--upload-kbps", 50000, "--delay-ms", 5000, "--input", input);
      const finish = await gatherAudience(show, 10, []);
      if (input === "-") await trickle(readFileSync(join(show.folder, "clip.ts")), seconds, (piece) => origin.child.stdin.write(piece));
      origin.child.stdin.end();
      assert.equal(await origin.exited, 0);
      const sent = await show.decode("clip.ts");
      for (const got of await finish()) assertPlayed(got, [sent], 30);
      await assertNinetyNinePercent(show, 10);
      await assertExported(show, [sent]);
    }));
}

const MOST_OF_A_PIPE = "-b:v 1200k";

test("End loses nothing that had arrived while the origin was paused", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 4, 30, MOST_OF_A_PIPE);
    const origin = await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--delay-ms", 200);
    const url = `${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`;
    origin.child.kill("SIGSTOP");
    assert.equal(await show.ffmpeg(`-i clip.ts -c copy -f flv ${url}`).exited, 0);
    const ended = show.endEvent();
    await sleep(1500);
    origin.child.kill("SIGCONT");
    await ended;
    assert.equal(await origin.exited, 0);
    assert.equal(await show.mixcast("archive", "export", "--data", show.data, "--out", "all.mp4").exited, 0);
    assert.equal((await show.decode("all.mp4")).video.length, 120);
  }));

test("a stop loses nothing that had arrived while the origin was paused", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 4, 30, MOST_OF_A_PIPE);
    const origin = await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--delay-ms", 200);
    const url = `${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`;
    origin.child.kill("SIGSTOP");
    assert.equal(await show.ffmpeg(`-i clip.ts -c copy -f flv ${url}`).exited, 0);
    await sleep(1000);
    origin.child.kill("SIGTERM");
    await origin.stop("SIGCONT");
    await show.mixcast("archive", "export", "--data", show.data, "--accept-holes", "--out", "all.mp4").exited;
    assert.equal((await show.decode("all.mp4")).video.length, 120, origin.err);
  }));

test("an export names video that was lost on its way to the origin", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 2);
    const origin = await show.broadcast("--input", "-", "--delay-ms", 200);
    const bytes = readFileSync(join(show.folder, "clip.ts"));
    origin.child.stdin.end(Buffer.concat([bytes.subarray(0, 10 * 188), bytes.subarray(13 * 188)]));
    assert.equal(await origin.exited, 0);
    assert.match(origin.err, /the input has a gap/);
    const exported = show.mixcast("archive", "export", "--data", show.data);
    assert.equal(await exported.exited, 0);
    assert.match(exported.err, /lost on its way to the origin/);
  }));
