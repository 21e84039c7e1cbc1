// The page gets the same frames from every legal packing, and audio never stops its picture. No browser is needed.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { Captions } from "../../web/player/captions.js";
import { Demuxer } from "../../web/player/demuxer.js";
import { FrameReader } from "../../web/player/frame_reader.js";
import { Remuxer } from "../../web/player/remuxer.js";
import { Speaker } from "../../web/player/speaker.js";
import { uptime } from "../../web/time.js";
import { pack, randomFrom } from "./packings.mjs";

const run = (program, words, input) => execFileSync(program, `-v error ${words}`.split(" "), { input });
const encode = (options) => run("ffmpeg", `-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i anoisesrc=r=48000:seed=1 -g 15 ${options} -f mpegts -`);
const CLIP = encode("-t 1.5 -c:v libx264 -slices 3 -b:v 300k -c:a aac");

// The frames of one track, as FFmpeg sees them.
function framesOf(clip, track) {
  let rest = run("ffmpeg", `-i - -map 0:${track} -c copy -f data -`, clip);
  return JSON.parse(run("ffprobe", `-select_streams ${track} -show_packets -of json -`, clip)).packets.map(({ pts, dts, size, flags }) => {
    const bytes = rest.subarray(0, size);
    rest = rest.subarray(size);
    return { bytes, pts, dts, key: flags[0] === "K" };
  });
}

const nalsOf = (bytes) => Buffer.from(bytes).toString("latin1").split("\0\0\x01").slice(1).map((nal) => (nal.endsWith("\0") ? nal.slice(0, -1) : nal));
const typeOf = (nal) => nal.charCodeAt(0) & 31;
const without = (types, bytes) => Buffer.from(nalsOf(bytes).filter((nal) => !types.includes(typeOf(nal))).map((nal) => `\0\0\0\x01${nal}`).join(""), "latin1");

function demux(bytes, chunkBytes = bytes.length) {
  const [demuxer, frames] = [new Demuxer(), []];
  for (let at = 0; at < bytes.length; at += chunkBytes) frames.push(...demuxer.push(bytes.subarray(at, at + chunkBytes)));
  frames.push(...demuxer.flush());
  return { program: demuxer.program, pictures: frames.filter(({ kind }) => kind === "picture"), sounds: frames.filter(({ kind }) => kind === "sound") };
}

test("300 random legal packings of one clip give the frames that FFmpeg finds in the plain one", () => {
  const [pictures, sounds] = [framesOf(CLIP, "v"), framesOf(CLIP, "a")];
  const ticks = (ms) => (Math.round(ms * 90) + 2 ** 33) % 2 ** 33;
  for (let seed = Number(process.env.SEED ?? 1), end = seed + 300; seed < end; ++seed) {
    const random = randomFrom(seed);
    const [shift, delimiters, sets] = [random.oneOf(0, 2 ** 33 - 180_000), random.oneOf([], [9]), random.oneOf([], [7, 8], [7])];
    const shifted = (frame) => ({ ...frame, pts: frame.pts + shift, dts: frame.dts + shift });
    const sent = pictures.map((picture, i) => ({ ...shifted(picture), bytes: without([...delimiters, ...(i ? sets : [])], picture.bytes) }));
    // The stream is cut inside a further picture, as at a break. That one must not be shown.
    sent.push({ ...shifted({ pts: pictures.at(-1).dts + 9000, dts: pictures.at(-1).dts + 3000 }), bytes: Buffer.from([0, 0, 0, 1, 9, 0xf0, 0]) });
    const got = demux(pack(sent, sounds.map(shifted), random), 1 + random.below(9000));
    assert.deepEqual(
      got.pictures.map(({ pts, dts, key, data }) => [ticks(pts), ticks(dts), key, nalsOf(data)]),
      pictures.map(shifted).map(({ pts, dts, key, bytes }) => [pts % 2 ** 33, dts % 2 ** 33, key, nalsOf(without(delimiters, bytes))]),
      `seed ${seed}`,
    );
    assert.deepEqual(got.sounds.map(({ pts, framed }) => [ticks(pts), Buffer.from(framed)]), sounds.map(shifted).map(({ pts, bytes }) => [pts % 2 ** 33, bytes]), `seed ${seed}`);
  }
});

test("HEVC is cut into the pictures that FFmpeg finds", () => {
  const clip = encode("-t 1 -c:v libx265 -x265-params log-level=none:slices=2:pools=1 -an");
  assert.deepEqual(demux(clip).pictures.map(({ pts, key, data }) => [Math.round(pts * 90), key, nalsOf(data)]), framesOf(clip, "v").map(({ pts, key, bytes }) => [pts, key, nalsOf(bytes)]));
});

test("audio in a codec that the browser lacks is left out, and the pictures stay", () => {
  const demuxer = new Demuxer((format) => format === "aac");
  const frames = [...demuxer.push(encode("-t 1 -c:v libx264 -c:a ac3")), ...demuxer.flush()];
  assert.deepEqual([frames.map(({ kind }) => kind), demuxer.program.lacksAudioCodec], [Array(30).fill("picture"), true]);
});

test("MP3 whose packets share timestamps, as GStreamer's do, loses none", () => {
  const { program, sounds } = demux(encode("-t 1 -c:v libx264 -c:a libmp3lame -pes_payload_size 0"));
  const remuxer = new Remuxer();
  const paired = [remuxer.tables(program.video, program.audio), ...sounds.map((sound, i) => remuxer.frame({ ...sound, pts: sounds[i & ~1].pts }))];
  assert.deepEqual(demux(Buffer.concat(paired)).sounds.map(({ framed }) => framed.length), sounds.map(({ framed }) => framed.length));
});

// A minute of segments, each with a picture and what `soundAt` and `pictureAt` make of its time. Returns what is played.
function play({ soundAt = (ms) => ms, pictureAt = (ms) => ms, ageMs = 1000 }) {
  const { program, pictures, sounds } = demux(CLIP);
  const [remuxer, reader, played] = [new Remuxer(), new FrameReader(() => true), []];
  for (let ms = 10_000; ms < 70_000; ms += 40) {
    const sound = soundAt(ms) === null ? [] : [remuxer.frame({ ...sounds[0], pts: soundAt(ms) })];
    const parts = [remuxer.tables(program.video, program.audio), remuxer.frame({ ...pictures[1], pts: pictureAt(ms), dts: pictureAt(ms) }), ...sound];
    played.push(...reader.read(Object.assign(Buffer.concat(parts), { bornAt: uptime() - ageMs })).map((frame) => ({ ...frame, skew: Math.round(frame.pts - ms) })));
  }
  played.push(...reader.end());
  return { reader, pictures: played.filter(({ kind }) => kind === "picture"), skews: played.filter(({ kind }) => kind === "sound").map(({ skew }) => skew) };
}

test("audio that is a few seconds early or late keeps its timestamps", () => {
  for (const skew of [-2500, 3000]) assert.deepEqual(play({ soundAt: (ms) => ms + skew }).skews, Array(1499).fill(skew));
});

test("audio that drifts away, or has a clock of its own, is played and never takes the picture past 6 s", () => {
  for (const ageMs of [1000, 4500]) {
    for (const soundAt of [(ms) => ms + 3600_000, (ms) => ms * 0.9]) {
      const { pictures, skews } = play({ soundAt, ageMs });
      assert.deepEqual([pictures.length, skews.length], [1500, 1499]);
      assert.ok(skews.every((skew) => ageMs + Math.abs(skew) < 5500));
    }
  }
});

test("audio that stops is noticed, and audio in batches is not taken for that", () => {
  assert.equal(play({ soundAt: (ms) => (ms < 68_000 ? ms : null) }).reader.silent, true);
  assert.equal(play({ soundAt: (ms) => (ms % 1000 ? null : ms) }).reader.silent, false);
});

test("audio keeps its timestamps while the pictures have stopped, and they go on without a break", () => {
  const { program, pictures, sounds } = demux(CLIP);
  const [remuxer, reader, stopped] = [new Remuxer(), new FrameReader(() => true), []];
  for (let ms = 10_000; ms < 40_000; ms += 40) {
    const picture = ms < 15_000 || ms >= 35_000 ? [remuxer.frame({ ...pictures[1], pts: ms, dts: ms })] : [];
    const parts = [remuxer.tables(program.video, program.audio), ...picture, remuxer.frame({ ...sounds[0], pts: ms })];
    const frames = reader.read(Object.assign(Buffer.concat(parts), { bornAt: ms - 50_000 }));
    if (ms > 10_000) assert.deepEqual(frames.filter(({ kind }) => kind === "sound").map(({ pts }) => pts), [ms]);
    if (reader.picturesStopped) stopped.push(Math.round(ms / 1000));
  }
  assert.deepEqual([stopped[0], stopped.at(-1), reader.broken], [17, 35, false]);
});

test("timestamps that begin afresh in a rung without video end the stream too", () => {
  const { program, sounds } = demux(CLIP);
  for (const next of [1000, 60_040, 90_000]) {
    const [remuxer, reader] = [new Remuxer(), new FrameReader(() => true)];
    for (const pts of [59_960, 60_000, next, next + 40]) {
      const parts = [remuxer.tables(program.video, program.audio), remuxer.frame({ ...sounds[0], pts })];
      reader.read(Object.assign(Buffer.concat(parts), { bornAt: uptime(), audioOnly: true }));
    }
    assert.equal(reader.broken, next !== 60_040);
  }
});

test("a caption's letters count once after a resume, and go with a seek", async (context) => {
  globalThis.document = { createElement: () => ({}) };
  context.after(() => delete globalThis.document);
  let text = "";
  class CaptionDecoder {
    push = ([unit]) => (text += unit.subarray(4));
    clear = () => (text = "");
    show() {}
  }
  const captions = new Captions(async () => ({ CaptionDecoder }));
  const read = (letters, from) => [...letters].forEach((letter, i) => captions.add({ pts: from + 40 * i, sei: [Buffer.from(`GA94${letter}`)] }));
  const shownAt = (pts) => (captions.advance(pts, "CC1"), text);
  read("HELLO", 25_000);
  await null;
  assert.equal(shownAt(25_040), "HE");
  read("ELLO", 25_040);
  assert.deepEqual([shownAt(NaN), shownAt(25_200)], ["HE", "HELLO"]);
  read("HI", 2040);
  assert.deepEqual([shownAt(2000), shownAt(2100), shownAt(12_000)], ["", "HI", ""]);
});

test("a timestamp that steps back a little costs no picture, and one that begins afresh ends the stream", () => {
  const { pictures } = play({ pictureAt: (ms) => (ms % 5000 ? ms : ms - 42) });
  assert.equal(pictures.length, 1500);
  assert.ok(pictures.every(({ dts }, i) => i === 0 || dts > pictures[i - 1].dts));
  assert.equal(play({ pictureAt: (ms) => ms % 20_000 }).pictures.length, 250);
});

// A speaker in a made-up Safari, whose output timestamp trails the context's time by `trailS`.
function speakerIn(context, trailS) {
  const [contexts, navigator] = [[], { audioSession: { type: "auto" } }];
  Object.defineProperty(globalThis, "navigator", { value: navigator, configurable: true });
  context.mock.method(performance, "now", () => 1000);
  globalThis.GainNode = class { connect() {} };
  globalThis.AudioContext = class {
    constructor({ sampleRate }) { contexts.push(Object.assign(this, { sampleRate, state: "running", currentTime: 5, outputLatency: 0.2 })); }
    getOutputTimestamp = () => ({ contextTime: 5 - trailS, performanceTime: 1000 });
    close = context.mock.fn();
    async resume() {}
  };
  const speaker = new Speaker();
  speaker.play([], 48_000, 0);
  return { speaker, contexts, navigator };
}

test("Safari is asked to play in silent mode, and a click brings audio back after a phone call", (context) => {
  const { speaker, contexts, navigator } = speakerIn(context, 0);
  assert.equal(navigator.audioSession.type, "playback");
  contexts[0].state = "interrupted";
  assert.equal(speaker.blocked, true);
  speaker.unblock();
  assert.deepEqual([speaker.blocked, contexts[0].close.mock.callCount()], [false, 1]);
});

test("an output timestamp that runs ahead of the page's clock is not believed", (context) => {
  const { speaker, contexts } = speakerIn(context, 0.2);
  contexts[0].getOutputTimestamp = () => ({ contextTime: 4.8, performanceTime: 6000 });
  assert.equal(Math.round(speaker.earliest), 1200);
});

test("a loudspeaker's latency counts once, whether or not the browser's timestamp includes it", (context) => {
  for (const trailS of [0, 0.2]) assert.equal(Math.round(speakerIn(context, trailS).speaker.earliest), 1200);
});
