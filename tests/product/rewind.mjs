// An event that has been on the air for a while, with a number in each picture, and a page that reads those back.
import assert from "node:assert/strict";
import { join } from "node:path";

import { openPage } from "./browser.mjs";
import { until } from "./harness.mjs";
import { makeLadder, numberOf } from "./ladder.mjs";
import { succeeds } from "./pair.mjs";

export const FPS = 30;
export const PAST_S = 60;
export const RUNGS = [
  { name: "large", width: 256, height: 144, kbps: 200 },
  { name: "small", width: 128, height: 80, kbps: 80 },
];
export const RUNG_FLAGS = RUNGS.flatMap(({ name }) => ["--rung", name]);
export const SLICE = /\/past\/.*\/\d+$/;
export const COPY = "-map 0:v -map 0:a -c copy -program st=0:st=2:st=3 -program st=1:st=2:st=3 -f mpegts";

// Fills the archive as if an origin had begun to read FFmpeg's output so many seconds ago.
export const recordPast = (show, words, seconds) =>
  succeeds(show.run("sh", ["-c", `ffmpeg -nostdin -v error ${words} - | ${join(process.env.MIXCAST_BUILD, "tests/record_past")} ${show.data} ${seconds}`]));

// Picture N of the past is N / FPS seconds into the event. The live ones have higher numbers.
export async function resumeEvent(show, ...flags) {
  await makeLadder(show, { seconds: 2 * PAST_S + 30, rungs: RUNGS, options: "-aac_coder fast" });
  await recordPast(show, `-i ladder.ts -t ${PAST_S} ${COPY}`, PAST_S);
  const input = `udp://${show.origin}:5000`;
  const origin = await show.broadcast("--input", input, "--upload-kbps", 50_000, "--no-port-mapping", ...RUNG_FLAGS, ...flags);
  show.ffmpeg(`-ss ${PAST_S} -re -i ladder.ts ${COPY} ${input}?pkt_size=1316`);
  return origin;
}

// Runs in the page. `shown` gets each picture that can be seen.
function watchPictures() {
  window.shown = [];
  (function look() {
    requestAnimationFrame(look);
    const surface = document.querySelector(".screen :is(canvas, video)");
    if (!surface || surface.readyState < surface.HAVE_CURRENT_DATA || surface.style.visibility === "hidden") return;
    const number = globalThis.numberOf(surface);
    if (number !== window.shown.at(-1)?.number) window.shown.push({ number, height: surface.videoHeight ?? surface.height, at: performance.now() });
  })();
}

export async function watchPicturesOf(page) {
  const script = `globalThis.numberOf = ${numberOf}; (${watchPictures})()`;
  await page.addInitScript(script);
  await page.evaluate(script);
  return page;
}

export const openFan = async (show, url, options) => watchPicturesOf(await openPage(show, url, options));

export const shownBy = (page) => page.evaluate(() => window.shown);
export const lastShown = async (page) => (await shownBy(page)).at(-1);

export const isIn = (page, state) =>
  until(`the page is ${state}`, async () => {
    const actual = await page.getAttribute("body", "data-state");
    if (actual !== state) throw new Error(`it is ${actual}`);
    return true;
  });

// Resolves to the first picture from now on for which `fits` holds.
export async function shows(page, what, fits, act = () => {}) {
  const from = (await shownBy(page)).length;
  await act();
  return until(`the page shows ${what}`, async () => {
    const shown = (await shownBy(page)).slice(from);
    if (!shown.some(fits)) throw new Error(`it shows ${JSON.stringify(shown.at(-1))}`);
    return shown.find(fits);
  });
}

// As a person would, it first wakes the buttons.
export async function press(page, selector, options) {
  await until(`${selector} is there`, async () => {
    await page.mouse.move(200 + 50 * Math.random(), 100);
    return page.isVisible(selector);
  });
  await page.click(selector, await options?.());
}

// Clicks the timeline so many seconds into the event.
export const clickAt = (page, seconds) =>
  press(page, "#timeline", async () => {
    const { min, max, width } = await page.$eval("#timeline", ({ min, max, clientWidth }) => ({ min, max, width: clientWidth }));
    return { position: { x: 7 + ((width - 14) * (seconds - min)) / (max - min), y: 14 } };
  });

// A seek begins with a keyframe up to 2 s away.
export const near = (seconds) => (picture) => Math.abs(picture.number / FPS - seconds) <= 3;

// The numbers of the pictures that the page's decoder has put out. A busy machine may not draw them all.
export async function recordDecoded(page) {
  await page.evaluate(() => {
    window.decoded = [];
    window.VideoDecoder = class extends VideoDecoder {
      constructor({ output, error }) {
        const note = (frame) => {
          window.decoded.push(globalThis.numberOf(frame));
          output(frame);
        };
        super({ output: note, error });
      }
    };
  });
  return () => page.evaluate(() => window.decoded);
}

export function assertNoScriptFailed(page) {
  assert.deepEqual(page.troubles.filter((trouble) => !/^(blob:)?http/.test(trouble)), []);
}
