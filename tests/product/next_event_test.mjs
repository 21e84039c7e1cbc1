// Several events in a day, without a restart of the servers.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { Show, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

test("a pair runs a second event, and each server exports both", () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    const pair = new Pair(show);
    const ask = async (server, method, path) => (await new Api(server.control).ask(method, path)).status;
    const room = (server) => server.room().catch(() => ({}));
    const end = async (id) => {
      await ask((await pair.settled())[0], "POST", `events/${id}/end`);
      for (const server of pair.servers) await until("it offers the next event", async () => (await room(server)).offers_next);
      await pair.encoder.stop("SIGKILL");
    };
    pair.startEtcd();
    await pair.open();
    assert.equal(await ask(pair.servers[0], "PUT", "events/2"), 409);
    await end(1);

    assert.equal(await ask(pair.servers[1], "PUT", "events/2"), 200);
    for (const server of pair.servers)
      await until("it waits for the encoder", async () => {
        const status = await room(server);
        return status.offers_next === false && status.standby;
      });
    await show.makeClip("second.ts", 40, 15);
    const outputs = pair.hosts.map((host) => `[f=mpegts]udp://${host}:5000?pkt_size=1316`).join("|");
    pair.encoder = show.ffmpeg(`-re -i second.ts -map 0 -c copy -f tee ${outputs}`);
    await show.watch("--events", "second-events");
    await until("a viewer plays the second event", () => pair.events("played", "second-events").length > 30);
    await end(2);

    for (const data of ["data0", "data1"])
      for (const [event, clip] of [[1, "clip.ts"], [2, "second.ts"]]) {
        const out = `${data}-${event}.mkv`;
        await succeeds(show.mixcast("archive", "export", "--data", data, "--event", event, "--out", out));
        const exported = (await show.decode(out)).video.slice(0, -5); // The end may cut a frame off from those that it refers to.
        assert.ok(exported.length > 30);
        assert.deepEqual(exported, (await show.decode(clip)).video.slice(0, exported.length));
      }
  }));
