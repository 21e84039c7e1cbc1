// A site's own players take its HLS through the mesh: with AES-128, ads, signed addresses and tickets, and while mixcast dies.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { basename, join } from "node:path";
import { test } from "node:test";

import { hasWasm, launchChromium } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { buildSite, Fan } from "./own_player.mjs";
import { hasPacked, makeLadderClip, pack, segmentsPacked, startNginx, underAes } from "./packager.mjs";
import { serve } from "./sites.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));
const all = (fans, act) => Promise.all(fans.map(act));
const AD_SEGMENTS = 3;

// Stitches an ad into the viewers' playlists, from the segment `ad.from` on, and signs each address anew.
function stitched(show, path, ad) {
  const text = readFileSync(join(show.folder, "hls", path), "utf8");
  const [first, key] = [Number(text.match(/SEQUENCE:(\d+)/)[1]), text.match(/#EXT-X-KEY.*/)[0]];
  const seams = [ad.from, ad.from + AD_SEGMENTS];
  const entries = [...text.matchAll(/(#EXTINF.*)\n(.*)/g)].map(([, duration, file], i) => {
    const isAd = first + i >= seams[0] && first + i < seams[1];
    const seam = seams.includes(first + i) && i > 0 ? "#EXT-X-DISCONTINUITY\n" : "";
    return `${seam}${isAd ? "#EXT-X-KEY:METHOD=NONE" : key}\n${duration}\n${isAd ? path.replace("live", "ad").replace("index.m3u8", "") : ""}${file}?signed=${first + i}`;
  });
  return `#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${first}\n#EXT-X-DISCONTINUITY-SEQUENCE:${seams.filter((seam) => seam <= first).length}\n${entries.join("\n")}\n`;
}

story("hls.js and Shaka get the packager's bytes across an ad break and a change of quality, and do not stall when a peer and then every server dies", async (show) => {
  await Promise.all([makeLadderClip(show, "show.mp4", 8), makeLadderClip(show, "ad.mp4", 2 * AD_SEGMENTS, { picture: "smptebars" })]);
  pack(show, "-re -stream_loop -1 -i show.mp4", { options: underAes(show) });
  const ad = { from: Infinity };
  const stitcher = await serve(show, ({ url }, answer) => answer.setHeader("Content-Type", "application/vnd.apple.mpegurl").end(stitched(show, url, ad)));
  const packager = await startNginx(show, "location = /entry { return 302 /live/master.m3u8; }");
  const cdn = await startNginx(show, `location ~ index.m3u8 { proxy_pass ${stitcher.slice(0, -1)}; } location ~ \\.ts$ { if ($arg_signed = "") { return 403; } }`);
  const start = () => show.broadcast("--carry", `${packager.url}entry?secret=s3cret`, "--tickets", "--upload-kbps", 40_000, "--no-port-mapping");
  const origin = await start();
  const edge = await startEdge(show, "one", "--ticket", await show.ticket("--relay"));
  const [site, browser] = await Promise.all([buildSite(show, `${cdn.url}live/master.m3u8`), launchChromium(show), hasPacked(show, 7)]);
  const fans = [];
  for (const player of ["hls.js", "shaka", "hls.js"]) fans.push(await Fan.at(browser, site, player, await show.ticket()));
  await all(fans, (fan) => fan.page.evaluate(() => window.choose(270)));
  await all(fans, (fan) => fan.takesFromMesh());
  await all(fans, (fan) => until("its viewer plays", async () => (await fan.viewer()).state === "live"));

  // The ad's files have the names of the show's, which the mesh goes on carrying.
  const from = segmentsPacked(show) + 3;
  await pack(show, "-i ad.mp4", { folder: "ad", options: `-start_number ${from}` }).exited;
  assert.ok(segmentsPacked(show) <= from);
  ad.from = from;
  await hasPacked(show, from + AD_SEGMENTS + 1);
  await all(fans, (fan) => fan.page.evaluate(() => window.choose(180)));
  await all(fans, (fan) => until("it shows the lower quality", async () => (await fan.look()).height === 180));
  await all(fans, (fan) => fan.takesFromMesh());

  const peer = fans.pop();
  await peer.assertExact(show);
  (await peer.page.context().newCDPSession(peer.page)).send("Page.crash").catch(() => {});
  await all(fans, (fan) => fan.takesFromMesh(2));
  await Promise.all([origin.stop("SIGKILL"), edge.stop("SIGKILL")]);
  await all(fans, (fan) => fan.takesFromCdn(5));
  await start();
  await all(fans, (fan) => fan.takesFromMesh(2));
  for (const fan of fans) {
    const ads = (await fan.assertExact(show)).filter((path) => path.startsWith("/ad/"));
    assert.equal(new Set(ads.map((path) => basename(path))).size, AD_SEGMENTS);
    await fan.assertSmooth();
  }
  assert.doesNotMatch(origin.out + origin.err, /s3cret/);
});
