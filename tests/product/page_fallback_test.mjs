// When the page takes plain HLS, and when it leaves it.
import assert from "node:assert/strict";
import { createReadStream } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { hasWasm, launchChromium, says } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { broadcastLoop, serve } from "./sites.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));

async function playsHls(page) {
  await until("the page plays HLS", () => page.evaluate(() => document.querySelector("#hls")?.getVideoPlaybackQuality().totalVideoFrames > 15));
  await says(page, "#badge", /^Live$/);
  assert.ok(await page.isVisible("#plain"));
}

story("`broadcast`'s own HLS serves a fan behind a proxy that passes no endless answer, and an old iPhone", async (show) => {
  await broadcastLoop(show);
  const browser = await launchChromium(show);
  const [office, phone] = [await browser.newPage(), await browser.newPage()];
  await office.addInitScript("delete window.RTCPeerConnection");
  await office.route("**/stream/*", () => {});
  await phone.addInitScript("delete window.VideoDecoder, delete window.MediaSource");
  await Promise.all([office, phone].map((page) => page.goto(show.page).then(() => playsHls(page))));
  assert.equal(await phone.evaluate(() => window.peer), undefined);
});

story("an open page takes a fallback that goes on when all servers die, and leaves it when one is back", async (show) => {
  const cdn = await serve(show, ({ url }, answer) => {
    answer.setHeader("Access-Control-Allow-Origin", "*");
    createReadStream(join(show.folder, url.split("?")[0])).on("error", () => answer.writeHead(404).end()).pipe(answer);
  });
  const start = () => broadcastLoop(show, "--fallback", cdn, "--rewind-s", 600);
  const origin = await start();
  await show.makeClip("own.ts", 2);
  const packager = show.ffmpeg("-re -stream_loop -1 -i own.ts -c copy -f hls -hls_time 1 -hls_flags temp_file -master_pl_name live.m3u8 -b:v 400k media.m3u8");
  const page = await (await launchChromium(show)).newPage();
  await page.goto(show.page);
  await says(page, "#badge", /^Live$/);
  await until("the fallback has chunks", async () => (await (await fetch(`${cdn}media.m3u8`)).text()).match(/EXTINF/g)?.length > 3);

  packager.child.kill("SIGSTOP");
  await Promise.all([origin.stop("SIGKILL"), origin.encoder.stop("SIGKILL")]);
  for (let tries = 0; tries < 2; ++tries) await page.waitForResponse(/media\.m3u8/);
  await sleep(500);
  assert.match(await page.textContent("#headline"), /right back/, "a fallback that has stopped too has only old video");
  packager.child.kill("SIGCONT");
  await playsHls(page);
  assert.equal(await page.getAttribute("#screen", "data-past"), "hidden");

  await start();
  await until("the page has left HLS", async () => (await page.isHidden("#plain")) && (await page.textContent("#badge")) === "Live");
});
