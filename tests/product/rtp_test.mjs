// Real Chromiums relay to each other by RTP, and go on by their data channels when that is cut or switched off.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { hasWasm, launchChromium } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { Internet, isolate, skip } from "./internet.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");
isolate();

const nft = (words) => execFileSync("sh", ["-ec", `PATH=$PATH:/usr/sbin nft ${words}`]).toString();

test("tabs take RTP while it works and is allowed, and relay either way", () =>
  Show.of(async (show) => {
    const internet = new Internet(show, { roundTripMs: 40, loss: 0 });
    const server = await internet.home({ nat: "none" });
    Object.assign(show, { origin: server.ip, enter: server.enter });
    await show.makeClip("clip.ts", 10);
    const origin = await show.broadcast("--input", "-", "--upload-kbps", 1100, "--no-port-mapping");
    show.ffmpeg("-re -stream_loop -1 -i clip.ts -c copy -f mpegts -flush_packets 1 -", { stdio: ["ignore", origin.child.stdin, "pipe"] });
    const rtp = `ip saddr != ${server.ip} ip daddr != ${server.ip} meta l4proto udp @th,64,2 2`;
    nft(`'table ip rtp { chain look { type filter hook forward priority 0; ${rtp} meta length gt 250 counter; }; }'`);
    const rtpBytes = () => Number(nft("list table ip rtp").match(/bytes (\d+)/)[1]);

    const pages = [];
    for (let i = 0; i < 3; ++i) {
      const page = await (await launchChromium(show, await internet.home())).newPage();
      await page.goto(new URL("icon.svg", show.page).href);
      await page.evaluate(async (link) => {
        const { parseLink, Peer } = await import("/peer.js");
        window.peer = new Peer(parseLink(link));
      }, show.page);
      pages.push(page);
    }
    const total = async (name) => (await Promise.all(pages.map((page) => page.evaluate(() => window.peer.status)))).reduce((sum, status) => sum + (status[name] ?? 0), 0);
    const allow = (allowed) => Promise.all(pages.map((page) => page.evaluate((value) => window.peer.allowRtp(value), allowed)));
    // Only what has been decrypted and parsed counts.
    const relays = async () => {
      const before = await total("peer_bytes");
      await until("the tabs relay", async () => (await total("peer_bytes")) > before + 150_000);
    };
    const relaysByRtp = async () => {
      const before = rtpBytes();
      await until("RTP carries it", () => rtpBytes() > before + 100_000);
      await relays();
    };

    await relaysByRtp();
    await allow(false);
    await until("no link takes RTP", async () => (await total("rtpLinks")) === 0);
    await relays();
    const before = rtpBytes();
    await relays();
    assert.equal(rtpBytes(), before);

    await allow(true);
    await relaysByRtp();
    nft(`insert rule ip rtp look ${rtp} drop`);
    await relays();
    await relays();
  }));
