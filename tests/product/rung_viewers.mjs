// Native viewers of a `broadcast` with a ladder from ladder.mjs, and what they have played.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";

import { NUMBER_BITS } from "./ladder.mjs";
import { succeeds } from "./pair.mjs";

// It writes NAME.ts.
export function view(show, name, ...flags) {
  const [trackers, channel] = show.link.split("/").slice(2);
  const event = ["--channel", channel, ...trackers.split(",").flatMap((tracker) => ["--tracker", tracker])];
  const viewer = show.mixcast("view", ...event, "--listen", `${show.newHost()}:7000`, "--output", `${name}.ts`, "--events", `${name}.jsonl`, ...flags);
  const lines = () => readFileSync(join(show.folder, `${name}.jsonl`), "utf8").split("\n").slice(0, -1);
  return Object.assign(viewer, { events: (kind) => lines().map((line) => JSON.parse(line)).filter(({ event }) => event === kind) });
}

// Of each decoded picture, or each coded frame of audio. `track` is as FFmpeg's "v:0".
export async function hashes(show, file, track) {
  const list = await succeeds(show.ffmpeg(`-threads 1 -i ${file} -map 0:${track} -c:a copy -autoscale 0 -fps_mode passthrough -f framemd5 -`));
  return list.split("\n").filter((line) => /^\d/.test(line)).map((line) => line.split(",")[5].trim());
}

// The number that each picture shows.
export async function numbers(show, file, track = "v:0") {
  const strip = `crop=iw:ih/16:0:0,scale=${NUMBER_BITS}:1:flags=area,format=gray`;
  await succeeds(show.ffmpeg(`-threads 1 -i ${file} -map 0:${track} -vf ${strip} -fps_mode passthrough -f rawvideo -y ${file}.strips`));
  const cells = readFileSync(join(show.folder, `${file}.strips`));
  const numberAt = (at) => cells.subarray(at, at + NUMBER_BITS).reduce((sum, cell, bit) => sum + (cell > 127 ? 2 ** bit : 0), 0);
  return Array.from({ length: cells.length / NUMBER_BITS }, (_, picture) => numberAt(picture * NUMBER_BITS));
}

export const range = (from, to) => Array.from({ length: to - from }, (_, index) => from + index);

// `got` has at least `least` items, which are the last of `sent`.
export function assertEndsAs(got, sent, least, what) {
  assert.ok(got.length >= least, `${what}: only ${got.length}`);
  assert.deepEqual(got, sent.slice(-got.length), what);
}
