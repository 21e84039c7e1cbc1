// A lone server that restarts with a fast clock goes on with its recording.
import assert from "node:assert/strict";

import { ended, story } from "./day.mjs";
import { succeeds } from "./pair.mjs";

story("a match is one recording across a restart with the clock an hour ahead", async (day, show) => {
  await day.startAlone();
  await day.play(1, 0);
  await day.pair.servers[0].stop();
  const faketime = ["LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1"];
  show.enter = ["env", ...faketime, "FAKETIME=+1h", "ASAN_OPTIONS=verify_asan_link_order=0"];
  await day.startAlone();
  await day.play(2, 0);
  assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, 1));
  show.enter = [];
  await succeeds(show.mixcast("archive", "export", "--data", "data0", "--event", 1, "--out", "all.ts"));
  const [all, ...halves] = await Promise.all(["all.ts", "match1.mp4", "match2.mp4"].map(async (file) => (await show.decode(file)).video));
  assert.deepEqual(all, halves.flat());
});
