// A pair of servers with a packager's live HLS as their input.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show } from "./harness.mjs";
import { framesOf, hasPacked, makeLadderClip, pack, startNginx } from "./packager.mjs";
import { awaitsPartner, Pair, succeeds } from "./pair.mjs";

const story = (name, tell) => test(name, () => Show.of(tell));

story("a pair that follows one packager records every picture once, though its primary is killed", async (show) => {
  await makeLadderClip(show, "show.mp4", 24);
  const [cdn, pair] = [await startNginx(show), new Pair(show)];
  pair.startEtcd();
  pair.input = () => ["--input", `${cdn.url}live/master.m3u8`];
  for (const index of [0, 1]) await pair.start(index, "--no-port-mapping");
  const packager = pack(show, "-re -i show.mp4");
  await hasPacked(show, 4);
  const [primary, standby] = await pair.settled();
  await primary.stop("SIGKILL");
  await succeeds(packager);
  await standby.says(/has ended.*has stopped publishing/s);
  await fetch(`${standby.control}end`, { method: "POST" });
  await standby.says(/to export event 1/);
  await awaitsPartner(show.mixcast("archive", "export", "--data", `data${standby.index}`, "--out", "export.ts"));
  assert.deepEqual(await framesOf(show, "export.ts", "v"), await framesOf(show, "show.mp4", "v:0"));
});
