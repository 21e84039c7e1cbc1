// The watch page in Safari's engine, and in Chromium dressed as an iPhone.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, openPage, says } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { smallStampedSource } from "./probe.mjs";
import { openInWebKit } from "./webkit.mjs";

// Runs in the page. The wall clock that the picture on the screen carries, as probe.mjs stamps it.
function ageOnScreen() {
  const [video, bits] = [document.querySelector("video"), 24];
  const strip = Object.assign(document.createElement("canvas"), { width: video.videoWidth, height: video.videoHeight }).getContext("2d");
  strip.drawImage(video, 0, 0);
  const isSet = (bit) => strip.getImageData(((bit + 0.5) * video.videoWidth) / bits, 8, 1, 1).data[0] > 128;
  return (Date.now() - Array.from({ length: bits }, (_, bit) => isSet(bit) * 2 ** bit).reduce((sum, each) => sum + each)) % 2 ** bits;
}

// Null if the browser's own thread hangs before the first picture. GStreamer deadlocks so in about one start in seventy (journal/webkit.md).
async function startIn(show) {
  const page = await openInWebKit(show, show.page);
  const hasHung = (error) => (error.name === "TimeoutError" ? "hung" : Promise.reject(error));
  const look = () => page.evaluate(() => {
    if (!window.rates) document.addEventListener("ratechange", ({ target }) => window.rates.push(target.playbackRate), true);
    window.rates ??= [];
    return document.body.dataset.state === "live";
  });
  if ((await until("WebKit plays", () => look().catch(hasHung))) !== "hung") return page;
  console.log("WebKit has hung at its start.");
  return null;
}

function dressAsIphone() {
  Object.defineProperty(document, "fullscreenEnabled", { value: false });
  HTMLVideoElement.prototype.webkitEnterFullscreen = function () {
    window.fillsScreen = this.isConnected;
  };
}

test("Apple's browsers", { skip: !hasWasm }, (t) =>
  Show.of(async (show) => {
    const input = `udp://${show.origin}:5000`;
    show.atEventEnd = [];
    await show.broadcast("--input", input, "--no-port-mapping", "--rewind-s", 600);
    smallStampedSource(show, "libx264 -preset ultrafast -bf 2 -g 30", `${input}?pkt_size=1316`, { sound: "aac -ac 2", muxer: "" });

    await t.test("an iPhone plays in a <video>, which can fill its screen", async () => {
      const page = await openPage(show, "about:blank");
      await page.addInitScript(dressAsIphone);
      await page.goto(show.page);
      await says(page, "#badge", /^Live$/);
      await page.mouse.move(200, 200);
      await page.click("#full-screen", { timeout: 10_000 });
      assert.equal(await page.evaluate(() => window.fillsScreen), true);
      await page.close();
    });

    await t.test("WebKit plays at one pace, pauses, rewinds, and sees the end", async () => {
      const page = (await startIn(show)) ?? (await startIn(show));
      assert.ok(page, "WebKit has hung twice");
      const press = (key) => page.evaluate((key) => document.body.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true })), key);
      const shows = (what, badge, fits) =>
        until(`WebKit shows ${what}`, async () => {
          const [said, ageMs] = [await page.textContent("#badge"), await page.evaluate(ageOnScreen)];
          if (said !== badge || !fits(ageMs)) throw new Error(`it says ${said}, and the picture's age is ${ageMs}`);
          return true;
        });
      await shows("live video", "Live", (ms) => ms < 6000);
      await page.click("#screen");
      await until("one stream has played for 8 s, with sound", async () => {
        const { currentTime, muted } = await page.evaluate(() => (({ currentTime, muted }) => ({ currentTime, muted }))(document.querySelector("video")));
        if (muted || currentTime < 8) throw new Error(JSON.stringify({ currentTime, muted }));
        return true;
      });
      await shows("live video", "Live", (ms) => ms < 6000);
      assert.deepEqual(await page.evaluate(() => window.rates), []);

      await press("j");
      await shows("the past", "Not live", (ms) => ms > 8000 && ms < 30_000);
      await press("k");
      await says(page, "#badge", /^Paused$/);
      await page.evaluate(() => document.getElementById("go-live").click());
      await shows("live video again", "Live", (ms) => ms < 6000);
      await show.endEvent();
      await says(page, "#headline", /has ended/);
    });
  }));
