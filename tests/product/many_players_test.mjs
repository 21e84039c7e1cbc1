// More players of one server than a browser has connections for it.
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { hasWasm, launchChromium } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { broadcastLoop, serve } from "./sites.mjs";

const PLAYERS = 7;

test("without UDP all play and follow the title, also the last, which comes when six play already", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await broadcastLoop(show, "--title", "Old", "--upload-kbps", 100_000);
    const site = await serve(show, ({ url }, answer) => {
      if (url === "/player.js") return answer.writeHead(200, { "Content-Type": "text/javascript" }).end(readFileSync(new URL("../../web/component/index.js", import.meta.url)));
      answer.writeHead(200, { "Content-Type": "text/html" }).end('<script type="module" src="player.js"></script><body>');
    });
    const context = await (await launchChromium(show)).newContext();
    await context.addInitScript(() => delete window.RTCPeerConnection);
    const page = await context.newPage();
    await page.goto(site);
    const all = (what, holds) => until(what, () => page.$$eval("mixcast-player", (players, [name, value]) => players.every((each) => each[name] === value), holds));

    for (const count of [4, 2, PLAYERS - 6]) {
      await page.evaluate((html) => document.body.insertAdjacentHTML("beforeend", html), `<mixcast-player muted style="width: 160px; float: left" src="${show.page}"></mixcast-player>`.repeat(count));
      await all("all play", ["state", "live"]);
    }
    await new Api(show.control).ok("PATCH", "page", { title: "New" });
    await all("all have the new title", ["eventTitle", "New"]);
    await all("all still play", ["state", "live"]);
  }));
