// What a fan is told, by the viewer's status and the site's.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Story } from "../../web/story.js";

const NO_VIDEO = { state: "retrying", reason: "no video yet" };
const PLAYER = { canPlay: true, showing: true, controls: {} };

test("a joiner is told to wait only once its site has said that there is no video, or in the end", () => {
  const stateAt = (now, event) => new Story().stateAt(now, NO_VIDEO, event, PLAYER);
  assert.deepEqual([{ isUnknown: true }, { on_air: true }, { on_air: false }].map((event) => stateAt(2000, event)), ["joining", "joining", "waiting"]);
  assert.deepEqual([{ isUnknown: true }, { on_air: true }].map((event) => stateAt(9000, event)), ["waiting", "waiting"]);
});

test("a page that joins again after a rest does not call its wait for a keyframe a break", () => {
  const story = Object.assign(new Story(), { restedAt: 60_000 });
  story.stateAt(60_000, { state: "live" }, {}, PLAYER);
  assert.equal(story.stateAt(64_000, NO_VIDEO, {}, PLAYER), "buffering");
  assert.equal(story.stateAt(64_000, NO_VIDEO, { interrupted: true }, PLAYER), "interrupted");
  assert.equal(story.stateAt(69_000, NO_VIDEO, {}, PLAYER), "interrupted");
});
