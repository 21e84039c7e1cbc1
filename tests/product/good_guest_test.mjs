// What a page does to spare the fan's machine, and to find neighbors on its network. None of it needs a browser.
import assert from "node:assert/strict";
import { test } from "node:test";

import { PictureTrack } from "../../web/player/tracks.js";
import { Strain } from "../../web/strain.js";

const FRAME_MS = 40;

// A track whose decoder puts out `speed` pictures a frame. Picture N is due at N frames, and comes 300 ms before.
function pictureTrack() {
  const [decoded, drawn, dropped, queue] = [[], [], [], []];
  let [now, next, output] = [0, 0];
  Object.assign(globalThis, {
    document: { hidden: false },
    performance: { now: () => now },
    EncodedVideoChunk: function (chunk) {
      return chunk;
    },
    VideoDecoder: function (callbacks) {
      output = callbacks.output;
      const decode = ({ timestamp }) => (decoded.push(timestamp / 1000 / FRAME_MS), queue.push(timestamp));
      return Object.defineProperty({ configure() {}, decode, reset: () => dropped.push(...queue.splice(0)) }, "decodeQueueSize", { get: () => queue.length });
    },
  });
  const canvas = { getContext: () => ({ drawImage: ({ timestamp }) => drawn.push(timestamp / 1000 / FRAME_MS) }) };
  const track = new PictureTrack({ offset: 300, notePicture() {} }, canvas, assert.fail);
  const run = (frames, { speed = Infinity, isHeldUp = false } = {}) => {
    for (const end = next + frames; next < end; ++next) {
      const [pts, key] = [(now = next * FRAME_MS), next % 50 === 0];
      track.add(now, { pts, dts: pts, key, codec: key ? "avc1" : undefined, sequence: "one" });
      if (isHeldUp) continue;
      track.advance(now);
      for (const timestamp of queue.splice(0, speed < 1 ? next % (1 / speed) === 0 : speed)) output({ timestamp, close() {} });
    }
  };
  return { track, decoded, drawn, dropped, run };
}

test("a hidden page decodes nothing, keeps its time, and goes on from the last keyframe", (t) => {
  const real = performance;
  t.after(() => (globalThis.performance = real));
  const { track, decoded, drawn, run } = pictureTrack();
  run(60);
  document.hidden = true;
  decoded.length = 0;
  run(215);
  assert.deepEqual(decoded, []);
  assert.equal(track.shownPts / FRAME_MS, 267);

  document.hidden = false;
  drawn.length = 0;
  run(10);
  assert.deepEqual(decoded, Array.from({ length: 30 }, (_, i) => 250 + i));
  assert.deepEqual(drawn, Array.from({ length: 10 }, (_, i) => 268 + i));
  assert.equal(track.pictures.dropped, 0);
  assert.ok(!track.hasMuteDecoder);
});

test("a thread that was held up drops no picture undecoded, and a slow machine does at each keyframe", (t) => {
  const real = performance;
  t.after(() => (globalThis.performance = real));
  const { track, dropped, run } = pictureTrack();
  run(30);
  run(30, { isHeldUp: true });
  run(40, { speed: 5 });
  assert.deepEqual(dropped, []);

  for (let keyframe = 150; keyframe < 400; keyframe += 50) {
    run(keyframe === 150 ? 60 : 50, { speed: 0.25 });
    assert.equal(track.shownPts / FRAME_MS, keyframe);
  }
});

test("a page uploads half while it drops pictures, and all again afterwards", () => {
  const strain = new Strain();
  const pictures = { due: 0, dropped: 0 };
  let now = 0;
  const run = (seconds, dropped) => {
    for (let i = 0; i < seconds; ++i) strain.note((now += 1000), Object.assign(pictures, { due: pictures.due + 30, dropped: pictures.dropped + dropped }), Math.min(12_000, strain.limitKbps ?? Infinity));
    return strain.limitKbps;
  };
  assert.deepEqual([run(30, 3), run(1, 25), run(5, 0)], [undefined, undefined, undefined]);
  assert.deepEqual([run(2, 12), run(2, 12), run(60, 12)], [6000, 3000, 2000]);
  assert.deepEqual([run(21, 0), run(100, 0)], [4000, undefined]);
});

test("an offer waits for the name on the local network", async () => {
  const { gathered } = await import("../../web/peer.js");
  const connection = {};
  let isDone = false;
  gathered(connection, 1).then(() => (isDone = true));
  const find = async (words) => {
    connection.onicecandidate({ candidate: { candidate: `candidate:1 ${words}` } });
    await null;
    return isDone;
  };
  assert.equal(await find("1 udp 2 203.0.113.9 4000 typ srflx raddr 0.0.0.0 rport 0"), false);
  assert.equal(await find("1 tcp 2 name.local 9 typ host tcptype active"), false);
  assert.equal(await find("1 UDP 2 name.local 4000 typ host"), true);
});
