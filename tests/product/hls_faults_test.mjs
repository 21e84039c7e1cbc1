// An HLS input is recorded once and whole while its CDN or a server fails, or else End and the export say so.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, it } from "node:test";

import { Api } from "./api.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { framesOf, listLive } from "./packager.mjs";
import { Pair, succeeds } from "./pair.mjs";

const story = (name, tell) => it(name, () => Show.of(tell));
const follow = (show, live) => show.broadcast("--input", live.url, "--no-port-mapping");
const reaches = (live, count) => until(`${count} segments are due`, () => live.due() >= count);

async function finish(show, origin) {
  await origin.says(/has stopped publishing/);
  await show.endEvent();
  await succeeds(origin);
}

/** @type {(show: Show, data?: string) => Promise<string[][][]>} For each variant: the pictures that were sent, and those of its export. */
async function picturesIn(show, data = show.data) {
  const all = [];
  for (const [rung, track] of [["270p", "v:0"], ["180p", "v:1"]]) {
    await succeeds(show.mixcast("archive", "export", "--data", data, "--rung", rung, "--out", `${rung}.ts`));
    all.push([await framesOf(show, "show.mp4", track), await framesOf(show, `${rung}.ts`, "v")]);
  }
  return all;
}

async function expectWhole(show) {
  for (const [sent, kept] of await picturesIn(show)) assert.deepEqual(kept, sent);
}

// It is killed a second into its first segment, which has five.
const keepsWhatItHasFetched = (kill) => async (show) => {
  const live = await listLive(show, 10, { seconds: 5 });
  live.countOf = (_, due) => Math.min(due, 1);
  const origin = await follow(show, live);
  await origin.says(/video is coming in/);
  await sleep(500);
  await kill(show, origin);
  for (const [sent, kept] of await picturesIn(show)) assert.deepEqual(kept.slice(0, 138), sent.slice(0, 138)); // Less 0.4 s.
};

describe("An HLS input", { concurrency: 3 }, () => {
  story("repeats nothing when a cache or a backup is two segments behind", async (show) => {
    const live = await listLive(show, 10);
    const origin = await follow(show, live);
    await until("five segments are fetched", () => live.fetched.includes("/show/v0/index4.ts"));
    const from = live.due();
    live.countOf = (_, due) => (due < from + 4 ? from - 2 : due - 2);
    await origin.says(/has gone back/);
    await finish(show, origin);
    await expectWhole(show);
  });

  story("gives no segment up while the CDN is down and still lists it", async (show) => {
    const live = await listLive(show, 14);
    live.refuses = (url) => url.endsWith(".ts") && live.due() >= 3 && live.due() < 12;
    const origin = await follow(show, live);
    await origin.says(/has ended/);
    await until("the last segment is out", () => /has ended.*has stopped publishing/s.test(origin.err));
    await finish(show, origin);
    await expectWhole(show);
  });

  story("goes on without a segment that never comes, and End and the export name it", async (show) => {
    const live = await listLive(show, 11);
    live.refuses = (url) => url.endsWith("/index2.ts");
    show.atEventEnd = [];
    const origin = await follow(show, live);
    await origin.says(/lost the segment index2.*has ended.*has stopped publishing/s);
    await until("End names it", async () => /a part may be lost/.test((await new Api(show.control).ask("POST", "events/1/end")).body.holes));
    const program = show.mixcast("archive", "export", "--data", show.data, "--out", "all.ts");
    assert.equal(await program.exited, 1);
    assert.equal((await framesOf(show, "all.ts", "v:0")).length, 300);
  });

  story("is exported though the End comes between two variants' segments", async (show) => {
    const live = await listLive(show, 6, { seconds: 2 });
    live.countOf = (track, due) => Math.min(due, track === "v0" ? 1 : 2);
    const origin = await follow(show, live);
    await until("the lower variant is ahead", () => live.fetched.includes("/show/v1/index1.ts"));
    await sleep(500);
    await show.endEvent();
    await succeeds(origin);
    await succeeds(show.mixcast("archive", "export", "--data", show.data, "--out", "all.mp4"));
    const [[sent, kept], [lowerSent, lowerKept]] = await picturesIn(show);
    assert.deepEqual([kept.slice(0, 60), lowerKept], [sent.slice(0, 60), lowerSent.slice(0, 120)]);
  });

  story("keeps a fetched segment through a crash of the server", keepsWhatItHasFetched((_, origin) => origin.stop("SIGKILL")));

  story("and through one of mixcast-ingest", keepsWhatItHasFetched(async (show, origin) => {
    process.kill(Number(readFileSync(`/proc/${origin.child.pid}/task/${origin.child.pid}/children`, "utf8")), "SIGKILL");
    await show.endEvent();
    await succeeds(origin);
  }));

  story("keeps every variant's own pictures through a failover", async (show) => {
    const [live, pair] = [await listLive(show, 12), new Pair(show)];
    let from = Infinity;
    live.countOf = (_, due) => Math.max(due - from, 0);
    pair.startEtcd();
    pair.input = () => ["--input", live.url];
    for (const index of [0, 1]) await pair.start(index, "--no-port-mapping");
    from = live.due() + 2;
    await show.watch();
    const [primary, standby] = await pair.settled();
    await reaches(live, from + 7);
    await primary.stop("SIGKILL");
    await standby.says(/has stopped publishing/);
    await pair.start(primary.index, "--no-port-mapping");
    await until("End is 200", async () => (await new Api(standby.control).ask("POST", "events/1/end")).status === 200);
    for (const [sent, kept] of await picturesIn(show, `data${standby.index}`)) assert.deepEqual(kept, sent);
  });
});
