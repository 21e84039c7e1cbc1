// A page that is frozen between its request for the HTTP stream and reading the answer.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Connection } from "../../web/stream/connection.js";
import { clock } from "./stream_world.mjs";

async function believesTheClockAfter(context, frozenMs) {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  context.mock.method(Date, "now", () => now);
  context.mock.method(globalThis, "fetch", async () => {
    now += frozenMs;
    return new Response(clock(0));
  });
  const connection = new Connection("https://edge.example/stream", {}, new Promise(() => {}), { onHeard() {} });
  await connection.ended;
  return connection.clock.doubtMs < Infinity;
}

test("a prompt answer sets the page's clock", async (context) => assert.equal(await believesTheClockAfter(context, 300), true));

test("an answer that has lain unread does not", async (context) => assert.equal(await believesTheClockAfter(context, 15_000), false));
