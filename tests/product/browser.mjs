// Headless Chromium, and what a person would see in it.
import { execSync } from "node:child_process";
import { createRequire } from "node:module";

import { until } from "./harness.mjs";

const { chromium } = createRequire(`${process.env.MIXCAST_BUILD}/product/`)("playwright-core");

// `page.troubles` gathers script errors, and requests to anywhere but the page's own address.
export async function openPage(show, url, viewport = { width: 1160, height: 900 }) {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  show.atEnd(() => browser.close());
  const page = await browser.newPage({ viewport });
  page.troubles = [];
  page.on("pageerror", (error) => page.troubles.push(error.message));
  page.on("request", (request) => {
    if (!request.url().includes(new URL(url).host) && !request.url().startsWith("data:")) page.troubles.push(request.url());
  });
  await page.goto(url);
  return page;
}

// Reads the test pattern's clock from the next picture shown, and returns how long ago that was, in ms.
// Null if no picture is shown within a second.
export function pictureAge(page) {
  return page.evaluate(() => {
    const BITS = 24;
    const video = document.querySelector("video");
    const read = (_, { expectedDisplayTime }) => {
      const canvas = new OffscreenCanvas(video.videoWidth, 16).getContext("2d");
      canvas.drawImage(video, 0, 0);
      const row = canvas.getImageData(0, 8, video.videoWidth, 1).data;
      let clock = 0;
      for (let bit = 0; bit < BITS; ++bit) {
        if (row[4 * Math.floor(((bit + 0.5) * video.videoWidth) / BITS)] > 128) clock += 2 ** bit;
      }
      const shownAt = Date.now() + Math.max(0, expectedDisplayTime - performance.now());
      return Math.round(shownAt - clock) % 2 ** BITS;
    };
    return new Promise((resolve) => {
      video.requestVideoFrameCallback((...frame) => resolve(read(...frame)));
      setTimeout(() => resolve(null), 1000);
    });
  });
}

// Waits until the page shows pictures that were made from now on, no later than it should, and says so.
export async function untilLive(page, delayMs) {
  const from = Date.now();
  await until("the page shows fresh pictures on time", async () => {
    const age = await pictureAge(page);
    if (age === null || age > delayMs + 1000) throw new Error(`the picture's age is ${age}`);
    return Date.now() - age > from && (await page.textContent("#badge")) === "Live";
  });
}
