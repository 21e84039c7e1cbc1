// From its first answer on, a server shows the settings that were confirmed.
import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { PNG } from "./api.mjs";
import { story } from "./day.mjs";
import { sleep } from "./harness.mjs";

async function setAll(day, show) {
  await day.ask(0, "PATCH", "page", { title: "The final" });
  await day.ask(0, "PUT", "poster", PNG);
  await day.ask(0, "PUT", "webhooks/ops", { url: `http://${show.newHost()}:8000/` });
}

// It asks until the port opens, which curl is too slow for.
async function firstAnswer({ root, token }, path) {
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(1)) {
    const answer = await fetch(`${root}/${path}`, { headers: { authorization: `Bearer ${token}` } }).catch(() => null);
    if (answer && answer.status !== 503) return Buffer.from(await answer.arrayBuffer());
  }
  assert.fail(`GET ${path} is not answered`);
}

async function expectAll(api) {
  const [page, poster, webhooks] = await Promise.all(["page", "poster", "webhooks"].map((path) => firstAnswer(api, path)));
  assert.deepEqual(JSON.parse(webhooks).webhooks.map(({ name }) => name), ["ops"]);
  assert.equal(JSON.parse(page).title, "The final");
  assert.deepEqual(poster, PNG);
}

describe("The confirmed settings are in the first answer of", { concurrency: true }, () => {
  story("a lone server that restarts", async (day, show) => {
    await day.startAlone();
    await setAll(day, show);
    await day.pair.servers[0].stop("SIGKILL");
    await Promise.all([expectAll(day.apis[0]), day.startAlone()]);
  });

  story("a partner that has lost its disk", async (day, show) => {
    await day.start(0);
    await setAll(day, show);
    await day.pair.servers[0].stop("SIGKILL");
    rmSync(join(show.folder, "data0"), { recursive: true });
    await Promise.all([expectAll(day.apis[0]), day.start(0)]);
  });

  story("a partner that was paused", async (day, show) => {
    await day.start(0, 1);
    await day.ask(1, "GET", "stream-key");
    day.pair.servers[1].child.kill("SIGSTOP");
    await setAll(day, show);
    await Promise.all([expectAll(day.apis[1]), sleep(1500).then(() => day.pair.servers[1].child.kill("SIGCONT"))]);
  });
});
