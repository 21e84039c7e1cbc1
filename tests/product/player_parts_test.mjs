// The parts of the page's player that need no browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { PlayoutClock } from "../../web/player/clock.js";
import { needsMediaSource } from "../../web/player/codec_player.js";
import { Demuxer } from "../../web/player/demuxer.js";
import { MsePlayer } from "../../web/player/mse_player.js";
import { Remuxer } from "../../web/player/remuxer.js";
import { stretch } from "../../web/player/stretch.js";

function encode(options) {
  const sources = "-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i anoisesrc=r=48000:seed=1";
  return execFileSync("ffmpeg", `-v error ${sources} -t 2 -c:v libx264 -g 30 -c:a aac ${options} -f mpegts -`.split(" "));
}

function demux(bytes, chunkBytes) {
  const demuxer = new Demuxer();
  const frames = [];
  for (let at = 0; at < bytes.length; at += chunkBytes) frames.push(...demuxer.push(bytes.subarray(at, at + chunkBytes)));
  frames.push(...demuxer.flush());
  return (kind) => frames.filter((frame) => frame.kind === kind);
}

function probe(bytes, stream) {
  const words = `-v error -select_streams ${stream} -show_entries packet=pts,size,flags -of json -`.split(" ");
  return JSON.parse(execFileSync("ffprobe", words, { input: bytes })).packets;
}

test("the demuxer finds what FFmpeg does, to the last picture, in chunks of any size", () => {
  for (const omitLength of [0, 1]) {
    const bytes = encode(`-omit_video_pes_length ${omitLength}`);
    const frames = demux(bytes, 1000);
    const pictures = frames("picture").map(({ pts, key, data }) => [Math.round(pts * 90), data.length, key]);
    assert.deepEqual(pictures, probe(bytes, "v").map(({ pts, size, flags }) => [pts, Number(size), flags[0] === "K"]));
    const sounds = frames("sound").map(({ pts, data }) => [Math.round(pts * 90), data.length + 7]);
    assert.deepEqual(sounds, probe(bytes, "a").map(({ pts, size }) => [pts, Number(size)]));
    assert.match(frames("picture")[0].codec, /^avc1\.6400/);
    assert.deepEqual([...frames("sound")[0].config.description], [0x11, 0x88]); // AAC-LC, 48 kHz, mono.
  }
});

test("whatever is wrong with a stream's headers, the demuxer gives frames with times", () => {
  const whole = encode("-b:v 100k").subarray(0, 188 * 120);
  let state = 1;
  const below = (limit) => Math.floor(((state = (state * 48271) % 0x7fffffff) / 0x7fffffff) * limit);
  for (let run = 0; run < (process.env.FUZZ_RUNS ?? 2000); ++run) {
    const bytes = Uint8Array.from(whole);
    for (let left = below(200); left > 0; --left) bytes[188 * below(120) + below(32)] = [0, 1, 0xff, below(256)][below(4)];
    const frames = demux(bytes, 1 + below(5000));
    for (const { pts } of [...frames("picture"), ...frames("sound")]) assert.ok(Number.isFinite(pts), `run ${run}`);
  }
});

test("the demuxer begins with a keyframe whose tables come only after it", () => {
  const bytes = encode("-pat_period 0.1");
  const late = bytes.subarray(3 * 188); // Without the first SDT, PAT and PMT.
  assert.deepEqual(demux(late, 1000)("picture"), demux(bytes, 1000)("picture"));
});

test("for mpegts.js, such tables are moved to the front", () => {
  const late = encode("-pat_period 0.1").subarray(3 * 188);
  const [demuxer, remuxer] = [new Demuxer(), new Remuxer()];
  const frames = [...demuxer.push(late), ...demuxer.flush()];
  const out = Buffer.concat([remuxer.tables(demuxer.program.video, demuxer.program.audio), ...frames.map((frame) => remuxer.frame(frame))]);
  assert.deepEqual([0, 188, 376].map((at) => out.readUInt16BE(at + 1) & 0x1fff), [0, 0x20, 0x21]);
  const packets = (bytes, stream) => probe(bytes, stream).map(({ pts, size, flags }) => [pts, size, flags]);
  for (const stream of ["v", "a"]) assert.deepEqual(packets(out, stream), packets(encode("-pat_period 0.1"), stream));
});

test("timestamps go on across their wrap, after 26.5 hours", () => {
  const times = demux(encode("-output_ts_offset 95441.5"), 188)("picture").map(({ dts }) => dts);
  assert.ok(times[0] < 2 ** 33 / 90 && times.at(-1) > 2 ** 33 / 90);
  times.slice(1).forEach((dts, i) => assert.ok(Math.abs(dts - times[i] - 33.3) < 0.1));
});

test("other codecs are left to mpegts.js", () => {
  for (const sound of ["mp2", "libopus", "aac -ac 6", "aac -ac 2"]) {
    const demuxer = new Demuxer();
    const frames = [...demuxer.push(encode(`-c:a ${sound}`))];
    assert.equal(needsMediaSource(demuxer.program, frames), sound !== "aac -ac 2", sound);
  }
});

// Frames are made 25 ms apart, and each arrives at the age that `ageAt` gives. Returns how long each is held.
function holds(ageAt, reserveMs = 0) {
  const clock = new PlayoutClock(0);
  return Array.from({ length: 800 }, (_, frame) => {
    const [pts, age] = [25 * frame, ageAt(25 * frame)];
    const needed = age - clock.offset;
    clock.notePicture(pts + age, age);
    clock.advance(pts + age);
    if (frame === 0) clock.reserveMs = reserveMs;
    return { heldMs: clock.offset - age, stallMs: frame ? Math.max(0, needed) : 0 };
  });
}
const most = (rows, key) => Math.max(...rows.map((row) => row[key]));

test("the clock covers the usual jitter, and does not follow one late picture", () => {
  const rows = holds((pts) => 500 + (pts % 50) / 2.5 + (pts === 5000 ? 20 : 0)).slice(10);
  assert.deepEqual([rows.filter(({ stallMs }) => stallMs > 0).length, most(rows, "heldMs")], [1, 10]);
});

test("the clock follows a viewer that catches up, at once or gently", () => {
  assert.equal(holds((pts) => Math.max(500, 1500 - pts * 0.9))[200].heldMs, 0);
  assert.ok(most(holds((pts) => 3000 - pts * 0.09), "heldMs") < 60);
});

test("a reserve hides a stall, and is built up again", () => {
  const stalling = (pts) => (pts < 2000 ? 500 : 1300);
  assert.equal(most(holds(stalling), "stallMs"), 800);
  assert.equal(most(holds(stalling, 1500), "stallMs"), 0);
  assert.equal(holds(stalling, 1500).at(-1).heldMs, 1500);
});

test("the picture waits for a slow loudspeaker, and not for sound that has stopped", () => {
  const clock = new PlayoutClock(0);
  clock.notePicture(0, 500);
  clock.noteSound(0, 700);
  clock.advance(0);
  assert.deepEqual([clock.offset, clock.soundOffset], [660, 700]);
  clock.notePicture(5000, 500);
  clock.advance(5000);
  assert.equal(clock.offset, 500);
});

test("stretching keeps the pitch and both ends, and makes no click", () => {
  const tone = (i) => Math.sin((2 * Math.PI * i) / 150 + 1);
  for (const longer of [true, false]) {
    const [wave] = stretch([Float32Array.from({ length: 1024 }, (_, i) => tone(i))], 48000, longer);
    assert.equal(Math.sign(wave.length - 1024), longer ? 1 : -1);
    assert.ok(wave.every((sample, i) => Math.abs(sample - tone(i)) < 1e-5));
    assert.equal(wave.at(-1), Math.fround(tone(1023)));
  }
});

test("a <video> stays hidden after a seek until it has the picture that was sought", async () => {
  const [heard, frames, refreshes] = [{}, [], []];
  const video = {
    style: {},
    currentTime: 0,
    buffered: { length: 1, start: () => 0, end: () => 3 },
    addEventListener: (type, listener) => (heard[type] = listener),
    requestVideoFrameCallback: (callback) => frames.push(callback),
    play: async () => {},
    pause() {},
  };
  let loader;
  const source = { on() {}, attachMediaElement() {}, load() {} };
  globalThis.document = { createElement: () => video };
  globalThis.requestAnimationFrame = (callback) => refreshes.push(callback);
  globalThis.mpegts = {
    BaseLoader: class {
      isWorking = () => true;
      _onDataArrival() {}
      _onComplete() {}
    },
    LoaderStatus: {},
    LoggingControl: {},
    Events: {},
    createPlayer: (_, { customLoader }) => ((loader = new customLoader()), source),
  };
  const repeated = Object.assign(new Uint8Array(encode("-bf 2")), { repeated: true, bornAt: Infinity });
  new MsePlayer(async () => new ReadableStream({ start: (stream) => (stream.enqueue(repeated), stream.close()) })).steer();
  await loader.open();
  heard.loadeddata();
  assert.ok(video.currentTime > 2);
  heard.seeked();
  for (const refresh of refreshes.splice(0)) refresh();
  assert.equal(video.style.visibility, "hidden");
  frames.pop()(0, { mediaTime: 0 });
  assert.equal(video.style.visibility, "hidden");
  frames.pop()(0, { mediaTime: video.currentTime });
  assert.equal(video.style.visibility, "");
});
