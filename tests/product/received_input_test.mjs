// Input that a server has received, but not published, is in the recording.
import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show, until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const TRANSCODING = ["--input", "-", "--no-port-mapping", "--transcode", "80:100"];
const exported = (show, flags) => succeeds(show.run("sh", ["-c", `${MIXCAST} archive export --data data ${flags}`]));

// A checksum of each decoded frame.
async function framesOf(show, name, track) {
  const list = await succeeds(show.ffmpeg(`-i ${name} -map 0:${track} -copyts -fps_mode passthrough -f framemd5 -`));
  return list.match(/\w{32}/g);
}

async function assertHasClip(show, name) {
  for (const track of ["v:0", "a:0"]) assert.deepEqual(await framesOf(show, name, track), await framesOf(show, "clip.ts", track), `${track} of ${name}`);
}

function holds(folder, bytes) {
  const has = (entry, path) => (entry.isDirectory() ? holds(path, bytes) : entry.isFile() && readFileSync(path).includes(bytes));
  return readdirSync(folder, { withFileTypes: true }).some((entry) => has(entry, join(folder, entry.name)));
}

async function crashWhileTranscoding(show) {
  await show.makeClip("clip.ts", 3, 30, "-b:v 100k");
  const clip = readFileSync(join(show.folder, "clip.ts"));
  const origin = await show.broadcast(...TRANSCODING);
  const middle = 188 * Math.floor((0.8 * clip.length) / 188);
  origin.child.stdin.write(clip.subarray(0, middle));
  await until("it has stored video", async () => (await succeeds(show.mixcast("archive", "list", "--data", "data"))).split("\n").length > 10);
  origin.child.kill("SIGSTOP"); // So the rest gets no further than mixcast-ingest.
  origin.child.stdin.write(clip.subarray(middle));
  await until("the last packet is on the disk", () => holds(show.data, clip.subarray(-188)));
  await origin.stop("SIGKILL");

  await exported(show, "--out crashed.mkv");
  await assertHasClip(show, "crashed.mkv");
  const next = await show.broadcast(...TRANSCODING);
  await next.stop();
  assert.ok(!existsSync(join(show.data, "ahead")));
  await exported(show, "--event 1 >restarted.ts");
  await assertHasClip(show, "restarted.ts");
}

async function soundBeforeThePicture(show) {
  const sources = "-itsoffset 1 -f lavfi -i testsrc2=s=128x72 -f lavfi -i anoisesrc=r=48000:a=0.1";
  await succeeds(show.ffmpeg(`${sources} -t 3 -fps_mode passthrough -c:v libx264 -g 25 -c:a aac -aac_pns 0 clip.ts`));
  const origin = await show.broadcast("--input", "-", "--no-port-mapping");
  origin.child.stdin.end(readFileSync(join(show.folder, "clip.ts")));
  await succeeds(origin);
  for (const flags of [">all.ts", "--event 1 --out all.mkv", "--event last --out all.mp4"]) {
    await exported(show, flags);
    await assertHasClip(show, flags.match(/all.*/)[0]);
  }
  await exported(show, "--site site");
  await assertHasClip(show, "site/r0/live.m3u8");
}

test("received input", { concurrency: true }, (t) =>
  Promise.all([
    t.test("what waits for the transcoder outlives a crash", () => Show.of(crashWhileTranscoding)),
    t.test("sound from before the first picture is recorded", () => Show.of(soundBeforeThePicture)),
  ]));
