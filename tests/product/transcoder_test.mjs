// `broadcast --transcode` while its FFmpeg, or its whole server, fails.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show, until } from "./harness.mjs";
import { makeLadder } from "./ladder.mjs";
import { Pair, succeeds } from "./pair.mjs";
import { hashes, numbers, view } from "./rung_viewers.mjs";

const FLAGS = ["--no-port-mapping", "--transcode", "80:100"];
const makeSource = (show) => makeLadder(show, { name: "clip.ts", seconds: 90, rungs: [{ width: 256, height: 144, kbps: 300 }] });
const newestChildOf = (pid) => Number(execFileSync("pgrep", ["-n", "-P", String(pid)]));

async function playsOn(viewer) {
  const played = () => viewer.events("played").filter(({ bytes }) => bytes > 0);
  const before = await until("it plays", () => played().length);
  await until("it plays on", () => played().length > before + 120);
}

// The export has each picture and audio frame of the source from its first on, up to at least that picture.
async function assertRecorded(show, data, last) {
  await succeeds(show.run("sh", ["-c", `${MIXCAST} archive export --data ${data} >export.ts`]));
  for (const track of ["v:0", "a:0", "a:1"]) {
    // The end may cut a frame off from those that it refers to.
    const [got, sent] = [(await hashes(show, "export.ts", track)).slice(0, -5), await hashes(show, "clip.ts", track)];
    const from = sent.indexOf(got[0]);
    assert.ok(from >= 0 && from <= 5 && got.length + 5 >= last, `${track}: ${got.length} from ${from} on`);
    assert.deepEqual(got, sent.slice(from, from + got.length), track);
  }
}

// It has shown the pictures in order, and lacks at most so many. Resolves to the number of its last.
async function assertPlayed(show, name, mostMissing) {
  const shown = (await numbers(show, `${name}.ts`)).slice(0, -5);
  assert.ok(shown.every((number, index) => index === 0 || number > shown[index - 1]), `${name}: ${shown}`);
  assert.ok(shown.at(-1) + 1 - shown[0] - shown.length <= mostMissing, `${name}: ${shown}`);
  return shown.at(-1);
}

async function transcoderFails(show) {
  await makeSource(show);
  const origin = await show.broadcast("--input", "clip.ts", "--delay-ms", 3000, ...FLAGS);
  const [source, low] = [view(show, "source", "--rung", "source"), view(show, "low", "--rung", "80p")];
  const signal = (name) => {
    const transcoder = newestChildOf(newestChildOf(origin.child.pid));
    assert.ok(transcoder > 1);
    process.kill(transcoder, name);
  };
  await playsOn(low);
  signal("SIGKILL");
  await origin.says(/the transcoder has failed[^]*are on air/);
  signal("SIGSTOP");
  await origin.says(/come too late[^]*does not catch up[^]*are on air/);
  await playsOn(low);
  await show.endEvent();
  await Promise.all([origin, source, low].map(succeeds));
  const last = await assertPlayed(show, "source", 0);
  await assertRecorded(show, show.data, last);
  assert.ok((await assertPlayed(show, "low", 30 * 30)) > last - 10);
}

async function serverFails(show) {
  await makeSource(show);
  const pair = new Pair(show);
  pair.startEtcd();
  for (const index of [0, 1]) await pair.start(index, ...FLAGS);
  pair.feed(pair.hosts);
  const viewers = [view(show, "source", "--rung", "source"), view(show, "low", "--rung", "80p")];
  await Promise.all(viewers.map(playsOn));
  const [primary, standby] = await pair.settled();
  await primary.stop("SIGKILL");
  await until("the standby acts", async () => (await standby.room()).standby.acting);
  await pair.start(primary.index, ...FLAGS);
  await Promise.all(viewers.map(playsOn));
  await pair.end();
  await Promise.all(viewers.map(succeeds));
  // Promise 3 excuses 5 s around the failure.
  const last = await assertPlayed(show, "source", 5 * 30);
  await assertPlayed(show, "low", 5 * 30);
  for (const index of [0, 1]) await assertRecorded(show, `data${index}`, last);
}

// The stop comes as soon as the last byte has been sent, while the transcoder still holds all of the clip.
test("a stop loses none of the input that waits for the transcoder", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 1, 30, "-b:v 100k");
    const origin = await show.broadcast("--input", "-", ...FLAGS);
    await new Promise((written) => origin.child.stdin.write(readFileSync(join(show.folder, "clip.ts")), written));
    await origin.stop();
    await succeeds(show.run("sh", ["-c", `${MIXCAST} archive export --data ${show.data} >export.ts`]));
    assert.deepEqual(await hashes(show, "export.ts", "v:0"), await hashes(show, "clip.ts", "v:0"));
  }));

test("transcoding", { concurrency: true }, (t) =>
  Promise.all([
    t.test("a transcoder that dies or hangs costs only its rung, which comes back", () => Show.of(transcoderFails)),
    t.test("a standby takes over with its own transcoder", () => Show.of(serverFails)),
  ]));
