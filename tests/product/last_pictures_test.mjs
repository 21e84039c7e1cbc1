// A transcoder holds its last pictures until its input ends, which a sender by UDP never tells.
import assert from "node:assert/strict";
import { test } from "node:test";

import { MIXCAST, Show, sleep } from "./harness.mjs";
import { succeeds } from "./pair.mjs";
import { hashes } from "./rung_viewers.mjs";

const PICTURES = 93; // The last keyframe is among those that the transcoder holds.

async function picturesOfTheRung(show, finish) {
  await show.makeClip("clip.ts", PICTURES / 30, 30, "-b:v 100k");
  const input = `udp://${show.origin}:5000`;
  const origin = await show.broadcast("--input", input, "--no-port-mapping", "--transcode", "80:100");
  await succeeds(show.ffmpeg(`-re -i clip.ts -c copy -f mpegts ${input}?pkt_size=1316`));
  await finish(show, origin);
  await succeeds(origin);
  const exported = (flags) => show.run("sh", ["-c", `${MIXCAST} archive export --data ${show.data} ${flags}`]);
  await succeeds(exported(">source.ts"));
  assert.deepEqual(await hashes(show, "source.ts", "v:0"), await hashes(show, "clip.ts", "v:0"));
  return (await exported("--rung 80p --out rung.ts").exited) === 0 ? (await hashes(show, "rung.ts", "v:0")).length : 0;
}

// A transcoder that is slow to start joins at a later keyframe, of which there is one in 30 pictures.
const ENDINGS = {
  "a stop": (_, origin) => origin.stop(),
  "an End": (show) => show.endEvent(),
  "an End that comes after the last keyframe has ceased to wait": (show) => sleep(2000).then(() => show.endEvent()),
};
for (const [name, finish] of Object.entries(ENDINGS)) {
  test(`${name} keeps a rung's last pictures`, () => Show.of(async (show) => assert.equal((await picturesOfTheRung(show, finish)) % 30, PICTURES % 30)));
}
