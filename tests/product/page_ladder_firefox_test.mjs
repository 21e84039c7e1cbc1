// A real x264 ladder through a real edge to a real Firefox.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, openInFirefox } from "./browser.mjs";
import { Show } from "./harness.mjs";
import { isolate } from "./internet.mjs";
import { judge, playsFromMesh, showsRung, TAPS } from "./ladder_page.mjs";
import { Stage } from "./ladder_stage.mjs";

isolate();

test("Firefox starts on the HTTP stream, goes over to the mesh, and loses no picture at a switch", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const stage = new Stage(show);
    await stage.broadcast();
    const edge = await stage.edge("one");
    const prefs = { "dom.securecontext.allowlist": new URL(edge.url).hostname };
    const page = await openInFirefox(show, edge.page, await stage.home(), { script: TAPS, prefs });
    await playsFromMesh(page);
    await showsRung(page, "large");
    const from = Date.now();
    for (const name of ["small", "large", "medium"]) {
      await page.$eval("#quality", (list, value) => Object.assign(list, { value }).dispatchEvent(new Event("change")), name);
      await showsRung(page, name);
    }
    // It gives decoded pictures as RGB, so only their numbers can be checked.
    const { lost, switches } = await judge(page);
    console.log(JSON.stringify({ switches }));
    assert.deepEqual([lost.filter(({ at }) => at > from), switches.filter(({ at }) => at > from).length], [[], 3]);
  }));
