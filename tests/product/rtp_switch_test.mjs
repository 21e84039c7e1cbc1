// The organizer sees how many links go by RTP, and turns it off and on in mid-event.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { hasWasm, openPage } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { Internet, isolate, skip } from "./internet.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");
isolate();

// Runs in a worker. Chromium keeps a stream, and all that it refers to, for as long as a read waits.
function countReads() {
  const { read } = ReadableStreamDefaultReader.prototype;
  globalThis.waiting = 0;
  ReadableStreamDefaultReader.prototype.read = function () {
    ++globalThis.waiting;
    return read.call(this).finally(() => --globalThis.waiting);
  };
}

test("open pages follow the setting, the status shows it, and a closed link leaves nothing", () =>
  Show.of(async (show) => {
    const internet = new Internet(show, { roundTripMs: 20, loss: 0 });
    await show.makeClip("clip.ts", 10);
    show.origin = Internet.OWN_IP;
    const origin = await show.broadcast("--input", "-", "--upload-kbps", 20_000, "--no-port-mapping");
    show.ffmpeg("-re -stream_loop -1 -i clip.ts -c copy -f mpegts -flush_packets 1 -", { stdio: ["ignore", origin.child.stdin, "pipe"] });
    const api = new Api(show.control);
    const stays = await openPage(show, show.page, { home: await internet.home() });
    const worker = await until("the viewer runs", () => stays.workers()[0]);
    await worker.evaluate(countReads);
    const leaves = await openPage(show, show.page, { home: await internet.home() });
    const shareIs = (share) => until(`the share of RTP is ${share}`, async () => (await api.get("status")).audience.rtp_share === share);

    await shareIs(1);
    for (const browser_rtp of [0, "false", null]) assert.equal(await api.refusal("PATCH", "delivery", { browser_rtp }), "invalid_value");
    await api.ok("PATCH", "delivery", { browser_rtp: false });
    assert.deepEqual(await api.get("delivery"), { mesh_percent: 100, browser_rtp: false });
    await shareIs(0);
    await api.ok("PATCH", "delivery", { browser_rtp: true });
    await shareIs(1);

    const waiting = () => worker.evaluate(() => globalThis.waiting);
    const before = await waiting(); // Its spare connections wait too.
    await leaves.close();
    await until("fewer reads wait", async () => (await waiting()) < before);
  }));
