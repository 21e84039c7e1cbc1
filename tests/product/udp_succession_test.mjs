// UDP encoders that follow each other are all recorded, however briefly each runs.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show, sleep, until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const DATAGRAM = 1316;

async function makeClips(show, count) {
  const names = Array.from({ length: count }, (_, index) => `clip${index}.ts`);
  for (const [index, name] of names.entries())
    await succeeds(show.ffmpeg(`-f lavfi -i testsrc2=s=128x72 -t 1 -vf hue=h=${index * 50} -c:v libx264 -b:v 60k -g 25 ${name}`));
  return names.map((name) => readFileSync(join(show.folder, name)));
}

// Each from a port of its own.
async function sendInTurn(show, clips, msEach) {
  const sockets = clips.map(() => createSocket("udp4"));
  for (const [index, clip] of clips.entries()) {
    for (let at = 0; at < clip.length; at += DATAGRAM) {
      await new Promise((sent) => sockets[index].send(clip.subarray(at, at + DATAGRAM), 9000, show.origin, sent));
      await sleep((msEach * DATAGRAM) / clip.length);
    }
  }
  for (const socket of sockets) socket.close();
}

async function end(show, origin) {
  await show.endEvent();
  await succeeds(origin);
}

// Before the first encoder's silence has lasted 2 s.
const crashOf = (victim) => async (show, origin, lastClip) => {
  const [log, { pid }, sentAt] = [join(show.data, "ahead"), origin.child, Date.now()];
  await until("the last clip is logged", () => readdirSync(log).some((name) => name.endsWith(".ts") && readFileSync(join(log, name)).includes(lastClip.subarray(-188))));
  assert.ok(Date.now() - sentAt < 1500, "it was logged only when its turn had come");
  process.kill(victim === "server" ? pid : Number(readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8")), "SIGKILL");
  await (victim === "server" ? origin.exited : end(show, origin));
};

const recordsAll = (count, msEach, finish = end) => async (show) => {
  const clips = await makeClips(show, count);
  const origin = await show.broadcast("--input", `udp://${show.origin}:9000`, "--no-port-mapping");
  await sendInTurn(show, clips, msEach);
  await finish(show, origin, clips.at(-1));
  await succeeds(show.run("sh", ["-c", `${MIXCAST} archive export --data data >all.ts`]));
  const picturesOf = async (name) => (await succeeds(show.ffmpeg(`-i ${name} -fps_mode passthrough -f framemd5 -`))).match(/\w{32}/g);
  const sent = await Promise.all(clips.map((_, index) => picturesOf(`clip${index}.ts`)));
  assert.deepEqual(await picturesOf("all.ts"), sent.flat());
};

test("UDP encoders in a row", { concurrency: 2 }, (t) =>
  Promise.all([
    t.test("five of a second each are recorded", () => Show.of(recordsAll(5, 1000))),
    t.test("an End waits for those that came just before it", () => Show.of(recordsAll(3, 0))),
    t.test("those that wait for their turn outlive a crash of mixcast-ingest", () => Show.of(recordsAll(3, 0, crashOf("input")))),
    t.test("and one of the server", () => Show.of(recordsAll(3, 0, crashOf("server")))),
  ]));
