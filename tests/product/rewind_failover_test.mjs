// Servers die while a real Chromium plays the past.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { makeLadder } from "./ladder.mjs";
import { Pair } from "./pair.mjs";
import { COPY, FPS, isIn, openFan, press, recordDecoded, RUNG_FLAGS, RUNGS, SLICE } from "./rewind.mjs";

test("the past plays on without a gap when its edge dies, and through an origin's takeover", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await makeLadder(show, { seconds: 100, rungs: RUNGS, options: "-aac_coder fast" });
    for (const index of [0, 1]) await pair.start(index, ...RUNG_FLAGS, "--upload-kbps", 50_000, "--rewind-s", 3600, "--no-port-mapping");
    const began = Date.now();
    show.ffmpeg(`-re -i ladder.ts ${pair.hosts.map((host) => `${COPY} udp://${host}:5000?pkt_size=1316`).join(" ")}`);
    show.key = "key";
    const edges = [await startEdge(show, "first"), await startEdge(show, "second")];
    for (const edge of edges) await edge.says(/serving viewers/);
    const page = await openFan(show, `${edges[0].url}${new URL(show.page).hash}?${edges.map(({ url }) => `edge=${url}`).join("&")}`);
    const [acting] = await pair.settled();
    await isIn(page, "live");
    await press(page, "#go-live");
    await until("there is a past", () => page.$eval("#timeline", ({ max }) => max > 5));

    const decoded = await recordDecoded(page);
    const served = page.waitForResponse((answer) => answer.ok() && SLICE.test(answer.url()));
    await page.keyboard.press("Home");
    const url = (await served).url();
    await isIn(page, "rewound");
    await edges.find((edge) => url.startsWith(edge.url)).stop("SIGKILL");
    await acting.stop("SIGKILL");
    const beyondSeam = ((Date.now() - began) / 1000 + 2) * FPS;
    await until("the page has played the takeover", async () => (await decoded()).at(-1) > beyondSeam, 80);

    // After a stall the player decodes from the last keyframe again.
    const numbers = [...new Set(await decoded())];
    assert.deepEqual(numbers, numbers.map((_, i) => numbers[0] + i));
    assert.equal(await page.getAttribute("#screen", "data-past"), "rewound");
  }));
