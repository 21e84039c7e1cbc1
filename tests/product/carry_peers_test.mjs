// Whatever a carried event's other viewers do, a site's player gets the packager's bytes in time.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { hasWasm, launchChromium } from "./browser.mjs";
import { startViewer } from "./edges.mjs";
import { MIXCAST, Show, until } from "./harness.mjs";
import { buildSite, Fan } from "./own_player.mjs";
import { hasPacked, makeLadderClip, pack, startNginx } from "./packager.mjs";

const STEADY_POLLUTER = 5; // In lab/hostile/behavior.h.
const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));
const all = (fans, act) => Promise.all(fans.map(act));

/** @type {(show: Show, uploadKbps: number, startPeer: (index: number) => any) => Promise<{fans: Fan[], peers: any[]}>} The origin's uplink has little room beyond the peers that come first. */
async function behindPeers(show, uploadKbps, startPeer) {
  await makeLadderClip(show, "show.mp4", 8);
  pack(show, "-re -stream_loop -1 -i show.mp4");
  const master = `${(await startNginx(show)).url}live/v0/index.m3u8`;
  await hasPacked(show, 1);
  await show.broadcast("--carry", master, "--upload-kbps", uploadKbps, "--no-port-mapping");
  const peers = [0, 1].map(startPeer);
  const [site, browser] = await Promise.all([buildSite(show, master), launchChromium(show), hasPacked(show, 7)]);
  return { peers, fans: [await Fan.at(browser, site, "hls.js"), await Fan.at(browser, site, "shaka")] };
}

async function expectUnharmed(show, fans) {
  await all(fans, (fan) => fan.takesFromMesh());
  await all(fans, (fan) => fan.assertExact(show));
  await all(fans, (fan) => fan.assertSmooth());
}

story("peers that poison the mesh change no byte, and cause no stall", async (show) => {
  const { fans } = await behindPeers(show, 2500, () => {
    const [tracker, channel] = show.link.split("/").slice(2);
    const place = ["--channel", channel, "--tracker", tracker, "--listen", `${show.newHost()}:7000`, "--output", "/dev/null"];
    return show.run(join(MIXCAST, "../mixcast-lab"), ["peer", "--behavior", STEADY_POLLUTER, ...place]);
  });
  await until("a fan has met poison", async () => (await all(fans, (fan) => fan.viewer())).some((status) => status?.poisoned > 0), 60);
  await expectUnharmed(show, fans);
});

story("the death of every peer that feeds a fan causes no stall", async (show) => {
  // With room for a third copy, the origin may feed a fan all by itself.
  const { fans, peers } = await behindPeers(show, 1500, (index) => startViewer(show, `peer${index}`).program);
  const isFedByPeers = async (fan) => (await fan.viewer())?.peer_bytes > 200_000;
  await until("peers feed both fans", async () => (await all(fans, isFedByPeers)).every(Boolean), 60);
  assert.deepEqual(await all(peers, (peer) => peer.stop("SIGKILL")), ["SIGKILL", "SIGKILL"]);
  await expectUnharmed(show, fans);
});
