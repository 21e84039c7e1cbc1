// An HLS input goes on from its ledger after a restart, and an End names what is listed and could not be had.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { Api } from "./api.mjs";
import { Show, until } from "./harness.mjs";
import { framesOf, listLive } from "./packager.mjs";
import { succeeds } from "./pair.mjs";

const story = (name, tell) => it(name, () => Show.of(tell));
const follow = (show, live) => show.broadcast("--input", live.url, "--no-port-mapping");

// The test lists the segments, and not the clock. Resolves once the first two are out.
async function begin(show) {
  const live = Object.assign(await listLive(show, 6), { count: 0, countOf: () => live.count });
  const origin = await follow(show, live);
  live.count = 2;
  await origin.says(/has stopped publishing/);
  return [live, origin];
}

const takesWhatItMissed = (restart) => async (show) => {
  const [live, first] = await begin(show);
  const origin = await restart(show, first, live);
  await origin.says(/has ended.*has stopped publishing/s);
  await show.endEvent();
  await succeeds(origin);
  for (const [rung, track] of [["270p", "v:0"], ["180p", "v:1"]]) {
    await succeeds(show.mixcast("archive", "export", "--data", show.data, "--rung", rung, "--out", `${rung}.ts`));
    assert.deepEqual(await framesOf(show, `${rung}.ts`, "v"), await framesOf(show, "show.mp4", track));
  }
};

const restartBy = (signal) => async (show, origin, live) => {
  await origin.stop(signal);
  live.count = 6;
  return follow(show, live);
};

describe("An HLS input", { concurrency: 2 }, () => {
  story("takes what was listed while the server was stopped, and nothing twice", takesWhatItMissed(restartBy("SIGTERM")));

  story("and while it had crashed", takesWhatItMissed(restartBy("SIGKILL")));

  story("and while mixcast-ingest had", takesWhatItMissed((_, origin, live) => {
    process.kill(Number(readFileSync(`/proc/${origin.child.pid}/task/${origin.child.pid}/children`, "utf8")), "SIGKILL");
    live.count = 6;
    return origin;
  }));

  story("takes a variant that the master playlist gains, though the old one goes on", async (show) => {
    const live = Object.assign(await listLive(show, 20), { count: 0, countOf: () => live.count });
    const path = join(show.folder, "hls/show/master.m3u8");
    const both = readFileSync(path, "utf8");
    writeFileSync(path, both.replace(/#EXT-X-STREAM-INF.*\nv1.*/, ""));
    const origin = await follow(show, live);
    live.count = 2;
    await origin.says(/is publishing/);
    writeFileSync(path, both);
    let refusals = 0;
    live.refuses = (url) => url.endsWith("index.m3u8") && refusals++ === 0; // So it reads the master playlist again.
    live.countOf = (_, due) => Math.max(due, 2);
    await until("the new variant is fetched", () => live.fetched.some((url) => url.includes("/v1/")));
    assert.ok(!live.fetched.includes("/show/v0/index19.ts"), "it waited for the old variant's end");
    const own = live.fetched.filter((url) => url.includes("/v0/"));
    assert.deepEqual([...new Set(own)], Array.from(new Set(own), (_, at) => `/show/v0/index${at}.ts`));
  });

  story("fails an End that comes while a listed segment cannot be had", async (show) => {
    show.atEventEnd = [];
    const [live, origin] = await begin(show);
    let refusals = 0;
    live.refuses = (url) => url.endsWith("/v0/index2.ts") && ++refusals;
    live.count = 3;
    await until("it has failed for a while", () => refusals > 10);
    await until("End names it", async () => /a part may be lost/.test((await new Api(show.control).ask("POST", "events/1/end")).body.holes));
    assert.match(origin.err, /lost the segment index2.ts/);
  });
});
