// Real Chromiums play a real x264 ladder, with UDP and without, while servers change and die.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { hasWasm } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { isolate } from "./internet.mjs";
import { assertUnbroken, hearsPitch, judge, playsBehind, playsFromMesh, showsRung } from "./ladder_page.mjs";
import { Stage } from "./ladder_stage.mjs";

isolate();

const LONGEST_FAILOVER_MS = 3000;

// Resolves to each page's record, once all that it held before has been played.
async function afterwards(stage, pages) {
  await sleep(5000);
  for (const page of pages) await Promise.all([showsRung(page, "large", 25), hearsPitch(page, 440)]);
  return Promise.all(pages.map((page) => judge(page, stage.reference)));
}

test("an edge's death and a handover go unnoticed, and a failover shows no wrong picture", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const stage = new Stage(show);
    const pair = await stage.broadcastInPair();
    const first = await stage.edge("first");
    await stage.edge("second");
    const pages = [await stage.fan(first), await stage.fan(first, { udp: false })];
    await playsFromMesh(pages[0]);
    for (const page of pages) await playsBehind(page, 2.5);

    const from = Date.now();
    const [, standby] = await pair.settled();
    await new Api(standby.control).elect("handover");
    await until("the standby acts", async () => (await standby.room()).standby.acting);
    for (const record of await afterwards(stage, pages)) assertUnbroken(record, from);

    await first.stop("SIGKILL");
    for (const record of await afterwards(stage, pages)) assertUnbroken(record, from);

    await (await pair.settled())[0].stop("SIGKILL");
    for (const { lost, freezes, silences } of await afterwards(stage, pages)) {
      const total = (list) => list.filter(({ at }) => at > from).reduce((sum, { count, ms = (count * 1000) / 30 }) => sum + ms, 0);
      console.log(`the failover cost ${total(lost)} ms of pictures, ${total(freezes)} ms of freezes and ${total(silences)} ms of audio`);
      assert.ok([lost, freezes, silences].every((list) => total(list) < LONGEST_FAILOVER_MS));
    }
  }));

test("without edges, a page without UDP goes on at the standby when its own server dies", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const stage = new Stage(show);
    const pair = await stage.broadcastInPair();
    const [primary] = await pair.settled();
    const url = `http://${pair.hosts[primary.index]}:7700/`;
    const page = await stage.fan({ url, page: url + new URL(show.page).hash }, { udp: false });
    await showsRung(page, "large");
    await primary.stop("SIGKILL");
    const [{ freezes }] = await afterwards(stage, [page]);
    assert.deepEqual(freezes.filter(({ ms }) => ms > LONGEST_FAILOVER_MS), []);
  }));
