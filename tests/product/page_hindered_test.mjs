// A real Chromium whose page is hindered by its line, or by its host's policy.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, get } from "node:http";
import { test } from "node:test";
import { gzipSync } from "node:zlib";

import { hasWasm, launchChromium, says } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));
const FIRST_FLIGHT_BYTES = 14_000; // Of TCP's slow start, even from a host that does not compress.

async function serve(show, respond) {
  const server = createServer(respond);
  await once(server.listen(0, show.newHost()), "listening");
  show.atEnd(() => server.close().closeAllConnections());
  return `http://${server.address().address}:${server.address().port}/`;
}

// Runs in the page. Its clock stands at the click, and the story runs the timers.
function holdTimers() {
  window.timers = [];
  performance.now = () => 0;
  window.setTimeout = (run, due) => window.timers.push({ run, due });
}

test("the page's script comes within two round trips of slow start, and its rules within the third", { skip: !hasWasm }, () => {
  const html = readFileSync(`${process.env.MIXCAST_BUILD}/watch-page/index.html`);
  const [script, whole] = [html.subarray(0, html.indexOf('<script id="rules"')), html].map((part) => gzipSync(part, { level: 9 }).length);
  assert.ok(script < 3 * 14_500 && whole < 7 * 14_500, `${script} and ${whole} bytes`);
});

for (const [name, bytes] of [["its HTML has come", Infinity], ["the first packets of its HTML", FIRST_FLIGHT_BYTES]]) {
  story(`a page that is cut off after ${name} says within 4 s that it keeps trying`, async (show) => {
    const html = readFileSync(`${process.env.MIXCAST_BUILD}/watch-page/index.html`);
    const site = await serve(show, ({ url }, answer) => url === "/" && answer.writeHead(200, { "Content-Type": "text/html" })[bytes < html.length ? "write" : "end"](html.subarray(0, bytes)));
    const page = await (await launchChromium(show)).newPage();
    await page.addInitScript(holdTimers);
    await page.goto(`${site}#${new URL(site).host}/${"ab".repeat(32)}`, { waitUntil: "commit" });
    await says(page, "#headline", /Joining/);
    assert.equal(await page.isVisible("#slow"), false);
    await page.evaluate(() => window.timers.filter(({ due }) => due <= 3900).forEach(({ run }) => run()));
    assert.equal(await page.isVisible("#slow"), true);
  });
}

story("under a policy that forbids WebAssembly, the page plays the verified stream and never fetches the viewer", async (show) => {
  await show.makeClip("clip.ts", 60);
  await show.broadcast("--input", "clip.ts", "--no-port-mapping", "--upload-kbps", 30_000);
  await until("it is on the air", async () => (await show.controlRoom()).samples.some(({ stream_kbps }) => stream_kbps > 0));
  const asked = [];
  const site = await serve(show, ({ url }, answer) => {
    asked.push(url);
    get(new URL(url, show.page), (real) => {
      answer.writeHead(real.statusCode, { ...real.headers, "content-security-policy": "default-src 'self' 'unsafe-inline' data: blob:" }).on("close", () => real.destroy());
      real.on("error", () => {}).pipe(answer);
    }).on("error", () => answer.destroy());
  });
  const page = await (await launchChromium(show)).newPage();
  await page.goto(site + new URL(show.page).hash);
  await says(page, "#badge", /Live/);
  await sleep(3000);
  assert.deepEqual([asked.filter((url) => /viewer\.wasm|worker\.js/.test(url)), await page.isVisible("#plain"), await page.isVisible("#slow")], [[], false, false]);
});
