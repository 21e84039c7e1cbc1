// A real browser races the edges of its link.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { get } from "node:http";
import { test } from "node:test";

import { hasWasm, launchChromium, says } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { serve } from "./sites.mjs";

// Stands in for an edge, and passes `broadcast`'s stream on.
async function edgeOf(show, answersRace) {
  const edge = { raced: 0, streams: 0 };
  edge.url = await serve(show, ({ method, url }, answer) => {
    if (method === "HEAD") return void (answersRace && answer.end(() => ++edge.raced));
    edge.streams += url.startsWith("/stream/");
    get(new URL(url, show.page), (real) => real.pipe(answer.writeHead(real.statusCode, real.headers)).on("close", () => real.destroy())).on("error", () => answer.destroy());
  });
  return edge;
}

// The page's script comes only once `isReady`, so that a busy machine cannot decide the race.
async function watch(show, browser, edges, isReady) {
  const host = await serve(show, async ({ url }, answer) => {
    const body = await readFile(`${process.env.MIXCAST_BUILD}/watch-page${url === "/" ? "/index.html" : url}`).catch(() => null);
    answer.writeHead(body ? 200 : 404, { "Content-Type": url.endsWith(".js") ? "text/javascript" : "text/html" });
    if (url !== "/") return answer.end(body);
    const script = body.indexOf('<script type="module"');
    answer.write(body.subarray(0, script));
    await until("the race is run", isReady);
    answer.end(body.subarray(script));
  });
  const page = await browser.newPage();
  const asked = [];
  page.on("request", (request) => request.url().includes("/stream/") && asked.push(request.url()));
  await page.goto(`${host}${new URL(show.page).hash}?${edges.map(({ url }) => `edge=${url}`).join("&")}`);
  await says(page, "#badge", /Live/);
  await page.close();
  return asked;
}

test("a page asks the edge that answered first for its stream, and plays though none answers", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 90);
    await show.broadcast("--input", "clip.ts", "--no-port-mapping", "--upload-kbps", 30_000);
    const browser = await launchChromium(show);
    const far = await Promise.all([1, 2, 3, 4, 5].map(() => edgeOf(show, false)));
    for (let i = 0; i < 2; ++i) {
      const near = await edgeOf(show, true);
      const [first] = await watch(show, browser, [...far, near], () => near.raced > 0);
      assert.ok(first.startsWith(near.url), first);
    }
    await watch(show, browser, far, () => true);
    assert.ok(far.some(({ streams }) => streams > 0));
  }));
