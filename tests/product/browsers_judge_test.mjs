// The judge of bench/browsers.mjs must be able to fail.
import assert from "node:assert/strict";
import { test } from "node:test";

import { judge } from "../../bench/browsers/judge.mjs";

const numbers = Array.from({ length: 400 }, (_, i) => i + 1);
const segments = new Map(numbers.map((segment) => [segment, { bytes: 188, fingerprint: `print ${segment}` }]));
const life = (played = numbers) => ({
  openedAt: 0,
  endedAt: 40_500,
  events: played.map((segment) => ({ event: "played", segment, bytes: 188, born_ms: segment * 100, at_ms: segment * 100 + 500 })),
  handed: played.map((segment) => `print ${segment}`),
});
const verdict = (other) => judge([life(), other], segments, 5500);

test("a page that gets other bytes than were published, or misses a segment in silence, is not exact", () => {
  assert.deepEqual(verdict(life()).violations, { exact: 0, order: 0, smooth: 0, stall: 0 });
  assert.equal(verdict({ ...life(), handed: ["forged"] }).violations.exact, 1);
  assert.equal(verdict(life(numbers.filter((segment) => segment !== 7))).violations.exact, 1);
});

test("a viewer that never plays has missed all", () => {
  const { never_played, on_time } = verdict(life([]));
  assert.deepEqual({ never_played, on_time }, { never_played: 1, on_time: 0.5 });
});
