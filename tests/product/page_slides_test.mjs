// An encoder that sends a picture only every few seconds, as a shared screen does, while its audio goes on.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, openPage, says, untilHeard } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";

const SLIDES_S = 24;
const LAST_LEVEL = 170;
const SECOND_LEVEL = 40; // Until the second slide has come, the first is a picture that has stopped.

// The brightness rises with each slide. After them comes white video.
function sendSlides(show, url) {
  const picture = `color=s=160x90:r=10,geq=lum='if(lt(T,${SLIDES_S}),40+6*T,235)':cb=128:cr=128,select='gte(t,${SLIDES_S})+not(mod(n,30))'`;
  const video = `-fps_mode passthrough -c:v libx264 -preset ultrafast -tune zerolatency -sc_threshold 0 -g 4`;
  show.ffmpeg(`-re -f lavfi -i ${picture} -re -f lavfi -i sine=r=48000 ${video} -c:a aac -max_interleave_delta 100000 -muxdelay 0 -pes_payload_size 0 -flush_packets 1 -f mpegts ${url}`);
}

// As the fan sees it: by a screenshot.
async function brightnessOn(page) {
  const png = await page.screenshot({ clip: { x: 400, y: 150, width: 1, height: 1 } });
  return page.evaluate(async (bytes) => {
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context.drawImage(await createImageBitmap(new Blob([Uint8Array.from(bytes)])), 0, 0);
    return context.getImageData(0, 0, 1, 1).data[0];
  }, [...png]);
}

const stateOf = (page) => page.getAttribute("body", "data-state");

async function watchSlides(page) {
  await says(page, "#badge", /^Live$/);
  await untilHeard(page);
  const [levels, states] = [new Set(), []];
  await until("the slides have given way to video", async () => {
    const [before, level, state] = [await stateOf(page), await brightnessOn(page), await stateOf(page)];
    if (level > 240) return true;
    const isAfterLast = [...levels].some((each) => each > LAST_LEVEL); // The player then opens afresh, under a spinner.
    if (!isAfterLast && before === "live" && state === "live" && !(levels.size === 0 && level < SECOND_LEVEL)) levels.add(level);
    states.push(state);
    await sleep(300);
  });
  assert.ok(levels.size >= 5, `it showed ${[...levels]}`);
  assert.ok([...levels].every((level, i, all) => i === 0 || Math.abs(level - all[i - 1] - 21) < 4), `it left one out: ${[...levels]}`);
  assert.ok(states.filter((state) => state === "live").length > 0.7 * states.length, String(states));
  await until("the video plays", () => page.$eval(".screen :is(video, canvas)", (surface) => surface.videoWidth !== 0 && !surface.poster));
}

test("both players show slides, call them live, and go on with video", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const input = `udp://${show.origin}:5000`;
    await show.broadcast("--input", input, "--no-port-mapping");
    const pages = await Promise.all([true, false].map((webCodecs) => openPage(show, show.page, { webCodecs })));
    sendSlides(show, `${input}?pkt_size=1316`);
    await Promise.all(pages.map(watchSlides));
  }));
