// A real Chromium goes back in an event, at a real edge.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, says, untilHeard } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { assertNoScriptFailed, clickAt, FPS, isIn, lastShown, near, openFan, PAST_S, press, resumeEvent, shows, SLICE } from "./rewind.mjs";

async function keepsItsPlace(page) {
  await page.keyboard.press("k");
  await isIn(page, "paused");
  await sleep(3000);
  const before = await lastShown(page);
  const after = await shows(page, "any picture", Boolean, () => page.keyboard.press("k"));
  assert.ok(Math.abs(after.number - before.number) < 2 * FPS, `it paused at ${before.number}, and went on at ${after.number}`);
  console.log(`paused at picture ${before.number}, and went on at ${after.number}`);
  await isIn(page, "rewound");
}

test("a fan seeks, pauses, changes the quality, returns to live, and watches the replay", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    await resumeEvent(show, "--rewind-s", 3600, "--web", `${show.origin}:8080`);
    const edge = await startEdge(show, "edge");
    await edge.says(/serving viewers/);
    const page = await openFan(show, edge.url + new URL(show.page).hash);
    await isIn(page, "live");
    await until("the page is in the mesh", () => page.evaluate(() => window.peer?.status.state === "live"));

    await shows(page, "second 30", near(30), () => clickAt(page, 30));
    await says(page, "#badge", /^Not live$/);
    assert.match(await page.innerText("#not-live"), /^Not live · \d+:\d\d behind$/);
    await page.evaluate(() => (window.heard.samples = 0));
    await untilHeard(page);
    await shows(page, "the beginning", near(0), () => page.keyboard.press("Home"));
    await shows(page, "second 10", near(11), () => page.keyboard.press("ArrowRight"));
    await keepsItsPlace(page);

    await press(page, "#settings");
    assert.deepEqual(await page.$$eval("#language option", (all) => all.map(({ value }) => value)), ["eng", "fra"]);
    await shows(page, "the small rung of the past", ({ number, height }) => height === 80 && number < PAST_S * FPS, () => page.selectOption("#quality", "small"));
    await until("the page is still in the mesh", () => page.evaluate(() => window.peer.status.state === "live"));

    await shows(page, "a live picture", ({ number }) => number > PAST_S * FPS, () => press(page, "#go-live"));
    await says(page, "#badge", /^Live$/);
    await keepsItsPlace(page);

    await shows(page, "the beginning", near(0), () => page.keyboard.press("Home"));
    await show.endEvent();
    await isIn(page, "replay");
    const liveIsGone = sleep(6000); // Until then, a page that joins plays the last seconds.
    await page.keyboard.press("End");
    await says(page, "#headline", /has ended/);
    await shows(page, "the beginning", near(0), () => page.click("#replay"));
    await liveIsGone;
    const served = page.waitForResponse((answer) => answer.ok() && SLICE.test(answer.url()) && page.url() === show.page);
    await page.goto(show.page);
    await isIn(page, "replay");
    assert.ok((await served).url().startsWith(edge.url), "the edge has stayed for the replay");
    assertNoScriptFailed(page);
  }));
