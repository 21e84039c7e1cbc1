// The menus for quality, language and captions, in real Chromium: by keyboard, by finger, and through the component.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { hasWasm, launchChromium, says } from "./browser.mjs";
import { popOn, rollUpInCc3, withCaptions } from "./captions.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { RUNG_FLAGS, RUNGS } from "./ladder.mjs";
import { assertUnbroken, CHROMIUM, hearsPitch, judge, openLadderPage, playsFromMesh, prepareLadder, sendLadder, showsRung } from "./ladder_page.mjs";

const PHONE = { viewport: { width: 360, height: 700 }, isMobile: true, hasTouch: true, userAgent: "Android Mobile" };
const PERIOD = 60; // Pictures, after which the next caption begins.
const CAPTIONS = Array.from({ length: 8 }, (_, i) => popOn("[crowd cheering]", `This is caption ${i} <b>`));

async function addCaptions(show) {
  const fields = [CAPTIONS, CAPTIONS.map(() => rollUpInCc3("Bonjour"))].map((each) => each.flatMap((pairs) => Array.from({ ...pairs, length: PERIOD })));
  for (const rung of RUNGS.keys()) {
    const file = join(show.folder, `${rung}.ts`);
    assert.equal(await show.ffmpeg(`-i ladder.ts -map 0:v:${rung} -c copy ${file}`).exited, 0);
    writeFileSync(file, withCaptions(readFileSync(file), fields));
  }
  assert.equal(await show.ffmpeg("-i 0.ts -i 1.ts -i 2.ts -map 0 -map 1 -map 2 -c copy -y loop.mp4").exited, 0);
}

const shoot = (page, name) => process.env.SCREENSHOTS && page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
const offered = (page, id) => page.locator(`#${id} option`).allTextContents();

async function byKeyboard(page, reference) {
  const press = async (...keys) => { for (const key of keys) await page.keyboard.press(key); };
  await playsFromMesh(page);
  await showsRung(page, "large");
  await until("it offers captions", async () => (await offered(page, "captions")).join() === "Off,CC1,CC3");
  assert.deepEqual([await offered(page, "language"), await page.textContent("#caption-rows")], [["English", "Français"], ""]);
  const from = Date.now();
  await press("s", "s");
  await showsRung(page, "small");
  await press("ArrowUp");
  await showsRung(page, "medium");
  await press("Tab", "ArrowDown");
  await hearsPitch(page, 880);
  await press("Tab", "ArrowDown");
  await says(page, "#caption-rows", /cheering.*This is caption \d <b>/);
  await shoot(page, "desktop");
  await press("Escape", "c");
  await says(page, "#caption-rows", /Bonjour/);
  assert.ok(await page.isHidden("#quality"));
  assertUnbroken(await judge(page, reference), from);
}

async function captionsAreOnTime(page) {
  await page.selectOption("#captions", "CC1", { force: true });
  await says(page, "#caption-rows", /caption/);
  const [text, number] = await page.evaluate((rows = document.querySelector("#caption-rows")) =>
    new Promise((resolve) => new MutationObserver(() => resolve([rows.textContent, window.shown.findLast((each) => each.hash).number])).observe(rows, { childList: true })));
  const late = number - PERIOD * text.match(/\d/)[0] - (CAPTIONS[0].length - 2);
  assert.ok(late >= -3 && late <= 9, `a caption came ${late} pictures late`);
}

async function onAPhone(page, reference) {
  await showsRung(page, "medium");
  await page.tap("#screen", { position: { x: 30, y: 30 } });
  await page.tap("#settings");
  await page.selectOption("#captions", "CC1");
  await says(page, "#caption-rows", /caption/);
  await shoot(page, "phone-menu");
  const screen = await page.locator("#screen").boundingBox();
  for (const id of ["quality", "language", "captions", "steady"]) {
    const { x, y, height } = await page.locator(`#${id}`).boundingBox();
    assert.ok(x > 0 && y >= screen.y && y + height < screen.y + screen.height, id);
  }
  await page.tap("#screen", { position: { x: 10, y: 30 } });
  await shoot(page, "phone");

  const from = Date.now();
  const setHidden = (value) => page.evaluate((hidden) => void Object.defineProperty(document, "hidden", { value: hidden, configurable: true }), value);
  await setHidden(true);
  await until("the hidden tab takes only the audio", () => page.evaluate(() => window.peer.status.rung === "audio" && Date.now() - window.decoded.at(-1).at > 2500));
  await hearsPitch(page, 440);
  await setHidden(false);
  await page.setViewportSize({ width: 700, height: 360 });
  await showsRung(page, "large");
  assertUnbroken({ ...(await judge(page, reference)), lost: [], freezes: [], switches: [] }, from);
}

async function inTheComponent(show, browser) {
  const script = readFileSync(new URL("../../web/component/index.js", import.meta.url));
  const html = `<meta name="viewport" content="width=device-width"><script type="module">${script}</script><mixcast-player src="${show.page}" quality="small" language="fra"></mixcast-player>`;
  const site = createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(html));
  await once(site.listen(0, show.newHost()), "listening");
  show.atEnd(() => site.close().closeAllConnections());
  const page = await openLadderPage(browser, `http://${site.address().address}:${site.address().port}/`, PHONE);
  const player = await page.waitForSelector("mixcast-player");
  const reports = (expected) => until("the component reports it", async () => !assert.deepEqual(await player.evaluate((element, names) => Object.fromEntries(names.map((name) => [name, element[name]])), Object.keys(expected)), expected));
  await reports({ rung: "small", qualities: ["auto", "large", "medium", "small", "audio"], language: "fra", languages: ["eng", "fra"], captionChannels: ["off", "CC1", "CC3"] });
  const frame = page.frames()[1];
  await hearsPitch(frame, 880);
  await player.evaluate((element) => new Promise((resolve) => Object.assign(element, { captions: "CC3", language: "eng" }).addEventListener("trackchange", () => resolve())));
  await says(frame, "#caption-rows", /Bonjour/);
  await frame.press("#screen", "s");
  await sleep(300).then(() => shoot(page, "embed"));
  await player.evaluate((element) => void (element.quality = "audio"));
  await reports({ state: "listening" });
  await hearsPitch(frame, 440);
  await page.close();
}

test("a fan chooses", { skip: !hasWasm }, (t) =>
  Show.of(async (show) => {
    const reference = await prepareLadder(show);
    await addCaptions(show);
    await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping", "--upload-kbps", 100_000, "--delay-ms", 1000, ...RUNG_FLAGS);
    sendLadder(show, [show.origin]);
    const browser = await launchChromium(show, undefined, CHROMIUM);
    const withPage = (name, options, ...stories) => t.test(name, async (context) => {
      const page = await openLadderPage(browser, show.page, options);
      context.after(() => page.close());
      for (const story of stories) await story(page, reference);
    });
    await withPage("by keyboard, with WebCodecs", {}, byKeyboard, captionsAreOnTime);
    await withPage("by keyboard, with Media Source", { lacks: "delete window.VideoDecoder" }, byKeyboard, captionsAreOnTime);
    await withPage("on a phone, whose size limits the rung", PHONE, onAPhone);
    await t.test("through the component", () => inTheComponent(show, browser));
    await t.test("on the page of `watch`", async () => {
      const page = await openLadderPage(browser, (await show.watch("--no-port-mapping")).url);
      await page.selectOption("#quality", "medium", { force: true });
      await showsRung(page, "medium");
    });
  }));
