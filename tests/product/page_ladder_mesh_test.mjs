// A real x264 ladder through a real edge's mesh to a real Chromium, whose downlink narrows and widens.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { isolate } from "./internet.mjs";
import { assertUnbroken, hearsPitch, judge, playsBehind, playsFromMesh, showsRung } from "./ladder_page.mjs";
import { NARROW_KBPS, Stage, WIDE_KBPS } from "./ladder_stage.mjs";

isolate();

const HANDOVER_S = 6; // LineBudget::kHandover.

// With less delay, the rest of the keyframe interval has begun to play when the downlink falls, and is lost.
test("in the mesh, a page that is 3 s behind steps down and climbs back, unseen and unheard", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const stage = new Stage(show);
    await stage.broadcast("--delay-ms", 3000);
    const edge = await stage.edge("one");
    const page = await stage.fan(edge);
    await playsFromMesh(page);
    await until("only the mesh carries the video", async () => (await edge.metric("http_streams")) === 0, HANDOVER_S);
    await showsRung(page, "large");
    await page.selectOption("#language", "fra", { force: true });
    await playsBehind(page, 3.3);

    const from = Date.now();
    assert.equal(await edge.metric("http_streams"), 0);
    page.home.setDownlink(NARROW_KBPS);
    await showsRung(page, "small", 8);
    page.home.setDownlink(WIDE_KBPS);
    await showsRung(page, "large");
    await hearsPitch(page, 880);
    const record = await judge(page, stage.reference);
    assertUnbroken(record, from);
    assert.ok(record.seenShare > 0.97, `${record.seenShare} of the pictures were drawn`);
  }));
