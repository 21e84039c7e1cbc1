// Other people's web sites: any server, one that embeds <mixcast-player>, and a fan at that one.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";

import { launchChromium } from "./browser.mjs";
import { until } from "./harness.mjs";

export const PHONE = { viewport: { width: 390, height: 720 }, isMobile: true, hasTouch: true, userAgent: "Mozilla/5.0 (Linux; Android 14) Chrome/150.0.0.0 Mobile" };

const SCRIPTS = {
  "/player.js": new URL("../../web/component/index.js", import.meta.url),
  "/fallback.js": new URL("../../web/component/fallback.js", import.meta.url),
};

// Resolves to its URL.
export async function serve(show, handler) {
  const site = createServer(handler);
  await once(site.listen(0, show.newHost()), "listening");
  show.atEnd(() => site.close().closeAllConnections());
  return `http://${site.address().address}:${site.address().port}/`;
}

// A site that shows the component with these attributes. Its frame is refused storage, as where third-party cookies are blocked.
// `script` runs before the scripts of the site and of the frame. Other options are those of Playwright's newContext().
export async function visitSite(show, attributes, { script = "", ...options } = {}) {
  const site = await serve(show, ({ url }, answer) => {
    if (SCRIPTS[url]) return answer.writeHead(200, { "Content-Type": "text/javascript" }).end(readFileSync(SCRIPTS[url]));
    answer.writeHead(200, { "Content-Type": "text/html" });
    answer.end(`<meta name="viewport" content="width=device-width"><script type="module" src="player.js"></script><mixcast-player ${attributes}></mixcast-player>`);
  });
  const context = await (await launchChromium(show)).newContext(options);
  await context.addInitScript(() => parent !== window && Object.defineProperty(window, "localStorage", { get() { throw new DOMException("", "SecurityError"); } }));
  if (script) await context.addInitScript(script);
  async function openTab() {
    const page = await context.newPage();
    await page.goto(site);
    const player = (use, value) => page.$eval("mixcast-player", use, value);
    const becomes = (state) => until(`the component says ${state}`, async () => assert.equal(await player((element) => element.state), state) ?? true);
    return { page, player, becomes, frame: () => page.frames().at(-1), openTab };
  }
  return openTab();
}

// An event by UDP, whose encoder loops a clip. `encode` starts the encoder again.
export async function broadcastLoop(show, ...flags) {
  await show.makeClip("-y clip.ts", 2);
  const origin = await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping", ...flags);
  origin.encode = () => (origin.encoder = show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -f mpegts udp://${show.origin}:5000?pkt_size=1316`));
  origin.encode();
  return origin;
}
