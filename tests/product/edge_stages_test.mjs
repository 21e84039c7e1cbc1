// One real edge serves two stages.
import assert from "node:assert/strict";
import { test } from "node:test";

import { credentialFor, flowing, openStream, startShow, startViewer } from "./edges.mjs";
import { Show, until } from "./harness.mjs";

const twoShows = (story) => Show.of((main) => Show.of((side) => story(main, side)));

function assertWhole(stream, origin) {
  const published = new Map(origin.of("published").map(({ segment, sha256 }) => [segment, sha256]));
  stream.forEach(({ segment, sha256 }, i) => assert.deepEqual([segment, sha256], [stream[0].segment + i, published.get(segment)]));
}

test("one stage's crowd and revocation leave the other's viewers alone", () =>
  twoShows(async (main, side) => {
    const [origin] = await Promise.all([startShow(main, "--tickets"), startShow(side)]);
    const host = main.newHost();
    const url = `http://${host}:8080/`;
    const credentials = [await credentialFor(main, "paris"), await credentialFor(side, "paris")];
    const start = ([first, second], ...flags) => main.mixcast("edge", main.link, side.link, "--credential", first, "--credential", second, "--upload-kbps", 50000, ...flags);
    await start([...credentials].reverse()).says(/link 1: --credential: .* another event/);
    await start(credentials, "--stage", "main").says(/--stage: give one for each link/);

    const stages = ["--stage", "main", "--stage", "side", "--weight", 4, "--weight", 1, "--ticket", await main.ticket("--relay"), "--ticket", ""];
    const edge = start(credentials, ...stages, "--shards", 2, "--listen", `${host}:7800`, "--web", `${host}:8080`, "--metrics", `${host}:9100`);
    const shows = (line) => until(line, async () => (await (await fetch(`http://${host}:9100/metrics`)).text()).includes(`mixcast_edge_${line}\n`));
    const stream = await flowing(main, url, `ticket=${await main.ticket()}`);
    await flowing(side, url);
    assert.equal((await openStream(main, url)).refusal.reason, "ticket");

    const crowd = await Promise.all(Array.from({ length: 40 }, () => openStream(side, url)));
    assert.ok(crowd.filter(({ refusal }) => refusal?.reason === "full").length >= 15, "10 Mbit/s carry at most 25");
    await flowing(main, url, `ticket=${await main.ticket()}`);
    const playlist = (show) => fetch(`${url}live.m3u8?channel=${show.link.split("/").at(-1)}`);
    await until("the open stage has HLS", async () => /#EXTINF/.test(await (await playlist(side)).text()));
    assert.deepEqual([(await playlist(main)).status, (await fetch(`${url}live.m3u8`)).status], [403, 404]);

    await credentialFor(side, "paris", "--revoke", "--data", side.data);
    await edge.says(/stage side is no longer served: .*revoked/);
    await shows('stage_healthy{stage="side"} 0');
    const fan = startViewer(main, "fan", "--ticket", await main.ticket());
    await shows('viewers{stage="main"} 1');
    await until("the fan plays", () => fan.of("played").length > 30);
    await until("the edge is healthy", async () => (await fetch(`http://${host}:9100/healthz`)).ok);

    const count = stream.segments.length + 10;
    await until("the stream goes on", () => stream.segments.length >= count && origin.of("published").at(-1).segment >= stream.segments[count - 1].segment);
    assertWhole(stream.segments.slice(0, count), origin);
    assert.equal(await edge.stop(), 0);
  }));

test("an edge starts although one stage's credential has expired, which fails its check", () =>
  twoShows(async (main, side) => {
    await Promise.all([startShow(main), startShow(side)]);
    const host = main.newHost();
    const credentials = ["--credential", await credentialFor(main, "paris"), "--credential", await credentialFor(side, "paris", "--valid-hours", 0)];
    const words = ["edge", main.link, side.link, ...credentials, "--upload-kbps", 50000, "--shards", 2, "--listen", `${host}:7800`, "--web", `${host}:8080`];
    assert.equal(await main.mixcast("check", ...words).exited, 1);
    const edge = main.mixcast(...words);
    await edge.says(/is no longer served: the credential has expired/);
    await flowing(main, `http://${host}:8080/`);
    assert.equal(await edge.stop(), 0);
  }));
