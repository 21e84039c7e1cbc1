// [SEEDS="1 2 3"] tests/product/run build bench/random_days.mjs
//
// A pair runs three events of short clips. By the seed, servers freeze while a clip comes in, and are then woken,
// stopped or killed, so that input waits in their logs across crashes and Ends. Each export must have just its clips.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";

import { Day, KEY } from "../tests/product/day.mjs";
import { Show, sleep } from "../tests/product/harness.mjs";
import { succeeds } from "../tests/product/pair.mjs";

const BOTH = [0, 1];
const LOGGED_MS = 900; // Input is promised to be on disk within 0.4 s.

/** @typedef {<T>(choices: T[]) => T} Pick */

/** @type {(seed: string) => Pick} */
function pickerFor(seed) {
  let draws = 0;
  return (choices) => choices[createHash("sha256").update(`${seed} ${++draws}`).digest().readUInt32LE() % choices.length];
}

/** @type {(pid: number) => number[]} */
const childrenOf = (pid) => readdirSync(`/proc/${pid}/task`).flatMap((task) => readFileSync(`/proc/${pid}/task/${task}/children`, "utf8").match(/\d+/g) ?? []).map(Number);

/** @type {(day: Day, index: number, how: string) => Promise<void>} */
async function endFreeze(day, index, how) {
  const server = day.pair.servers[index];
  console.log(`${how} ${index}`);
  if (how === "wake") return void server.child.kill("SIGCONT");
  if (how === "kill all of") for (const child of childrenOf(server.child.pid)) process.kill(child, "SIGKILL");
  server.child.kill(how === "stop" ? "SIGTERM" : "SIGKILL");
  await server.stop("SIGCONT");
  await day.start(index);
}

/** @type {(day: Day, pick: Pick, number: number) => Promise<string[]>} Resolves to the checksums of its pictures. */
async function sendClip(day, pick, number) {
  const { show, pair } = day;
  const clip = `clip${number}.flv`;
  await show.makeClip(clip, pick([2, 4, 5]), 30, `-b:v 300k -vf hue=h=${number * 35}`);
  const [receivers, frozen, afterMs] = [pick([BOTH, BOTH, BOTH, [0], [1]]), pick([[0], [1], BOTH, []]), pick([0, 700, 1500])];
  console.log(`${clip} goes to [${receivers}], and [${frozen}] freeze after ${afterMs} ms`);
  const senders = receivers.map((index) => succeeds(show.ffmpeg(`-re -i ${clip} -c copy -f flv rtmp://${pair.hosts[index]}:1935/live/${KEY}`)));
  await sleep(afterMs);
  for (const index of frozen) pair.servers[index].child.kill("SIGSTOP");
  await Promise.all(senders);
  await sleep(LOGGED_MS);
  for (const index of pick([frozen, frozen.toReversed()])) await endFreeze(day, index, pick(["wake", "stop", "kill", "kill all of"]));
  return (await show.decode(clip)).video;
}

/** @type {(show: Show, pick: Pick) => Promise<void>} */
async function runDay(show, pick) {
  const day = new Day(show);
  await day.start(...BOTH);
  const events = [];
  for (let id = 1, clips = 0; id <= 3; ++id) {
    const event = { pictures: [], recording: 0 };
    events.push(event);
    for (const index of BOTH) await day.ask(index, "PUT", `events/${id}`);
    for (let left = pick([1, 2, 2, 3]); left > 0; --left) event.pictures.push(...(await sendClip(day, pick, ++clips)));
    for (const index of pick([BOTH, BOTH.toReversed()])) event.recording = (await day.ask(index, "POST", `events/${id}/end`)).recording;
    console.log(`event ${id} has ended`);
  }
  for (const { pictures, recording } of events) {
    for (const index of BOTH) {
      const out = `${index}-${recording}.ts`;
      await succeeds(show.mixcast("archive", "export", "--data", `data${index}`, "--event", recording, "--out", out));
      assert.deepEqual((await show.decode(out)).video, pictures, out);
    }
  }
}

for (const seed of (process.env.SEEDS ?? "1").split(" ")) {
  await Show.of((show) => runDay(show, pickerFor(seed)));
  console.log(`seed ${seed} held`);
}
