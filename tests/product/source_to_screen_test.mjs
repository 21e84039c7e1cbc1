// The page keeps up with the viewer. How closely is for bench/source_to_screen.mjs to say.
import assert from "node:assert/strict";
import { test } from "node:test";

import { openPage, pictureAge, untilLive } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";

const DELAY_MS = 1800;

async function staysLive(page) {
  await untilLive(page, DELAY_MS);
  const ages = [];
  for (const end = Date.now() + 10_000; Date.now() < end; await sleep(100)) {
    ages.push((await pictureAge(page)) ?? Infinity);
  }
  assert.ok(Math.max(...ages) <= DELAY_MS + 1000, `the pictures' ages were ${ages}`);
}

test("no picture is older than the playback delay plus 1 s", () =>
  Show.of(async (show) => {
    await show.broadcast("--input", "test", "--upload-kbps", 6000, "--delay-ms", DELAY_MS);
    await show.audience(8, "--max-upload", 6000);
    const viewer = await show.watch("--no-upload");
    const page = await openPage(show, viewer.url);
    await staysLive(page);

    // The viewer starts nearer to live, which leaves the page more than its second.
    await until("the viewer has settled", async () => (await viewer.status()).delay_ms >= DELAY_MS, 60);
    await staysLive(page);
  }));
