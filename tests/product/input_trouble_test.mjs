// Once a server has started, no input ends it. The control room names the trouble, and the next match is whole.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { describe } from "node:test";

import { Api } from "./api.mjs";
import { ended, KEY, story } from "./day.mjs";
import { until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";
import { serve } from "./sites.mjs";

const roomSays = (show, pattern) => until("the control room names it", async () => pattern.test(JSON.stringify((await show.controlRoom()).warnings)));
const roomIsClear = (show) => until("the trouble is over", async () => !/input has failed/.test(JSON.stringify((await show.controlRoom()).warnings)));

async function expectSecondMatch(day) {
  await day.play(2, 0);
  await day.expectExport(0, (await day.ask(0, "POST", "events/2/end")).recording, 2);
}

describe("A server runs on", { concurrency: true }, () => {
  story("after the End of a sound check", async (day, show) => {
    await day.startAlone();
    await succeeds(show.ffmpeg(`-re -f lavfi -i sine -t 1 -c:a aac -f flv rtmp://${day.pair.hosts[0]}:1935/live/${KEY}`));
    assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, null));
    await day.ask(0, "PUT", "events/2");
    await expectSecondMatch(day);
  });

  story("while another program has the encoder's port at a Begin", async (day, show) => {
    await day.startAlone();
    await day.ask(0, "POST", "events/1/end");
    const other = await until("the port is free", async () => {
      const server = createServer().listen(1935, day.pair.hosts[0]).unref();
      await once(server, "listening");
      return server;
    });
    await day.ask(0, "PUT", "events/2");
    await roomSays(show, /input has failed.*already in use/);
    other.close();
    await roomIsClear(show);
    await expectSecondMatch(day);
  });

  story("while the playlist is refused at a Begin", async (_, show) => {
    let type = "";
    const site = await serve(show, (_, answer) => answer.end(`#EXTM3U\n${type}#EXT-X-TARGETDURATION:1\n`));
    const server = await show.broadcast("--input", `${site}live.m3u8`, "--no-port-mapping");
    const api = new Api(show.control);
    await until("the first is ended", () => api.ok("POST", "events/1/end"));
    type = "#EXT-X-PLAYLIST-TYPE:VOD\n";
    await until("the second is begun", () => api.ok("PUT", "events/2"));
    await roomSays(show, /input has failed.*video on demand/);
    type = "";
    await roomIsClear(show);
    assert.equal(server.child.exitCode, null);
  });
});
