// Whom the page asks about the event, and how often, on virtual time.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";

const SOURCE = readFileSync(new URL("../../web/event.js", import.meta.url), "utf8").replace("export ", "");

// `answer(host, seconds)` gives a site's event.json, or nothing while it is down. Resolves to the page's first rounds.
function follow(rounds, answer) {
  const seen = [];
  let [seconds, host] = [0, ""];
  return new Promise((resolve) => {
    const followEvent = runInNewContext(`${SOURCE}; followEvent`, {
      URL,
      AbortSignal: {},
      location: "http://origin/",
      setTimeout: (wake, ms) => (seen.length < rounds ? wake((seconds += ms / 1000)) : resolve(seen)),
      fetch: async (url) => new Response(JSON.stringify(answer((host = url.host), seconds))),
    });
    followEvent("channel", (event) => seen.push({ ...event, asked: `${host} at ${seconds}` }));
  });
}

const NEXT = { origin: ["http://oslo"], oslo: ["http://rome/"], rome: [] };

test("a page among a million hears of a new title within 30 s, from the edges", async () => {
  const seen = await follow(4, (host, seconds) => ({ viewers: 1e6, edges: NEXT[host], title: `${seconds}`, poster: seconds < 90 ? "poster?a" : "poster?b" }));
  assert.deepEqual(seen.map(({ asked }) => asked), ["origin at 0", "oslo at 30", "rome at 60", "rome at 90"]);
  assert.equal(seen[1].title, "30");
  assert.deepEqual([seen[2].poster, seen[3].poster], ["http://origin/channel/poster?a", "http://rome/channel/poster?b"]);
});

test("a page in a small audience asks an edge only while its own site is down", async () => {
  const seen = await follow(4, (host, seconds) => (seconds === 5 ? undefined : { viewers: 10, edges: NEXT[host], open: true }));
  assert.deepEqual(seen.map(({ asked, open }) => `${asked}: ${open}`), ["origin at 0: true", "origin at 5: false", "oslo at 10: true", "origin at 15: true"]);
});
