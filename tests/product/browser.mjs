// Headless Chromium, and what a person would see in it.
import { execSync } from "node:child_process";
import { createRequire } from "node:module";

import { until } from "./harness.mjs";
import { installProbe, pictureAge } from "./probe.mjs";

export { pictureAge };

const { chromium } = createRequire(`${process.env.MIXCAST_BUILD}/product/`)("playwright-core");

// `page.troubles` gathers script errors, and requests to anywhere but the page's own address.
export async function openPage(show, url, { viewport = { width: 1160, height: 900 }, webCodecs = true } = {}) {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  show.atEnd(() => browser.close());
  const page = await browser.newPage({ viewport });
  await installProbe(page);
  if (!webCodecs) await page.addInitScript(() => delete window.VideoDecoder);
  page.troubles = [];
  page.on("pageerror", (error) => page.troubles.push(error.message));
  page.on("request", (request) => {
    if (!request.url().includes(new URL(url).host) && !request.url().startsWith("data:")) page.troubles.push(request.url());
  });
  await page.goto(url);
  return page;
}

// As a person would, it first clicks if the browser wants that.
export function untilHeard(page) {
  return until("there is sound", async () => {
    if (await page.isVisible("#unmute")) await page.click("#unmute", { timeout: 1000 });
    return page.evaluate(() => window.heard.samples > 0 || document.querySelector("video")?.webkitAudioDecodedByteCount > 0);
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
