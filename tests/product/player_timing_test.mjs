// The WebCodecs player on virtual time, with made-up decoders and a made-up loudspeaker, and the timing of cues.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";

import { CodecPlayer } from "../../web/player/codec_player.js";
import { Cues } from "../../web/player/cues.js";
import { PACKET_BYTES, parsePacket } from "../../web/player/demuxer.js";
import { Gate } from "../../web/player/gate.js";

const [FRAME_MS, STEP_MS, VIDEO_PID] = [40, 10, 0x100];
const MUXERS = { "one by one": "-muxdelay 0 -pes_payload_size 0", "in batches": "-muxdelay 0.7" };

// One segment for each picture.
function encode(muxer) {
  const words = `-v error -f lavfi -i color=s=32x32:r=25 -f lavfi -i sine=r=48000 -t 20 -c:v libx264 -bf 0 -c:a aac -b:a 48k ${muxer} -f mpegts -`;
  const [clip, starts] = [new Uint8Array(execFileSync("ffmpeg", words.split(" "))), []];
  for (let at = 0; at < clip.length; at += PACKET_BYTES) {
    const packet = parsePacket(clip.subarray(at, at + PACKET_BYTES));
    if (packet.pid === VIDEO_PID && packet.starts) starts.push(starts.length && at);
  }
  return starts.map((from, i) => clip.subarray(from, starts[i + 1]));
}

const decoderOf = (decode) => class {
  constructor({ output }) {
    this.decode = (chunk) => queueMicrotask(() => output({ ...decode(chunk), close() {} }));
  }
  configure() {}
  close() {}
};

class Fields {
  constructor(...args) {
    Object.assign(this, args.at(-1));
  }
  connect(to) {
    this.to = to;
  }
  disconnect() {
    this.to = null;
  }
  copyToChannel() {}
}

class Browser {
  now = 1000;
  pieces = [];
  ageMs = NaN; // Of the picture on the screen.
  #sent = 0;
  #segments;
  #stream;

  constructor(muxer) {
    Date.now = performance.now = () => this.now;
    this.#segments = encode(muxer);
    this.#installAudio();
    const canvas = { getContext: () => ({ drawImage: ({ number }) => (this.shown = { number, at: this.now }) }) };
    let pictures = 0;
    Object.assign(globalThis, { document: { createElement: () => canvas }, requestAnimationFrame() {}, EncodedVideoChunk: Fields });
    globalThis.VideoDecoder = decoderOf(({ timestamp }) => ({ timestamp, number: pictures++ }));
    this.player = new CodecPlayer(async () => new Gate().admit(new ReadableStream({ start: (stream) => (this.#stream = stream) })));
    this.player.steer();
  }

  // Each segment comes at the age that `delayAt` gives for its place in the stream.
  async run(ms, delayAt) {
    const ageOf = (id) => this.now - 1000 + delayAt(0) - id * FRAME_MS;
    for (const end = this.now + ms; this.now < end; this.now += STEP_MS) {
      for (let id; ageOf((id = this.#sent)) >= delayAt(id * FRAME_MS); ++this.#sent) {
        this.#stream.enqueue(Object.assign(this.#segments[id], { id, sentMs: this.now, ageMs: ageOf(id) }));
      }
      this.player.steer();
      await settle();
      if (this.shown?.at === this.now) this.ageMs = ageOf(this.shown.number);
    }
  }

  holesSince(ms) {
    return this.pieces.slice(1).flatMap(({ from }, i) => (from > ms && from - this.pieces[i].to > 0.1 ? Math.round(from - this.pieces[i].to) : []));
  }

  #installAudio() {
    const browser = this;
    globalThis.navigator ??= {};
    const copyTo = (wave) => wave.forEach((_, i) => (wave[i] = Math.sin((2 * Math.PI * i) / 350)));
    Object.assign(globalThis, { GainNode: Fields, AudioBuffer: Fields, EncodedAudioChunk: Fields });
    globalThis.AudioDecoder = decoderOf(() => ({ numberOfChannels: 1, numberOfFrames: 1024, sampleRate: 48_000, copyTo }));
    globalThis.AudioContext = class extends Fields {
      state = "running";
      get currentTime() {
        return browser.now / 1000;
      }
      getOutputTimestamp = () => ({ contextTime: this.currentTime - 0.036, performanceTime: browser.now });
    };
    globalThis.AudioBufferSourceNode = class extends Fields {
      start(seconds) {
        browser.pieces.push({ from: 1000 * seconds, to: 1000 * seconds + this.buffer.length / 48, node: this.to });
      }
    };
  }
}

for (const [name, muxer] of Object.entries(MUXERS)) {
  for (const [pace, slope] of [["keeps its delay", 0], ["slows down", 0.08]]) {
    test(`audio that comes ${name} has no hole when the page's thread is held up, while the viewer ${pace}`, async () => {
      const [browser, delayAt] = [new Browser(muxer), (ms) => 1450 + slope * ms];
      await browser.run(8000, delayAt);
      const from = browser.now;
      for (const heldUpMs of [100, 150, 200, 200, 200]) {
        browser.now += heldUpMs;
        await browser.run(2010, delayAt);
      }
      assert.ok(browser.pieces.at(-1).to > browser.now);
      assert.deepEqual(browser.holesSince(from), []);
    });
  }
}

test("audio that comes in batches has its slack soon after a start near to live", async () => {
  const [browser, delayAt] = [new Browser(MUXERS["in batches"]), (ms) => 100 + 0.08 * ms];
  await browser.run(3500, delayAt);
  for (const end = browser.now + 1000; browser.now < end; await browser.run(STEP_MS, delayAt)) {
    assert.ok(browser.pieces.at(-1).to - browser.now > 200, `${browser.pieces.at(-1).to - browser.now} ms in hand`);
  }
});

for (const [delayMs, mostAddedMs] of [[200, 100], [1450, 350], [5000, 100]]) {
  test(`to a delay of ${delayMs} ms the player adds at most ${mostAddedMs}`, async () => {
    const browser = new Browser(MUXERS["one by one"]);
    await browser.run(8000, () => delayMs);
    assert.ok(browser.ageMs <= delayMs + mostAddedMs, `${browser.ageMs} ms`);
  });
}

test("a pause drops the audio that is scheduled", async () => {
  const browser = new Browser(MUXERS["one by one"]);
  const isHeard = () => browser.pieces.some(({ from, node }) => from > browser.now && node.to);
  await browser.run(4000, () => 1450);
  assert.equal(isHeard(), true);
  browser.player.stop();
  assert.equal(isHeard(), false);
});

test("a cue whose picture passed while the fan had rewound is not told, and one that is still ahead is", () => {
  Object.assign(globalThis, { requestAnimationFrame() {}, cancelAnimationFrame() {} });
  let shownPts;
  const told = [];
  const cues = Object.assign(new Cues(() => shownPts), { onCue: ({ pts }) => told.push([pts, shownPts]) });
  const show = (...all) => all.forEach((pts) => ((shownPts = pts), cues.advance()));
  for (const pts of [60_000, 61_000, 65_000, 66_000]) cues.add({ pts, detail: { type: "id3", data: Uint8Array.of(), pts } }, 59_000);
  show(60_000);
  cues.noteSeek();
  show(undefined, 30_000, 34_000);
  cues.noteSeek();
  show(undefined, NaN, 65_000, 66_040);
  assert.deepEqual(told, [[60_000, 60_000], [65_000, 65_000], [66_000, 66_040]]);
});
