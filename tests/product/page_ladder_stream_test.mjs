// A real x264 ladder through a real edge to a real Chromium without UDP, whose downlink narrows and widens.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm } from "./browser.mjs";
import { Show } from "./harness.mjs";
import { isolate } from "./internet.mjs";
import { assertUnbroken, hearsPitch, judge, playsBehind, showsRung } from "./ladder_page.mjs";
import { NARROW_KBPS, Stage, WIDE_KBPS } from "./ladder_stage.mjs";

isolate();

test("on the HTTP stream, the page steps down and climbs back, unseen and unheard", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const stage = new Stage(show);
    await stage.broadcast();
    const page = await stage.fan(await stage.edge("one"), { udp: false });
    await showsRung(page, "large");
    await page.selectOption("#language", "fra", { force: true });
    await playsBehind(page, 3);

    const from = Date.now();
    page.home.setDownlink(NARROW_KBPS);
    await showsRung(page, "small", 8);
    page.home.setDownlink(WIDE_KBPS);
    await showsRung(page, "large", 30);
    await hearsPitch(page, 880);
    const record = await judge(page, stage.reference);
    assertUnbroken(record, from);
    assert.ok(record.seenShare > 0.97, `${record.seenShare} of the pictures were drawn`);
  }));
