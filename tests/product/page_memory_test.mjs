// What a page keeps over a reload and through a break, in real Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, openPage, says } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { RUNG_FLAGS } from "./ladder.mjs";
import { prepareLadder, sendLadder } from "./ladder_page.mjs";

const story = (name, tell) =>
  test(name, { skip: !hasWasm }, () =>
    Show.of(async (show) => {
      await prepareLadder(show);
      await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping", "--upload-kbps", 50_000, "--rewind-s", 600, ...RUNG_FLAGS);
      await tell(show, sendLadder(show, [show.origin]));
    }));

const hasChosen = (page, quality) => until(`the menu has ${quality}`, async () => (await page.inputValue("#quality")) === quality);

story("the menu of `watch` has the program's rung, after `--rung` and after a reload", async (show) => {
  const watcher = await show.watch("--rung", "medium", "--no-port-mapping");
  const page = await openPage(show, watcher.url);
  await hasChosen(page, "medium");
  await page.selectOption("#quality", "audio", { force: true });
  await says(page, "#headline", /Audio only/);
  await page.reload();
  await says(page, "#headline", /Audio only/);
  await page.selectOption("#quality", "auto", { force: true });
  await until("it has a picture", () => page.isHidden("#curtain"));
});

story("a fan's mute and quality outlast a reload, and the past can be reached in a break", async (show, encoder) => {
  const page = await openPage(show, show.page);
  await hasChosen(page, "auto");
  await says(page, "#badge", /Live/);
  await page.selectOption("#quality", "small", { force: true });
  await page.click("#screen");
  await until("sound is on", async () => (await page.getAttribute("#mute", "title")).startsWith("Mute"));
  await page.keyboard.press("m");
  await page.reload();
  await hasChosen(page, "small");
  await says(page, "#badge", /Live/);
  await page.selectOption("#quality", "auto", { force: true });
  assert.deepEqual([await page.getAttribute("#mute", "title"), await page.isVisible("#unmute")], ["Unmute (M)", false]);

  await until("there is a past", () => page.$eval("#timeline", ({ max }) => max > 6));
  await encoder.stop();
  await says(page, "#headline", /right back/);
  await page.click("#back");
  await says(page, "#badge", /Not live/);
  await says(page, "#headline", /right back/);
});
