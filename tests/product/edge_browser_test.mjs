// A real Chromium at real edges.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, openPage, untilLive } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { smallStampedSource } from "./probe.mjs";

test("a browser plays through an edge, and through another when that one dies", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const input = `udp://${show.origin}:9000`;
    await show.broadcast("--input", input, "--upload-kbps", 20000, "--no-port-mapping");
    smallStampedSource(show, "libx264 -preset veryfast -tune zerolatency -g 30", `${input}?pkt_size=1316`);
    const first = await startEdge(show, "first");
    await first.says(/serving viewers/);
    const page = await openPage(show, show.page);
    const playsAt = async (edge) => {
      await until("the edge pushes all six lanes to one viewer", async () => (await edge.metric("viewers")) === 1 && (await edge.metric("lanes")) === 6);
      await untilLive(page, 3000);
      await until("the page reports to that edge", async () => (await show.controlRoom()).distribution.edges.some(({ url, on_time }) => url === edge.url && on_time !== null));
    };
    await playsAt(first);

    const second = await startEdge(show, "second");
    await second.says(/serving viewers/);
    await first.stop("SIGKILL");
    const killed = Date.now();
    await playsAt(second);
    console.log(`fresh pictures from the second edge ${Date.now() - killed} ms after the first was killed`);
    const isReport = (url) => [first, second].some((edge) => url.startsWith(`${edge.url}${show.link.slice(-64)}/report?`));
    assert.deepEqual(page.troubles.filter((trouble) => !trouble.includes("/stream/") && !isReport(trouble)), []);
  }));
