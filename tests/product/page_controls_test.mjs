// The player's keys and buttons, in real Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm } from "./browser.mjs";
import { Show, sleep } from "./harness.mjs";
import { assertNoScriptFailed, clickAt, isIn, lastShown, near, openFan, resumeEvent, shows } from "./rewind.mjs";

async function seeksWhilePaused(page) {
  await page.keyboard.press("k");
  await isIn(page, "paused");
  for (const seconds of [40, 20]) await shows(page, `second ${seconds}`, near(seconds), () => clickAt(page, seconds));
  await sleep(5000);
  const still = await lastShown(page);
  assert.ok(near(20)(still), `it has played on to picture ${still.number}`);
  await isIn(page, "paused");
  assert.ok(near(20)(await shows(page, "any picture", Boolean, () => page.keyboard.press("k"))));
  await isIn(page, "rewound");
}

async function setsVolumeByArrows(page) {
  await page.setViewportSize({ width: 800, height: 1400 });
  await page.keyboard.press("ArrowDown");
  await page.press("#pause", "ArrowDown");
  assert.equal(await page.$eval("#volume", () => JSON.parse(localStorage.getItem("mixcast-volume"))), 0.9);
}

async function keepsButtonsWhenNarrow(page) {
  await shows(page, "second 20", near(20), () => clickAt(page, 20));
  for (const width of [240, 280, 320, 350, 380]) {
    const outside = await page.$eval("#screen", (screen, pixels) => {
      screen.style.width = `${pixels}px`;
      return [...screen.querySelectorAll(".controls > button")].filter((button) => button.getBoundingClientRect().right > screen.getBoundingClientRect().right).map(({ id }) => id);
    }, width);
    assert.deepEqual(outside, [], `at ${width} px`);
    assert.ok((await page.isVisible("#full-screen")) && (await page.isVisible("#go-live")));
  }
}

test("a fan uses the controls", { skip: !hasWasm }, (t) =>
  Show.of(async (show) => {
    await resumeEvent(show, "--rewind-s", 3600);
    const withPage = (name, story, options) => t.test(name, async (context) => {
      const page = await openFan(show, show.page, options);
      context.after(() => page.close());
      await isIn(page, "live");
      await story(page);
      assertNoScriptFailed(page);
    });
    await withPage("a seek while paused shows its picture, and stays paused", seeksWhilePaused);
    await withPage("a seek while paused does the same with Media Source", seeksWhilePaused, { webCodecs: false });
    await withPage("the arrows set the volume wherever they have no other use", setsVolumeByArrows);
    await withPage("a narrow player has room for its buttons behind live", keepsButtonsWhenNarrow);
  }));
