// <mixcast-player> plays the site's own HLS whenever mixcast cannot, or the organizer says so, and returns.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { hasWasm, launchChromium, says } from "./browser.mjs";
import { getJson, Show, sleep, until } from "./harness.mjs";
import { simpleHls } from "./packager.mjs";
import { broadcastLoop, visitSite } from "./sites.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));
const hlsJs = () => `(function () { ${readFileSync(join(process.env.MIXCAST_BUILD, "product/node_modules/hls.js/dist/hls.min.js"))} })()`;

async function plays({ player }, source) {
  const began = Date.now();
  await until(`it plays from ${source}`, () => player((element, wanted) => element.source === wanted && element.state === "live", source), 90);
  console.log(`${source} after ${Date.now() - began} ms`);
  const pictures = () => player(({ shadowRoot }) => shadowRoot.querySelector("video:not([hidden])")?.getVideoPlaybackQuality().totalVideoFrames);
  const before = await pictures();
  if (source === "fallback") await until("its picture moves", async () => (await pictures()) > before + 15);
  else assert.equal(before, undefined);
}

for (const [engine, script] of [["the browser's player", () => ""], ["hls.js", hlsJs]]) {
  story(`with ${engine}, it falls back when every server dies or is down at the start, and returns with the fan's volume`, async (show) => {
    const [{ url }, origin] = await Promise.all([simpleHls(show), broadcastLoop(show)]);
    const fan = await visitSite(show, `src="${show.page}" fallback="${url}" muted`, { script: script() });
    await plays(fan, "mixcast");
    await fan.player((element) => (element.volume = 0.3));
    await Promise.all([origin.stop("SIGKILL"), origin.encoder.stop("SIGKILL")]);
    await plays(fan, "fallback");
    assert.deepEqual(await fan.player(({ muted, volume, shadowRoot }) => [muted, volume, shadowRoot.querySelector("video").src.startsWith("blob:")]), [true, 0.3, engine === "hls.js"]);
    await fan.player((element) => (element.volume = 0.6));
    const late = await fan.openTab();
    await plays(late, "fallback");
    await late.page.close();

    await broadcastLoop(show);
    await plays(fan, "mixcast");
    await until("it has the volume", () => fan.player(({ muted, volume }) => muted && volume === 0.6));
  });
}

story("the API switches the mesh off and on in mid-event, and that outlasts a restart", async (show) => {
  const [{ url, packager }, origin] = await Promise.all([simpleHls(show), broadcastLoop(show, "--upload-kbps", 40_000)]);
  const api = new Api(show.control);
  assert.deepEqual(await api.get("delivery"), { mesh_percent: 100, browser_rtp: true });
  for (const mesh_percent of [-1, 101, 0.5, "10", null]) assert.equal(await api.refusal("PATCH", "delivery", { mesh_percent }), "invalid_value");
  const fan = await visitSite(show, `src="${show.page}" fallback="${url}" muted`);
  const plain = await (await launchChromium(show)).newPage();
  await plain.goto(show.page);
  await until("both are in the mesh", async () => (await Promise.all([plain, fan.frame()].map((page) => page.evaluate(() => window.peer?.status.state)))).every((state) => state === "live"));

  await api.ok("PATCH", "delivery", { mesh_percent: 0 });
  await plays(fan, "fallback");
  await until("no page has a worker", () => plain.workers().length + fan.page.workers().length === 0);
  await until("the plain page says why", () => plain.isVisible("#served"));
  await says(plain, "#badge", /^Live$/);
  await plain.close();
  const taken = () => fan.player(({ stats }) => stats.serverBytes);
  await until("the frame takes no video", async () => (await taken()) === (await sleep(2500).then(taken)));

  packager.child.kill("SIGSTOP");
  await plays(fan, "mixcast");
  packager.child.kill("SIGCONT");

  await Promise.all([origin.stop(), origin.encoder.stop()]);
  await broadcastLoop(show, "--upload-kbps", 40_000);
  assert.equal((await getJson(show.page.replace(/#.*\/(\w+).*/, "$1/event.json"))).mesh_percent, 0);
  await plays(fan, "fallback");
  await api.ok("PATCH", "delivery", { mesh_percent: 100 });
  await plays(fan, "mixcast");
});

story("a fan outside the share sees the show out, and no more of the site's HLS", async (show) => {
  show.atEventEnd = [];
  const [{ url }] = await Promise.all([simpleHls(show), broadcastLoop(show)]);
  await new Api(show.control).ok("PATCH", "delivery", { mesh_percent: 0 });
  const fan = await visitSite(show, `src="${show.page}" fallback="${url}" muted`, { script: hlsJs() });
  await plays(fan, "fallback");
  await show.endEvent();
  await fan.becomes("ended");
});

story("a fan whose ticket is refused does not get the fallback", async (show) => {
  const [{ url }] = await Promise.all([simpleHls(show), broadcastLoop(show, "--tickets")]);
  const { player, becomes } = await visitSite(show, `src="${show.page}" fallback="${url}" ticket="forged" muted`);
  await becomes("refused");
  await sleep(4000);
  assert.deepEqual(await player(({ state, source }) => [state, source]), ["refused", "mixcast"]);
});
