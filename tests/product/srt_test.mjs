// Who may publish by SRT, and that all of it arrives. mixcast-ingest runs alone, so its output is compared byte for byte.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";

import { MIXCAST, Show, knownIssue, sleep, until } from "./harness.mjs";

const KEY = "streamkey123";
const PORT = 8890;
const hex = (text) => Buffer.from(text.replaceAll(" ", ""), "hex");
const word = (value) => hex(value.toString(16).padStart(8, "0"));
// TS packets that are plain text: "G" is the sync byte.
const packets = (name, count) => Array.from({ length: count }, (_, n) => `G${name} ${n}`.padEnd(188));

async function listen(show) {
  const env = { ...process.env, MIXCAST_STREAM_KEY: KEY, MIXCAST_STREAM_ID: "ours" };
  const ingest = show.run(`${MIXCAST}-ingest`, ["srt", `${show.origin}:${PORT}`], { env });
  await ingest.says(/ready/);
  return ingest;
}

async function openUdp(show, host = show.newHost()) {
  const socket = createSocket("udp4").bind(0, host).unref();
  await once(socket, "listening");
  return socket;
}

// Sends 100 packets a second, and closes when all have been acknowledged. `meanwhile` is told how many have been sent.
async function publish(show, { address = show.origin, port = PORT }, sent, options = "", meanwhile = () => {}, lingerS = 30) {
  const url = `srt://${address}:${port}?passphrase=${KEY}&linger=${lingerS}${options}`;
  const words = `-f data -raw_packet_size 188 -i - -map 0 -c copy -f data -flush_packets 1 ${url}`;
  const encoder = show.ffmpeg(words);
  encoder.child.stdin.on("error", () => {});
  for (const [n, packet] of sent.entries()) {
    await meanwhile(n);
    encoder.child.stdin.write(packet);
    await sleep(10);
  }
  encoder.child.stdin.end();
  assert.equal(await encoder.exited, 0, encoder.err);
}

async function assertOutput(ingest, turns, sent) {
  await until("the encoders have left", () => ingest.err.match(/has stopped/g)?.length >= turns);
  await until("the output has come", () => ingest.out.length >= 188 * sent.length, 5).catch(() => {});
  assert.deepEqual(ingest.out.match(/.{188}/g), sent);
}

const HELLO = "0001 0003 00010501 000000bf 00780078";
const EMPTY_KEY_RESPONSE = (callee) => Buffer.concat([hex("ffff0004 00000000 00000000"), callee]);
// The version and the flags of a handshake, and its blocks.
const STRANGERS = {
  "no key": ["00000005 0000 0001", HELLO],
  "the old handshake": ["00000004 0000 0002", ""],
  "a key response that says 'unsecured'": ["00000005 0000 0003", `${HELLO} 0004 0001 00000000`],
  "an empty key response": ["00000005 0000 0003", `${HELLO} 0004 0000`],
};

// Calls, and if it is answered, sends video in the clear.
async function intrude(show, [kind, blocks], host) {
  const socket = await openUdp(show, host);
  const send = (bytes) => socket.send(bytes, PORT, show.origin);
  const exchange = (start, step, cookie, rest = "") => {
    send(hex(`80000000 ${"00".repeat(12)} ${start} 000003e8 000005dc 00002000 ${step} 0000004d ${cookie} ${"00".repeat(16)} ${rest}`));
    return Promise.race([once(socket, "message").then(([answer]) => answer), sleep(1000)]);
  };
  const challenge = await until("it answers", () => exchange("00000004 0000 0002", "00000001", "00000000"));
  const answer = await exchange(kind, "ffffffff", challenge.toString("hex", 44, 48), blocks);
  if (answer?.readInt32BE(36) !== -1) return;
  const callee = answer.subarray(40, 44);
  send(EMPTY_KEY_RESPONSE(callee));
  for (const [n, packet] of packets("stranger", 50).entries()) {
    send(Buffer.concat([word(1000 + n), word(0xc0000001 + n), word(10_000 * n), callee, Buffer.from(packet)]));
    await sleep(10);
  }
}

for (const [way, handshake] of Object.entries(STRANGERS)) {
  test(`a caller with ${way} does not get the stage`, () =>
    Show.of(async (show) => {
      const ingest = await listen(show);
      await intrude(show, handshake);
      assert.doesNotMatch(ingest.err, /is publishing/);
      await publish(show, {}, packets("true", 20));
      await assertOutput(ingest, 1, packets("true", 20));
    }));
}

test("callers from many addresses do not keep out an encoder that has the stream id", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    const calls = [];
    const call = () => intrude(show, STRANGERS["no key"], `127.1.${calls.length >> 7}.${1 + (calls.length & 127)}`).catch(() => {});
    const flood = setInterval(() => calls.length < 900 && calls.push(call()), 5);
    show.atEnd(() => (clearInterval(flood), Promise.all(calls)));
    await until("the flood is under way", () => calls.length > 200);
    for (let turn = 1; turn <= 3; ++turn) {
      await publish(show, {}, packets("true", 5), "&streamid=ours");
      await assertOutput(ingest, turn, Array(turn).fill(packets("true", 5)).flat());
    }
  }));

test("nor do calls that bear its own address", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    const proxy = await interpose(show, (bytes) => [bytes]);
    const calls = [];
    const flood = setInterval(() => calls.length < 900 && calls.push(intrude(show, STRANGERS["no key"], proxy.address).catch(() => {})), 10);
    show.atEnd(() => (clearInterval(flood), Promise.all(calls)));
    await until("the flood is under way", () => calls.length > 100);
    for (let turn = 1; turn <= 5; ++turn) {
      await publish(show, proxy, packets("true", 5), "&streamid=ours");
      await assertOutput(ingest, turn, Array(turn).fill(packets("true", 5)).flat());
    }
  }));

// Stands between the encoder and the port. `change` gets each datagram of the encoder's, and returns what is passed on.
async function interpose(show, change, delayMs = 0) {
  const socket = await openUdp(show);
  let encoder;
  socket.on("message", (bytes, from) => {
    const back = from.address === show.origin && from.port === PORT;
    if (!back) encoder = from;
    const to = back ? [encoder.port, encoder.address] : [PORT, show.origin];
    for (const each of back ? [bytes] : change(bytes)) setTimeout(() => socket.send(each, ...to), delayMs);
  });
  return socket.address();
}

test("data in the clear is not taken into an encoder's session", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    const proxy = await interpose(show, (bytes) => {
      if (bytes[0] & 0x80) return [bytes];
      const forged = Buffer.concat([bytes.subarray(0, 16), Buffer.from(packets("stranger", 1)[0])]);
      forged[4] &= ~0x18;
      return [forged, bytes];
    });
    await publish(show, proxy, packets("true", 20));
    await assertOutput(ingest, 1, packets("true", 20));
  }));

test("an outage that is longer than the latency loses nothing", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    let down = false;
    const proxy = await interpose(show, (bytes) => (down ? [] : [bytes]));
    await publish(show, proxy, packets("true", 300), "", async (n) => {
      if (n === 50) await until("it flows", () => ingest.out);
      down = n >= 50 && n < 200;
    });
    await assertOutput(ingest, 1, packets("true", 300));
  }));

for (const asks of [true, false]) {
  test(`on a long line that loses packets and then fails for a while, all arrives in order, ${asks ? "as" : "though not"} asked`, () =>
    Show.of(async (show) => {
      const ingest = await listen(show);
      let [count, down] = [0, false];
      const change = (bytes) => {
        const isData = bytes[0] < 0x80;
        if (isData && !asks) bytes[4] &= ~0x20; // FFmpeg sets this bit, and other encoders do not.
        const isLast = isData && bytes.readUInt16BE(6) === 500; // Its loss has a test of its own.
        return down || (isData && ++count % 7 === 1 && !isLast) ? [] : [bytes];
      };
      const proxy = await interpose(show, change, 50);
      await publish(show, proxy, packets("true", 500), "", async (n) => {
        if (n === 200) await until("it flows", () => ingest.out);
        down = n >= 200 && n < 350;
      });
      await assertOutput(ingest, 1, packets("true", 500));
    }));
}

test("what an encoder's FEC has rebuilt keeps its place", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    let count = 0;
    const proxy = await interpose(show, (bytes) => (bytes[0] < 0x80 && ++count % 37 === 9 ? [] : [bytes]));
    const url = `srt://${proxy.address}:${proxy.port}?passphrase=${KEY}&packetfilter=fec,cols:5,arq:always`;
    const encoder = show.run("srt-live-transmit", ["-chunk:188", "file://con", url]);
    await encoder.says(/target connected/);
    const sent = packets("true", 200);
    for (const packet of sent) {
      encoder.child.stdin.write(packet);
      await sleep(10);
    }
    await until("the last has come", () => ingest.out.includes(sent.at(-1)));
    assert.deepEqual(ingest.out.match(/.{188}/g), sent);
  }));

test("FEC that does not ask again for all that is lost is refused, with the reason", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    show.run("srt-live-transmit", ["file://con", `srt://${show.origin}:${PORT}?passphrase=${KEY}&packetfilter=fec,cols:5`]);
    await ingest.says(/FEC.*arq:always/);
    assert.doesNotMatch(ingest.err, /is publishing/);
  }));

test("an encoder does not swamp its line with what nobody has asked for again", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    let [down, repeats] = [false, 0];
    const proxy = await interpose(show, (bytes) => {
      if (down && bytes[0] < 0x80 && bytes[4] & 0x04) ++repeats;
      return down ? [] : [bytes];
    });
    await publish(show, proxy, packets("true", 300), "", async (n) => {
      if (n === 50) await until("it flows", () => ingest.out);
      down = n >= 50 && n < 200;
    });
    assert.equal(repeats, 0);
  }));

test("the very last packet is sent again, though nothing behind it shows its loss", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    const proxy = await interpose(show, (bytes) => (bytes[0] < 0x80 && bytes.readUInt16BE(6) === 20 && !(bytes[4] & 0x04) ? [] : [bytes]));
    await publish(show, proxy, packets("true", 20));
    await assertOutput(ingest, 1, packets("true", 20));
  }));

test("so are all that an outage at the very end has lost", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    const isLost = (bytes) => bytes[0] < 0x80 && bytes.readUInt16BE(6) > 20 && !(bytes[4] & 0x04);
    await publish(show, await interpose(show, (bytes) => (isLost(bytes) ? [] : [bytes]), 10), packets("true", 70));
    await assertOutput(ingest, 1, packets("true", 70));
  }));

test("a last packet that is lost is named, though its encoder does not linger", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    const proxy = await interpose(show, (bytes) => (bytes[0] < 0x80 && bytes.readUInt16BE(6) === 20 ? [] : [bytes]));
    await publish(show, proxy, packets("true", 20), "", undefined, 0);
    await ingest.says(/has stopped/);
    await knownIssue(async () => assert.match(ingest.err, /lost/));
  }));

test("an origin that is held up for longer than libsrt's buffer lasts loses nothing", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    ingest.child.stdout.pause();
    const sent = packets("true", 12_000);
    const bursts = Array.from({ length: 300 }, (_, n) => sent.slice(40 * n, 40 * n + 40).join(""));
    await publish(show, {}, bursts);
    ingest.child.stdout.resume();
    await assertOutput(ingest, 1, sent);
  }));

test("a close loses nothing, whatever the latency, and the next encoder is not refused", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    const [first, second] = [packets("first", 250), packets("second", 50)];
    await publish(show, {}, first, "&latency=2000000");
    await publish(show, {}, second);
    await assertOutput(ingest, 2, [...first, ...second]);
  }));

test("an end that never arrives is named", () =>
  Show.of(async (show) => {
    const ingest = await listen(show);
    let down = false;
    const proxy = await interpose(show, (bytes) => (down ? [] : [bytes]));
    const encoder = show.ffmpeg(`-f data -raw_packet_size 188 -i - -map 0 -c copy -f data -flush_packets 1 srt://${proxy.address}:${proxy.port}?passphrase=${KEY}`);
    encoder.child.stdin.on("error", () => {}).write(packets("true", 50).join(""));
    await until("it flows", () => ingest.out);
    down = true;
    encoder.child.stdin.end(packets("lost", 50).join(""));
    await ingest.says(/has stopped/);
    assert.match(ingest.err, /SRT .* has broken off .* what it had not yet delivered/);
  }));
