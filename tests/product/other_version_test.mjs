// An edge and a page that meet servers of another protocol version.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { test } from "node:test";

import { openPage } from "./browser.mjs";
import { credentialFor } from "./edges.mjs";
import { Show, until } from "./harness.mjs";

test("an edge says that the tracker is newer, and is not ready", () =>
  Show.of(async (show) => {
    await show.broadcast("--no-port-mapping", "--input", `udp://${show.origin}:9000`);
    const host = show.newHost();
    const tracker = createSocket("udp4").on("message", (question, from) => {
      tracker.send(Buffer.concat([Buffer.of(0x81, 200), question.subarray(2, 10)]), from.port, from.address);
    });
    tracker.bind(7700, host);
    show.atEnd(() => tracker.close());
    const link = `mixcast://${host}:7700/${show.link.split("/").at(-1)}`;
    const edge = show.mixcast("edge", link, "--credential", await credentialFor(show, "old"), "--upload-kbps", 10_000, "--shards", 1, "--listen", `${host}:7800`, "--metrics", `${host}:9100`);
    await edge.says(/speaks version 200 of the protocol.*upgrade this one/);
    assert.equal((await fetch(`http://${host}:9100/readyz`)).status, 503);
  }));

test("a page reloads itself once, and says why it waits", () =>
  Show.of(async (show) => {
    await show.broadcast("--no-port-mapping", "--input", `udp://${show.origin}:9000`);
    const page = await openPage(show, show.page);
    await page.route("**/event.json", (route) => route.fulfill({ json: { protocol: 200, viewers: 0 } }));
    await until("the page has been reloaded", () => page.evaluate(() => performance.getEntriesByType("navigation")[0].type === "reload"));
    await until("it says why", async () => /out of date/.test(await page.textContent("#headline")));
  }));
