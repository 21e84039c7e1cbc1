// The control room warns of an edge that has died, and of no other.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { credentialFor, startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";

test("an edge that dies, in an event or before it, is lost until it is back or drained, also after a restart, and one that is stopped is not", () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    await show.makeClip("clip.ts", 2);
    const start = () => show.broadcast("--input", `udp://${show.origin}:5000`, "--upload-kbps", 20_000, "--no-port-mapping");
    const origin = await start();
    const send = () => show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -f mpegts udp://${show.origin}:5000?pkt_size=1316`);
    const [api, encoder] = [new Api(show.control), send()];
    const roomShows = (...expected) =>
      until(`the room shows ${expected}`, async () => {
        const status = await api.get("status");
        assert.deepEqual([status.badge, ...status.distribution.edges.map(({ name, connected }) => (connected ? name : `${name} gone`)).sort()], expected);
        return status;
      });
    const [bern, oslo, riga, rome] = await Promise.all(["bern", "oslo", "riga", "rome"].map((name) => startEdge(show, name)));
    await roomShows("On air", "bern", "oslo", "riga", "rome");

    await Promise.all([bern.stop("SIGKILL"), oslo.stop()]);
    const { state, warnings, notices } = await roomShows("Edge lost", "bern gone", "riga", "rome");
    assert.match(`${state}: ${warnings}`, /^impaired: .*edge bern, so/);
    const news = notices.map(({ text }) => text).join("\n");
    for (const told of [/No word from edge bern/, /edge oslo has been stopped/]) assert.match(news, told);
    assert.doesNotMatch(news, /relay/);
    const bernAgain = await startEdge(show, "bern");
    await roomShows("On air", "bern", "riga", "rome");

    await encoder.stop();
    await until("the End is confirmed", () => api.ok("POST", "events/1/end"));
    for (const edge of [riga, rome]) await edge.says(/waiting for the next/);
    await Promise.all([riga.stop("SIGKILL"), rome.stop()]);
    await roomShows("Ended", "bern", "riga gone");
    await api.ok("PUT", "events/2");
    send();
    await roomShows("Edge lost", "bern", "riga gone");
    await api.ok("PATCH", "edges/riga", { drained: true });
    await roomShows("On air", "bern", "riga gone");
    await bernAgain.stop("SIGKILL");
    await roomShows("Edge lost", "bern gone", "riga gone");

    await api.ok("PATCH", "edges/bern", { drained: true });
    await roomShows("On air", "bern gone", "riga gone");
    await api.ok("PATCH", "edges/riga", { drained: false });
    await roomShows("Edge lost", "bern gone", "riga gone");
    await origin.stop("SIGKILL");
    await start();
    assert.match((await roomShows("Edge lost", "bern gone", "riga gone")).warnings.join(), /edge riga, so/);
  }));

test("a replica that is drained and then stopped leaves the list, and an edge with its own credential stays", () =>
  Show.of(async (show) => {
    await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping");
    const [api, pool] = [new Api(show.control), await credentialFor(show, "eu", "--pool")];
    const replica = show.mixcast("edge", show.link, "--credential", pool, "--replica", "one", "--upload-kbps", 100_000, "--shards", 1, "--listen", `${show.newHost()}:7800`);
    const bern = await startEdge(show, "bern");
    for (const name of ["eu.one", "bern"]) await until(`${name} is drained`, () => api.ok("PATCH", `edges/${name}`, { drained: true }));
    await Promise.all([replica.stop(), bern.stop()]);
    await until("only bern is listed", async () => {
      assert.deepEqual((await api.get("edges")).edges.map(({ name, connected, drained }) => [name, connected, drained]), [["bern", false, true]]);
      return true;
    });
  }));
