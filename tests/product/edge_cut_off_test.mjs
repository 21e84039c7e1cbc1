// An edge that has lost the other servers, but not its viewers.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { test } from "node:test";

import { flowing, openStream, startEdge, startShow, startViewer } from "./edges.mjs";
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

test("an edge that is cut off sends HTTP viewers on, but one whose origin has died keeps them", () =>
  Show.of(async (show) => {
    await startShow(show);
    const [first, second] = [await startEdge(show, "first"), await startEdge(show, "second")];
    const playlist = async ({ url }) => (await fetch(`${url}live.m3u8`)).status;
    await until("both have a playlist", async () => (await playlist(first)) === 200 && (await playlist(second)) === 200);
    const stream = await flowing(show, first.url);
    await until("the other edge is named", () => stream.route.edges.includes(second.url));

    const drop = (rule) => shell(`nft 'flush ruleset; table ip cut { chain in { type filter hook input priority 0; ${rule} }; }'`);
    drop(`ip daddr ${new URL(first.url).hostname} meta l4proto udp drop;`);
    await until("the stream is told to leave", () => stream.leave);
    assert.deepEqual(stream.leave.edges, [second.url]);
    assert.deepEqual((await openStream(show, first.url)).refusal?.edges, [second.url]);
    assert.equal(await playlist(first), 503);

    drop("");
    const again = await flowing(show, first.url);
    drop(`ip saddr ${show.origin} meta l4proto udp drop;`);
    await sleep(6000);
    assert.equal(again.leave, undefined);
    assert.equal(await playlist(first), 200);
  }));
