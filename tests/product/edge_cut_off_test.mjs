// An edge that has lost the other servers, but not its viewers.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { test } from "node:test";

import { startEdge, startShow, startViewer } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { isolate } from "./internet.mjs";

isolate();
const shell = (script) => execSync(`PATH=$PATH:/usr/sbin; ${script}`);
shell("ip link set lo up");

test("viewers leave an edge without video for one that has it", () =>
  Show.of(async (show) => {
    await startShow(show);
    const first = await startEdge(show, "first");
    await first.says(/serving viewers/);
    const viewers = [0, 1, 2].map((i) => startViewer(show, `viewer-${i}`));
    await until("all play at the edge", async () => (await first.metric("viewers")) === viewers.length && (await first.metric("playing_ratio")) === 1);
    const second = await startEdge(show, "second");
    await second.says(/serving viewers/);
    await sleep(8000); // The answers to their heartbeats name the backup.

    const [cutOff, healthy] = [first, second].map(({ url }) => new URL(url).hostname);
    shell(`nft 'table ip cut { chain in { type filter hook input priority 0; ip saddr { ${show.origin}, ${healthy} } ip daddr ${cutOff} meta l4proto udp drop; }; }'`);
    const began = Date.now();
    const before = viewers.map((viewer) => viewer.of("played").length);
    await until("all play more than they can have held", () => viewers.every((viewer, i) => viewer.of("played").length > before[i] + 200));
    assert.ok(Date.now() - began < 22_000);
  }));
