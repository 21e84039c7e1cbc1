// What real pages get is what the control room, the event's report and a site's `stats` say.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { hasWasm, launchChromium, openPage, says } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { isolate } from "./internet.mjs";
import { Rehearsal } from "./rehearsal.mjs";

isolate();
const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));

async function openPages(show, home, count, options = "") {
  const browser = await launchChromium(show, home);
  const pages = await Promise.all(Array.from({ length: count }, () => browser.newPage()));
  for (const page of pages) await page.goto(show.page + options);
  for (const page of pages) await says(page, "#badge", /^Live$/);
  return pages;
}

story("pages that stall on the origin's HTTP stream turn the badge, and that stream is in the origin's load", async (show) => {
  const event = await Rehearsal.open(show);
  const home = await event.internet.home({ udp: false });
  await openPages(show, home, 2);
  await until("both play, at the origin's cost", async () => {
    const { audience, samples: [{ origin_kbps, stream_kbps }] } = await event.api.get("status");
    return audience.playing === 2 && audience.by_http === 2 && origin_kbps > 1.8 * stream_kbps;
  });
  home.setDownlink(350);
  await until("the room tells of them", async () => {
    const { state, badge, audience } = await event.api.get("status");
    assert.deepEqual([state, /^Viewers/.test(badge), audience.viewers, audience.on_time < 0.8], ["failing", true, 2, true]);
    return true;
  });
});

story("a page joins a rehearsal, each fan is counted once through a break, and the report has it all after a restart", async (show) => {
  const event = await Rehearsal.open(show);
  const edge = await event.addEdge("paris", { region: "eu" });
  const crowd = event.addCrowd(await event.internet.home({ nat: "none" }), 3, "--no-upload", 0.3);
  const pages = await openPages(show, await event.internet.home({ nat: "none" }), 2, `?edge=https://${edge.home.ip}/`);
  await until("all five play, and are in the edge's mesh", async () => {
    const { audience, distribution } = await event.api.get("status");
    assert.deepEqual([audience.playing, distribution.edges[0].viewers], [5, 5]);
    return true;
  });

  await event.encoder.stop();
  await sleep(14_000);
  const { samples, audience } = await event.api.get("status?samples=12");
  assert.deepEqual([new Set(samples.map(({ viewers }) => viewers)), audience.stalled], [new Set([5]), 5]);
  await pages[1].goto("about:blank");
  await until("one has left", async () => (await event.api.get("status")).audience.viewers === 4, 10);
  assert.equal(await crowd.stop(), 0, crowd.err);

  const before = await until("the report has the break", () => event.api.get("events/1/report").then((report) => report.all.stalled_s > 50 && report));
  await event.api.ok("POST", "events/1/end");
  await event.origin.stop();
  await event.start();
  const report = await until("the report is there", () => new Api(show.control).get("events/1/report"));
  assert.deepEqual([report.event.state, report.all.peak_viewers, report.all.starts, report.all.played_s], ["ended", 5, 5, before.all.played_s]);
  assert.deepEqual(report.regions.map(({ name, peak_viewers }) => [name, peak_viewers]).at(-1), ["eu", 5]);
  assert.deepEqual(report.devices.map(({ name, peak_viewers }) => `${name} ${peak_viewers}`), ["computer 4", "phone 1"]);

  const room = await openPage(show, show.control);
  await says(room, "#ended code", /^mixcast archive export --data \S+ --event 1 --out event-1.mp4$/);
  assert.deepEqual(await room.locator("#ended button").allTextContents(), ["Copy"]);
  await room.goto(await room.$eval("#ended a", ({ href }) => href));
  await room.click("#splittings [value=edges]");
  await says(room, "#parts", /paris5\d+\.\d\d%/);
  assert.deepEqual([await room.locator("#charts canvas").count(), room.troubles.filter((url) => !url.startsWith("blob:"))], [8, []]);
});
