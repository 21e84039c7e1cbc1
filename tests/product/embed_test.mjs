// <mixcast-player> on another site, a link that is out of date, and the control room when `broadcast` is gone.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, openPage, says } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { broadcastLoop as broadcast, PHONE, visitSite } from "./sites.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));

story("a site gets the fan's figures as `stats`, and a break is a stall", async (show) => {
  await show.makeClip("clip.ts", 60);
  await show.broadcast("--input", `udp://${show.origin}:5000`, "--upload-kbps", 20_000, "--no-port-mapping");
  const encoder = show.ffmpeg(`-re -i clip.ts -c copy -f mpegts udp://${show.origin}:5000?pkt_size=1316`);
  const { player } = await visitSite(show, `src="${show.page}" muted`, PHONE);
  const next = () => player((element) => new Promise((resolve) => element.addEventListener("stats", () => resolve(element.stats), { once: true })));
  const playing = await until("it has played", () => next().then((stats) => stats.playedTime > 4 && stats.delay && stats));
  const kbps = playing.playedBytes / 125 / playing.playedTime;
  assert.ok(playing.startTime > 0 && kbps > 300 && kbps < 1200 && playing.serverBytes > playing.playedBytes / 2, JSON.stringify(playing));
  assert.deepEqual([playing.device, playing.peerBytes], ["phone", 0]);
  await encoder.stop();
  const stalled = await until("it has stalled", () => next().then((stats) => stats.stalledTime > playing.stalledTime + 2 && stats));
  assert.deepEqual([stalled.stalls > playing.stalls, stalled.delay, stalled.startTime], [true, null, playing.startTime]);
});

story("on a phone, a tap on faded buttons only shows them, and upload needs a tap on the switch itself", async (show) => {
  await broadcast(show);
  const { page, player, becomes, frame } = await visitSite(show, `src="${show.page}" muted`, PHONE);
  await becomes("live");
  const tap = async (selector) => {
    const { x, y, width, height } = await frame().locator(selector).boundingBox();
    await page.touchscreen.tap(x + width / 2, y + height / 2);
  };
  const hasFaded = () => frame().$eval("#screen", (screen) => screen.matches(".idle"));
  for (const selector of ["#sharing", "#mesh label", "#pause"]) {
    await until("the buttons have faded", hasFaded);
    await tap(selector);
    await until("the buttons show", async () => !(await hasFaded()), 5);
  }
  await tap("#mesh label");
  assert.deepEqual([await frame().isChecked("#sharing"), await player((element) => element.paused)], [false, false]);
  await tap("#sharing");
  await until("the switch is on", () => frame().isChecked("#sharing"), 5);
});

story("the component says that `broadcast` is down, and plays once it is back", async (show) => {
  await (await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping")).stop();
  const { player, becomes } = await visitSite(show, `src="${show.link}"`);
  await becomes("link");
  await player((element, link) => (element.src = link), show.page);
  await becomes("unreachable");
  await broadcast(show);
  await becomes("live");
});

story("a frame without storage keeps the fan's choices and seat, and a new ticket changes nothing else", async (show) => {
  await broadcast(show, "--tickets");
  const { page, player, becomes, frame } = await visitSite(show, `src="${show.page}?ticket=stale" ticket="${await show.ticket()}"`);
  await becomes("live");
  await frame().locator("#sharing").press("Space");
  for (let reloads = 0; reloads < 8; ++reloads) {
    await until("a tracker has seated it", () => frame().evaluate(() => window.peer?.status.state === "live"), 20);
    await page.reload();
    await becomes("live");
  }
  assert.equal(await frame().isChecked("#sharing"), false);

  await player((element) => (Object.assign(element, { volume: 0.2, muted: true }), element.pause()));
  await becomes("paused");
  await player((element, ticket) => (element.ticket = ticket), await show.ticket());
  await becomes("paused");
  assert.deepEqual(await player(({ volume, muted }) => [volume, muted]), [0.2, true]);
});

story("the component reports only what the event has, and keeps a place that is set early or paused at", async (show) => {
  await broadcast(show, "--tickets", "--rewind-s", 600);
  const { player, becomes } = await visitSite(show, `src="${show.page}" quality="720p" captions="CC1" muted`);
  await becomes("refused");
  await sleep(8000); // A seek to the last seconds goes to live.
  await player((element, ticket) => Object.assign(element, { currentTime: 0, ticket }), await show.ticket());
  await becomes("rewound");
  assert.deepEqual(await player(({ quality, captions }) => [quality, captions]), ["auto", "off"]);

  await player((element) => element.pause());
  await becomes("paused");
  const place = await player((element) => element.currentTime);
  await player((element, ticket) => (element.ticket = ticket), await show.ticket());
  await until("it has its place again", () => player(({ currentTime, state }, before) => state === "paused" && currentTime !== null && Math.abs(currentTime - before) <= 2, place));
});

story("a new ticket leaves a paused replay where it is", async (show) => {
  show.atEventEnd = [];
  const { encoder } = await broadcast(show, "--tickets", "--rewind-s", 600);
  const { player, becomes } = await visitSite(show, `src="${show.page}" ticket="${await show.ticket()}" muted`);
  await until("there is a past", () => player(({ duration }) => duration > 12));
  await show.endEvent();
  await encoder.stop();
  await becomes("ended");
  await player((element) => (element.currentTime = 5));
  await becomes("replay");
  await player((element) => element.pause());
  await becomes("paused");
  await sleep(6000); // Until then, a page that joins plays the last seconds.
  const place = await player((element) => element.currentTime);
  await player((element, ticket) => (element.ticket = ticket), await show.ticket());
  await until("it has its place again", () => player(({ currentTime, state }, before) => state === "paused" && currentTime !== null && Math.abs(currentTime - before) <= 2, place));
  await player((element) => element.play());
  await becomes("replay");
});

story("a link to an event that the server does not know says that it may be old", async (show) => {
  await broadcast(show);
  const page = await openPage(show, show.page.replace(/[0-9a-f]{64}/, "58".padEnd(64, "6")));
  await says(page, "#headline", /may be old/);
});

story("the control room shows no false figure after the end, nor when `broadcast` has died", async (show) => {
  show.atEventEnd = [];
  const first = await broadcast(show);
  const room = await openPage(show, show.control);
  await says(room, "#load", /%/);
  await Promise.all([first.stop("SIGKILL"), first.encoder.stop("SIGKILL")]);
  await says(room, "#warnings", /does not answer/);
  assert.deepEqual([await room.textContent("#load"), await room.textContent("#audience-note"), await room.isVisible("#end")], ["–", "", false]);

  await broadcast(show);
  await says(room, "#badge", /On air/);
  await show.endEvent();
  await says(room, "#notices", /has ended.*archive export/);
  assert.match(await room.textContent("#disk"), /^[1-9]/);
});
