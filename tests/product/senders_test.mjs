// Encoders and files that differ from FFmpeg's defaults. mixcast-ingest runs alone, so its output is compared directly.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";

import { MIXCAST, Show, sleep, until } from "./harness.mjs";

const INGEST = `${MIXCAST}-ingest`;
const KEY = "streamkey123";
const PORT = 8890;
// TS packets that are plain text: "G" is the sync byte.
const packets = (count) => Array.from({ length: count }, (_, n) => `Gtrue ${n}`.padEnd(188));
const isData = (bytes) => bytes[0] < 0x80;
const messageNumber = (bytes) => bytes.readUInt16BE(6);

// FFmpeg sends by SRT what it is given on stdin. `passes` sees each of its datagrams, and `answers` collects the listener's.
async function connect(show, passes, options = "") {
  const ingest = show.run(INGEST, ["srt", `${show.origin}:${PORT}`], { env: { ...process.env, MIXCAST_STREAM_KEY: KEY } });
  await ingest.says(/ready/);
  const line = createSocket("udp4").bind(0, show.newHost()).unref();
  await once(line, "listening");
  const answers = [];
  let caller;
  line.on("message", (bytes, from) => {
    if (from.address === show.origin && from.port === PORT) {
      answers.push(bytes);
      line.send(bytes, caller.port, caller.address);
      return;
    }
    caller = from;
    if (passes(bytes)) line.send(bytes, PORT, show.origin);
  });
  const url = `srt://${line.address().address}:${line.address().port}?passphrase=${KEY}&linger=30${options}`;
  const encoder = show.ffmpeg(`-f data -raw_packet_size 188 -i - -map 0 -c copy -f data -flush_packets 1 ${url}`);
  const input = encoder.child.stdin.on("error", () => {});
  return { ingest, answers, input };
}

async function write(input, all, atOnce = 1) {
  for (let at = 0; at < all.length; at += atOnce) {
    input.write(all.slice(at, at + atOnce).join(""));
    await sleep(10);
  }
}

for (const ordered of [true, false]) {
  test(`SRT packets that are never resent cost only themselves, ${ordered ? "with" : "without"} the order flag`, () =>
    Show.of(async (show) => {
      const lost = [100, 101, 102, 200];
      const { ingest, input } = await connect(show, (bytes) => {
        if (isData(bytes) && !ordered) bytes[4] &= ~0x20;
        return !isData(bytes) || !lost.includes(messageNumber(bytes));
      });
      const sent = packets(9000); // More than libsrt's window.
      await write(input, sent.slice(0, 600), 2);
      await write(input, sent.slice(600), 30);
      input.end();
      await ingest.says(/has stopped/);
      const owed = sent.filter((_, n) => !lost.includes(n + 1));
      await until("all has come out", () => ingest.out.length >= 188 * owed.length, 5);
      assert.ok(ingest.out === owed.join(""));
      assert.deepEqual(ingest.err.match(/lost \w+/g), ["lost 3", "lost 1"]);
    }));
}

test("the SRT handshake has the flags that gosrt demands", () =>
  Show.of(async (show) => {
    const { ingest, input, answers } = await connect(show, () => true);
    await write(input, packets(50));
    await ingest.says(/is publishing/);
    const response = answers.find((bytes) => bytes.length >= 80 && bytes.readUInt32BE() === 0x80000000);
    assert.equal(response.readUInt32BE(72) & 0x7b, 0x3b);
  }));

test("an SRT sender that gives all messages one number, as gosrt does, loses nothing", () =>
  Show.of(async (show) => {
    const lostOnce = new Set([20, 21, 70]);
    const { ingest, input } = await connect(show, (bytes) => {
      if (!isData(bytes)) return true;
      if (lostOnce.delete(messageNumber(bytes))) return false;
      bytes[4] &= ~0x20;
      return bytes.writeUInt16BE(1, 6);
    });
    await write(input, packets(200), 2);
    await until("all has come out", () => ingest.out === packets(200).join(""), 10);
  }));

test("once an SRT line has needed resends, later ones do not interrupt the output", () =>
  Show.of(async (show) => {
    // Two packets get through only when 50 more have. The listener's own requests go unanswered meanwhile.
    let newest = 0;
    const passes = (bytes) => {
      if (!isData(bytes)) return true;
      const number = messageNumber(bytes);
      const isCopy = number <= newest;
      newest = Math.max(newest, number);
      return ![150, 450].some((late) => newest >= late && newest < late + 50 && (isCopy || number === late));
    };
    const { ingest, input } = await connect(show, passes, "&latency=3000000");
    const sent = packets(520);
    await write(input, sent.slice(0, 100));
    await until("it flows", () => ingest.out);
    await write(input, sent.slice(100, 460));
    const atLoss = ingest.out.length;
    await write(input, sent.slice(460, 495));
    assert.ok(ingest.out.length > atLoss, "nothing came out while a packet was missing");
    await write(input, sent.slice(495));
    await until("all has come out", () => ingest.out === sent.join(""));
  }));

test("an SRT encoder does not swamp a line that carries half of its bitrate, and loses nothing", () =>
  Show.of(async (show) => {
    // The line earns room for one packet with every two that the encoder is given.
    let [room, offered] = [Infinity, 0];
    const passes = (bytes) => !isData(bytes) || (++offered, room > 0 && room-- > 0);
    const { ingest, input } = await connect(show, passes, "&tlpktdrop=0");
    const sent = packets(1400);
    await write(input, sent.slice(0, 100), 2);
    await until("it flows", () => ingest.out);
    await write(input, sent.slice(100, 400), 2);
    [room, offered] = [0, 0];
    for (let at = 400; at < sent.length; at += 2) {
      room = Math.min(room + 1, 30);
      await write(input, sent.slice(at, at + 2), 2);
    }
    console.log(`${offered} packets were offered, and ${ingest.out.length / 188 - 400} of 500 came out`);
    assert.ok(offered < 12_000);
    room = Infinity;
    input.end();
    await until("all has come out", () => ingest.out === sent.join(""), 10);
  }));

test("RTP headers are taken off, also those with a sync byte", () =>
  Show.of(async (show) => {
    const ingest = show.run(INGEST, ["udp", `${show.origin}:${PORT}`]);
    await ingest.says(/ready/);
    const encoder = createSocket("udp4").unref();
    const sent = packets(40).map((packet) => packet.replaceAll(" ", "G"));
    for (const [n, packet] of sent.entries()) encoder.send([Buffer.of(0x80, 33, 0, 50 + n, 0, 0, 0, 0, 1, 2, 3, 4), packet], PORT, show.origin);
    await until("the last has come out", () => ingest.out.includes("trueG39"));
    assert.equal(ingest.out, sent.join(""));
    assert.doesNotMatch(ingest.err, /left out/);
  }));

for (const size of [192, 204]) {
  test(`packets of ${size} bytes are unwrapped`, () =>
    Show.of(async (show) => {
      const ingest = show.run(INGEST, ["udp", `${show.origin}:${PORT}`]);
      await ingest.says(/ready/);
      createSocket("udp4").unref().send(packets(7).map((packet) => packet.padStart(size)), PORT, show.origin);
      await until("all has come out", () => ingest.out === packets(7).join(""));
    }));
}

const skip = spawnSync("unshare", ["-rnpf", "true"]).status !== 0 && "no network namespace may be made here";
test("a multicast group is joined", { skip }, () =>
  Show.of(async (show) => {
    const send = `setInterval(() => require("dgram").createSocket("udp4").send("G".padEnd(188), 5000, "239.1.2.3"), 200)`;
    const script = `ip link set lo up; ip route add 224.0.0.0/4 dev lo; "$1" -e "$2" & exec "$0" udp 239.1.2.3:5000`;
    const ingest = show.run("unshare", ["-rnp", "--kill-child", "sh", "-c", script, INGEST, process.execPath, send]);
    await until("a packet has come", () => ingest.out.startsWith("G"), 20);
  }));

test("a file's audio tracks are all sent, and what is converted is named", () =>
  Show.of(async (show) => {
    const tracks = "-map 0 -map 1 -map 1 -map 1 -c:a aac -c:a:1 flac -metadata:s:a:0 language=eng -metadata:s:a:2 language=kor";
    const clip = show.ffmpeg(`-f lavfi -i testsrc2=s=128x72 -f lavfi -i sine -t 1 -c:v libx264 ${tracks} clip.mkv`);
    assert.equal(await clip.exited, 0, clip.err);
    const script = `"$0" file clip.mkv >sent.ts && ffprobe -v error -show_streams -of json sent.ts`;
    const ingest = show.run("sh", ["-c", script, INGEST]);
    assert.equal(await ingest.exited, 0, ingest.err);
    const sent = JSON.parse(ingest.out).streams.map((each) => each.tags?.language ?? each.codec_name);
    assert.deepEqual(sent, ["h264", "eng", "aac", "kor"]);
    assert.match(ingest.err, /converting the file's track\(s\) 2 \(audio, flac\)/);
  }));
