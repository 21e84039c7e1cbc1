// Who gets a carried event from the mesh, and who stays with the CDN.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { hasWasm, launchChromium, says } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { buildSite, Fan } from "./own_player.mjs";
import { hasPacked, makeLadderClip, pack, startNginx } from "./packager.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));
const all = (fans, act) => Promise.all(fans.map(act));

story("byte ranges of fMP4 with its audio apart are carried, but not to a fan without a ticket, nor once the mesh is switched off", async (show) => {
  await makeLadderClip(show, "show.mp4", 8);
  pack(show, "-re -stream_loop -1 -i show.mp4", { isAudioApart: true, listed: 0, flags: "single_file", options: "-hls_segment_type fmp4" });
  const cdn = await startNginx(show);
  await show.broadcast("--carry", `${cdn.url}live/master.m3u8`, "--tickets", "--upload-kbps", 40_000, "--no-port-mapping");
  const [site, browser] = await Promise.all([buildSite(show, `${cdn.url}live/master.m3u8`), launchChromium(show), hasPacked(show, 7)]);
  const fans = [await Fan.at(browser, site, "hls.js", await show.ticket()), await Fan.at(browser, site, "shaka", await show.ticket())];
  const stranger = await Fan.at(browser, site, "hls.js");
  await all(fans, (fan) => fan.takesFromMesh(6));
  await until("the stranger is refused", async () => (await stranger.look()).state === "refused");
  assert.equal((await stranger.look()).receivedBytes, 0);
  const api = new Api(show.control);
  await until("the organizer sees both fans", async () => (await api.get("status")).samples.at(-1).viewers === 2);
  const report = await until("the report has their time", () => api.get("events/1/report").then((got) => got.all.played_s > 0 && got.all));
  assert.deepEqual([report.delay_mean_ms, report.delay_p50_ms], [null, null]);

  await api.ok("PATCH", "delivery", { mesh_percent: 0 });
  await all(fans, (fan) => until("it is off", async () => (await fan.look()).state === "off"));
  const received = () => all(fans, async (fan) => (await fan.look()).receivedBytes);
  const atSwitch = await received();
  await all(fans, (fan) => fan.takesFromCdn(8));
  assert.deepEqual(await received(), atSwitch);
  await all([...fans, stranger], (fan) => fan.assertExact(show));

  await stranger.page.goto(show.page);
  await says(stranger.page, "#headline", /organizer’s site/);
});
