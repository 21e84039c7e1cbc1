// What a fan reads and does on the watch page, from before the event until after it.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, launchChromium, pictureAge, says, untilHeard } from "./browser.mjs";
import { getJson, Show, until } from "./harness.mjs";
import { installProbe } from "./probe.mjs";

const LAPTOP = { width: 1366, height: 640 }; // What a browser leaves of 1366 x 768.
const JARGON = /keyframe|tracker|neighbor|origin|segment|mesh/i;

// One browser. `told` gathers every text that any of its tabs has laid over the picture, however briefly.
async function fanAt(show) {
  const context = await (await launchChromium(show)).newContext({ viewport: LAPTOP });
  const told = new Set();
  await installProbe(context);
  await context.exposeFunction("noteTold", (text) => told.add(text));
  await context.addInitScript(() => {
    const note = () => window.noteTold(document.querySelector("#curtain")?.textContent.trim().replace(/\s+/g, " "));
    new MutationObserver((changes) => changes.some(({ target }) => target.closest?.("#curtain")) && note()).observe(document, { subtree: true, childList: true });
  });
  context.on("weberror", (error) => assert.fail(error.error()));
  const open = async (url) => {
    const page = await context.newPage();
    await page.goto(url);
    return page;
  };
  return { open, told };
}

const moves = (page) => until("the picture moves", async () => (await page.textContent("#badge")) === "Live" && (await pictureAge(page)) !== null);

test("early, during a break, and too late, the page says so in the organizer's name and a fan's words", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await Promise.all([show.makeClip("clip.ts", 2), show.ffmpeg("-f lavfi -i testsrc2 -frames:v 1 poster.jpg").exited]);
    show.atEventEnd = [];
    const details = ["--title", "The Final", "--poster", "poster.jpg", "--starts-at", "2999-06-01T19:00+02:00"];
    const origin = await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--delay-ms", 1000, ...details);
    const fan = await fanAt(show);
    const page = await fan.open(show.page.replace("title=The", "title=Forged"));
    await says(page, "#headline", /^Starts in \d+ days$/);
    assert.deepEqual([await page.title(), await page.textContent("#title")], ["The Final", "The Final"]);
    await until("the poster shows", () => page.$eval("#poster", (image) => image.naturalWidth === 320 && image.checkVisibility()));
    for (const id of ["#screen", "#sharing", "#privacy"]) {
      const { y, height } = await page.locator(id).boundingBox();
      assert.ok(y + height <= LAPTOP.height, `${id} is below the fold`);
    }

    const rtmp = `${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`;
    const encoder = show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -f flv ${rtmp}`);
    await moves(page);
    await says(page, "#viewers", /^1 watching$/);
    assert.ok(await page.isHidden("#behind"));
    // It has begun early, so a newcomer is not told to come back later.
    const announced = () => getJson(`${show.page.split("#")[0]}${show.link.match(/[0-9a-f]{64}/)}/event.json`);
    await until("the start time is withdrawn", async () => (await announced()).starts_at === "", 10);

    await encoder.stop();
    await says(page, "#headline", /right back/);
    await says(page, "#reason", /./);
    assert.match(await page.textContent("#headline"), /right back/);
    await until("the site knows of the break", async () => (await announced()).interrupted, 10);
    await page.reload();
    await says(page, "#headline", /right back/);

    await show.endEvent();
    await says(page, "#headline", /has ended/);
    assert.ok(await page.isHidden("#stats"));
    await origin.says(/tells latecomers/);
    await says(await fan.open(`${show.page.split("?")[0]}.`), "#headline", /has ended/);
    assert.doesNotMatch([...fan.told].join("\n"), JARGON);
    assert.equal(await origin.stop(), 0);
  }));

test("a reload keeps the ticket, and the buttons, the keys and the switch work", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 2);
    const origin = await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--tickets");
    show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -f flv ${await origin.printed("OBS server")}/${await origin.printed("OBS stream key")}`);
    const fan = await fanAt(show);
    const link = await show.ticket("--link", show.page);
    const page = await fan.open(link);
    await moves(page);

    // As if its goodbye were lost.
    await page.evaluate(() => (window.peer.leave = () => {}));
    await page.reload();
    await moves(page);
    assert.doesNotMatch([...fan.told].join("\n"), /ticket/);
    const second = await fan.open(link);
    await says(second, "#detail", /in use by another viewer/);
    await second.close();

    await page.evaluate(() => (window.peerBefore = window.peer));
    await page.uncheck("#sharing");
    await says(page, "#upload", /Off/);
    assert.ok(await page.evaluate(() => window.peer === window.peerBefore), "the switch made it join again");

    await untilHeard(page);
    const button = (name) => page.getByRole("button", { name: new RegExp(`^${name} `) });
    await page.click("#screen");
    await page.keyboard.press("m");
    await button("Unmute").click();
    await page.keyboard.press("ArrowDown");
    assert.equal(await page.inputValue("#volume"), "0.95");

    await page.keyboard.press("Space");
    await says(page, "#badge", /Paused/);
    await button("Play").click();
    await moves(page);

    const isFull = (full) => until(`full screen is ${full}`, async () => full === (await page.evaluate(() => document.fullscreenElement !== null)));
    await page.keyboard.press("f");
    await isFull(true);
    await page.dblclick("#screen");
    await isFull(false);
  }));
