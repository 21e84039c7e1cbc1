// A real Chromium plays the audio on while no pictures come.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { test } from "node:test";

import { PACKET_BYTES, parsePacket } from "../../web/player/demuxer.js";
import { hasWasm, launchChromium } from "./browser.mjs";
import { Show, sleep } from "./harness.mjs";
import { RUNG_FLAGS } from "./ladder.mjs";
import { CHROMIUM, hearsPitch, judge, openLadderPage, playsFromMesh, prepareLadder, sendLadder, showsRung } from "./ladder_page.mjs";

const STOP_MS = 20_000; // Longer than the watchdog's patience.
const SETTLING_MS = 6000; // In which the last pictures are played, and Media Source opens afresh.
const PLAYERS = { WebCodecs: "", "Media Source": "delete window.VideoDecoder" };

// Passes an encoder's datagrams on. While `isBlind`, it leaves out each video track from one keyframe to another.
function blindfold(show) {
  const [socket, dropped] = [createSocket("udp4"), new Set()];
  const fold = { host: show.newHost(), isBlind: false };
  const passes = ({ pid, starts, randomAccess, payload }) => {
    if (starts && randomAccess && payload[3] === 0xe0) dropped[fold.isBlind ? "add" : "delete"](pid);
    return !dropped.has(pid);
  };
  socket.bind(5000, fold.host).on("message", (bytes) => {
    const packets = Array.from({ length: bytes.length / PACKET_BYTES }, (_, i) => bytes.subarray(i * PACKET_BYTES, (i + 1) * PACKET_BYTES));
    const kept = packets.filter((packet) => passes(parsePacket(packet)));
    if (kept.length > 0) socket.send(kept, 5000, show.origin);
  });
  show.atEnd(() => socket.close());
  return fold;
}

const sendOneRung = (show, [host]) =>
  show.ffmpeg(`-re -stream_loop -1 -i loop.mp4 -re -f lavfi -i sine=440:r=48000 -map 0:v:0 -map 1 -c:v copy -c:a aac -f mpegts udp://${host}:5000?pkt_size=1316`);

// Runs in the page.
function shareHeard(lastMs) {
  const pitches = window.audio.pitches.filter(({ at }) => Date.now() - at < lastMs);
  return pitches.filter(({ value }) => value > 0).length / pitches.length;
}

for (const [name, send, flags] of [["one quality", sendOneRung, []], ["a ladder", sendLadder, RUNG_FLAGS]]) {
  test(`the audio of ${name} goes on while the encoder's picture has stopped`, { skip: !hasWasm }, () =>
    Show.of(async (show) => {
      const reference = await prepareLadder(show);
      await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping", "--upload-kbps", 100_000, ...flags);
      const fold = blindfold(show);
      send(show, [fold.host]);
      const browser = await launchChromium(show, undefined, CHROMIUM);
      const pages = await Promise.all(Object.values(PLAYERS).map((lacks) => openLadderPage(browser, show.page, { lacks })));
      for (const page of pages) await Promise.all([playsFromMesh(page), showsRung(page, "large"), hearsPitch(page, 440)]);

      fold.isBlind = true;
      await sleep(STOP_MS);
      const heard = await Promise.all(pages.map((page) => page.evaluate(shareHeard, STOP_MS - SETTLING_MS)));
      fold.isBlind = false;
      console.log(`${Object.keys(PLAYERS)} played these shares of the audio: ${heard}`);
      assert.ok(heard.every((share) => share > 0.8));
      for (const page of pages) {
        await showsRung(page, "large");
        await hearsPitch(page, 440);
        await judge(page, reference);
      }
    }));
}
