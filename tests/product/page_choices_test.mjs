// Languages, captions and what a player asks of a ladder, without a browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { test } from "node:test";

import { PlayoutClock } from "../../web/player/clock.js";
import { Demuxer } from "../../web/player/demuxer.js";
import { languageOffers, qualityOffers } from "../../web/player/menu.js";
import { ScreenNeeds } from "../../web/player/wish.js";
import { popOn, seiWith } from "./captions.mjs";
import { randomFrom } from "./packings.mjs";

const BUNDLE = `${process.env.MIXCAST_BUILD}/watch-page/caption_decoder.js`;
const newDecoder = async () => new (await import(`data:text/javascript;base64,${readFileSync(BUNDLE, "base64")}`)).CaptionDecoder();

test("a change of language neither repeats nor loses a frame, wherever in the muxer's batches it falls", () => {
  const tracks = [["eng", 32], ["fra", 96], ["eng", 64]].map(([code, kbps], i) => `-map 1 -metadata:s:a:${i} language=${code} -b:a:${i} ${kbps}k`).join(" ");
  const bytes = execFileSync("ffmpeg", `-v error -f lavfi -i testsrc2=size=64x36 -f lavfi -i anoisesrc=r=48000:seed=1 -t 6 -map 0 ${tracks} -c:v libx264 -c:a aac -f mpegts -`.split(" "));
  for (const packetsEach of [7, 31, 113]) {
    const [demuxer, sounds] = [new Demuxer(), []];
    for (let turn = 0; 188 * packetsEach * turn < bytes.length; ++turn) {
      demuxer.language = ["eng", "fra", "eng-2"][turn % 3];
      sounds.push(...[...demuxer.push(bytes.subarray(188 * packetsEach * turn).subarray(0, 188 * packetsEach))].filter(({ kind }) => kind === "sound"));
    }
    assert.deepEqual(new Set(sounds.slice(1).map(({ pts }, i) => Math.round(pts - sounds[i].pts))), new Set([21]));
    assert.ok(sounds.length > 260);
    assert.deepEqual(demuxer.program.languages, ["eng", "fra", "eng-2"]);
  }
});

test("the menu names tracks and rungs that the organizer has not", () => {
  const labels = (offers) => offers.map(({ label }) => label);
  assert.deepEqual(labels(languageOffers(["ger", "eng-2", "und", "qaa"])), ["Deutsch", "English 2", "Track 3", "qaa"]);
  assert.deepEqual(labels(qualityOffers([{ name: "r0", height: 720 }, { name: "audio", height: 0 }], "r0")), ["Auto (720p)", "720p", "Audio only"]);
});

test("a player that shrinks or is hidden only for a moment keeps its rung", () => {
  const needs = new ScreenNeeds();
  const after = (...facts) => (needs.note(...facts), [needs.maxHeight, needs.hidden]);
  assert.deepEqual([after(0, 900, true), after(1500, 300, false), after(6000, 300, false), after(6100, 900, true)], [[900, false], [900, false], [300, true], [900, false]]);
});

test("audio in batches has no hole while the viewer slows down by 8%", () => {
  const clock = new PlayoutClock(0);
  for (let pts = 0; pts < 20_000; pts += 20) {
    const now = 1.08 * pts;
    clock.notePicture(now, now - pts);
    const before = clock.soundOffset;
    for (let back = 340; pts % 360 === 0 && back >= 0; back -= 20) clock.noteSound(now, now - pts + back);
    assert.ok(pts === 0 || clock.soundOffset === before, `a hole at ${pts} ms`);
    clock.advance(now);
  }
});

test("whatever an SEI holds, the next caption is right", { skip: !existsSync(BUNDLE) }, async () => {
  const [decoder, { below, oneOf }] = [await newDecoder(), randomFrom(Number(process.env.SEED ?? 1))];
  const pair = () => [oneOf(0x10 + below(16), below(128)), below(128)];
  for (let run = 0; run < 200 * (process.env.FUZZ_RUNS ?? 20); ++run) {
    const sei = seiWith([pair(), pair()]);
    decoder.push([oneOf(sei, sei, sei.subarray(0, below(sei.length)), sei.map((byte) => (below(12) ? byte : below(256))))]);
    decoder.rowsOf(oneOf("CC1", "CC2", "CC3", "CC4"));
  }
  for (const each of [[0x14, 0x2c], ...popOn("up", "down")]) decoder.push([seiWith([each])]);
  assert.deepEqual(decoder.rowsOf("CC1").map(({ number, cells }) => [number, cells.map(({ text }) => text).join("")]), [[13, "    up"], [14, "    down"]]);
});
