// The watch page's decisions, without a browser.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";

import { Route } from "../../web/route.js";
import { Story } from "../../web/story.js";

const SITE = "https://live.example.org/";

function routeAt(context) {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const openPeer = () => Object.assign(new EventTarget(), { status: {}, left: false, leave() { this.left = true; } });
  const route = new Route([], { openPeer, onMove() {}, onStatus() {}, onNoAnswer() {} });
  const report = (peer, atS, status) => {
    [now, peer.status] = [atS * 1000, { state: "joining", ...status }];
    peer.dispatchEvent(new Event("status"));
  };
  route.setSiteTunnel(SITE);
  return { route, mesh: route.peer, report };
}

test("a mesh that was only slow gives the origin's tunnel back", (context) => {
  const { route, mesh, report } = routeAt(context);
  for (const atS of [0, 5]) report(mesh, atS, { connected: false });
  const tunnel = route.peer;
  assert.equal(route.relay, SITE);

  report(tunnel, 6, { connected: true, neighbors: 1 });
  report(mesh, 7, { connected: true });
  assert.deepEqual([route.peer === mesh, mesh.left, tunnel.left], [true, false, true]);
});

test("a fan with UDP does not take that tunnel, however long they wait", (context) => {
  const { route, mesh, report } = routeAt(context);
  for (const atS of [0, 60]) report(mesh, atS, { connected: true, neighbors: 0 });
  assert.equal(route.peer, mesh);
});

test("the words stand still while the viewer's reasons take turns", () => {
  const player = { canPlay: true, showing: true, controls: {} };
  const story = new Story();
  const statesFor = (now, event, ...reasons) => reasons.map((reason) => story.stateAt(now, { state: "retrying", reason }, event, player));

  assert.deepEqual(statesFor(9000, { tunnel: "full" }, "no tracker answers", "no neighbor answers"), ["blocked", "blocked"]);
  assert.equal(story.stateAt(10_000, { state: "live" }, {}, player), "live");
  assert.deepEqual(statesFor(13_000, {}, "no video yet", "waiting for a keyframe"), ["interrupted", "interrupted"]);
});

test("each phrase that the page looks for is still in a reason that the viewer gives", () => {
  const read = (path) => readFileSync(new URL(`../../${path}`, import.meta.url), "utf8");
  const sources = (area) => readdirSync(new URL(`../../src/${area}`, import.meta.url), { recursive: true }).map((name) => `src/${area}/${name}`);
  const texts = ["mesh", "tracker"].flatMap(sources).filter((path) => /\.(cpp|h)$/.test(path)).flatMap((path) => read(path).match(/"[^"\n]* [^"\n]*"/g) ?? []);
  const phrases = [...read("web/story.js").matchAll(/\/([a-z |]+)\/\.test\(\w+\.reason\)/g)].flatMap((found) => found[1].split("|"));
  assert.ok(phrases.length > 0);
  for (const phrase of phrases) assert.ok(texts.some((text) => text.includes(phrase)), phrase);
});
