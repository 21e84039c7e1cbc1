// Inputs that are unusual or fail. mixcast-ingest runs alone.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { openSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { networkInterfaces } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show, until } from "./harness.mjs";

const INGEST = `${MIXCAST}-ingest`;
const ownsNetwork = networkInterfaces().lan?.[0].address === "192.0.2.2"; // As tests/product/run makes it.

test("a packet that a silence splits between two datagrams is kept, and junk is counted", () =>
  Show.of(async (show) => {
    const ingest = show.run(INGEST, ["udp", `${show.origin}:9000`]);
    await ingest.says(/ready/);
    const socket = createSocket("udp4");
    show.atEnd(() => socket.close());
    const stream = ["a", "b", "c"].map((letter) => "G".padEnd(188, letter)).join("");
    socket.send(stream.slice(0, 300), 9000, show.origin);
    await ingest.says(/has stopped/);
    for (const datagram of [stream.slice(300), "x".repeat(500) + stream]) socket.send(datagram, 9000, show.origin);
    await ingest.says(/left out 500 bytes/);
    await until("all has come", () => ingest.out === stream + stream);
  }));

function udpSender(show) {
  const socket = createSocket("udp4");
  show.atEnd(() => socket.close());
  return (bytes) => new Promise((sent) => socket.send(bytes, 9000, show.origin, sent));
}

test("a UDP encoder that restarts at once from another port loses nothing", () =>
  Show.of(async (show) => {
    const ingest = show.run(INGEST, ["udp", `${show.origin}:9000`]);
    await ingest.says(/ready/);
    const [first, second] = ["a", "b"].map((letter) => "G".padEnd(188, letter).repeat(7));
    await udpSender(show)(first);
    await until("the first is on air", () => ingest.out === first);
    await udpSender(show)(second);
    await until("all has come", () => ingest.out === first + second, 10);
  }));

// The addresses exist only in this script's own network namespace.
for (const [list, stranger, encoder] of [["", "11.0.0.1", "10.0.0.1"], ["?from=11.0.0.0/24", "10.0.0.1", "11.0.0.1"]]) {
  test(`udp://IP:PORT${list} takes video from ${encoder}, and not from ${stranger}`, { skip: !ownsNetwork }, () =>
    Show.of(async (show) => {
      await show.makeClip("clip.ts", 1);
      const origin = await show.broadcast("--input", `udp://${show.origin}:9000${list}`, "--no-port-mapping");
      for (const from of [stranger, encoder]) {
        execFileSync("ip", ["address", "replace", `${from}/32`, "dev", "lo"]);
        await show.ffmpeg(`-i clip.ts -c copy -f mpegts udp://${show.origin}:9000?localaddr=${from}`).exited;
      }
      await origin.says(new RegExp(`refused UDP from ${stranger}.*\\?from=[^]*UDP from ${encoder}:\\d+ is publishing`));
      assert.doesNotMatch(origin.err, new RegExp(`${stranger}:\\d+ is publishing`));
    }));
}

test("the transcoder outlasts a stall of a UDP sender", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 1, 30, "-b:v 100k");
    const ingest = show.run(INGEST, ["transcode", "80:100", "udp", `${show.origin}:9000`]);
    await ingest.says(/ready/);
    const tasks = `/proc/${ingest.child.pid}/task`;
    const children = () => readdirSync(tasks).map((task) => readFileSync(`${tasks}/${task}/children`, "utf8")).join("");
    const clip = readFileSync(join(show.folder, "clip.ts"));
    const send = udpSender(show);
    await send(clip.subarray(0, 100 * 188));
    const transcoder = await until("FFmpeg runs", children);
    await ingest.says(/has stopped/);
    await send(clip.subarray(100 * 188, 120 * 188));
    await ingest.says(/has stopped[^]*has stopped/);
    assert.equal(children(), transcoder);
  }));

test("a read error in a file is not its end", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 4);
    const failing = show.preload(`ssize_t read(int fd, void* to, size_t size) {
      return lseek(fd, 0, SEEK_CUR) / 65536 == 2 ? (errno = EIO, -1) : syscall(SYS_read, fd, to, size);
    }`);
    const script = `#!/bin/sh\nPATH='${process.env.PATH}' ${failing} exec ffmpeg "$@"`;
    writeFileSync(join(show.folder, "ffmpeg"), script, { mode: 0o755 });
    const ingest = show.run(INGEST, ["file", "clip.ts"], { env: { ...process.env, PATH: `.:${process.env.PATH}` } });
    assert.equal(await ingest.exited, 1);
    assert.match(ingest.err, /Input.output error/);
    assert.ok(ingest.out.length > 0);
  }));

test("a file with open GOPs can be joined at a later keyframe", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.mp4", 3, 30, "-x264-params open-gop=1");
    const stdio = ["ignore", openSync(join(show.folder, "all.ts"), "w"), "pipe"];
    assert.equal(await show.run(INGEST, ["file", "clip.mp4"], { stdio }).exited, 0);
    assert.deepEqual((await show.decode("all.ts")).video, (await show.decode("clip.mp4")).video);
    writeFileSync(join(show.folder, "late.ts"), readFileSync(join(show.folder, "all.ts")).subarray(100 * 188));
    assert.ok((await show.decode("late.ts")).video.length >= 50);
  }));
