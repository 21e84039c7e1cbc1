// Records an origin and its native viewers, and checks the five promises. The encoder is real, so a segment's
// birth is not known: ages count from its `published` line.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";

import { MIXCAST } from "./harness.mjs";

// `lines` fills with what a program writes to `path`, each with the time at which it came.
export function recordEvents(show, name) {
  const path = join(show.folder, `${name}.events`);
  execFileSync("mkfifo", [path]);
  const lines = [];
  createInterface(show.run("cat", [path]).child.stdout).on("line", (text) => lines.push({ ...JSON.parse(text), at: Date.now() }));
  return { name, path, lines, began: Date.now(), of: (...kinds) => lines.filter(({ event }) => kinds.includes(event)) };
}

// `viewer.output` is the file that it played into. Returns the share of segments that it played on time.
export function assertPromisesTo(viewer, origin, delayMs, end) {
  const published = new Map(origin.of("published").map((line) => [line.segment, line]));
  const played = viewer.of("played").filter(({ at }) => at < end);
  const say = (text) => `${viewer.name} ${text}`;
  assert.ok(played[0]?.at < viewer.began + 15_000, say("did not start"));

  const output = readFileSync(viewer.output);
  const ages = new Map();
  let [offset, last] = [0, -1];
  for (const { segment, bytes, at } of played) {
    const sha256 = createHash("sha256").update(output.subarray(offset, (offset += bytes))).digest("hex");
    assert.equal(sha256, published.get(segment).sha256, say(`played other bytes for ${segment}`));
    ages.set(segment, at - published.get(segment).at);
    assert.ok(segment > last && ages.get(segment) <= 6000, say(`played ${segment} out of order or too late`));
    last = segment;
  }

  const due = [...published.values()].filter(({ segment, at }) => segment >= played[0].segment && at < end - 6000);
  const skipped = (segment) => viewer.of("skipped").some(({ from, to }) => from <= segment && segment <= to);
  assert.ok(due.every(({ segment }) => ages.has(segment) || skipped(segment)), say("passed over a segment in silence"));
  const isOnTime = ({ segment, at }) => ages.get(segment) <= delayMs + 250 || at + ages.get(segment) <= played[0].at + 2000;
  const share = due.filter(isOnTime).length / due.length;
  assert.ok(share >= 0.99, say(`played only ${share} on time`));

  let silentUntil = viewer.began + 4000;
  for (const { at, after_ms = 0 } of [...viewer.of("played", "skipped", "retry_later").filter(({ at }) => at < end), { at: end }]) {
    assert.ok(at <= silentUntil, say("stalled in silence"));
    silentUntil = at + 4000 + after_ms;
  }
  return share;
}

export function assertDurable(show, origin) {
  const published = origin.of("published");
  const listing = execFileSync(MIXCAST, ["archive", "list", "--data", show.data], { maxBuffer: Infinity }).toString();
  const stored = new Set(listing.trim().split("\n").map((line) => JSON.parse(line).sha256));
  assert.ok(published.every(({ sha256 }) => stored.has(sha256)), "the archive lacks a published segment");
}
