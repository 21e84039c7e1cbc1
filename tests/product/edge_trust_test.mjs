// Tickets, credentials and revocations at real edges.
import assert from "node:assert/strict";
import { test } from "node:test";

import { credentialFor, flowing, openStream, startEdge, startShow, startViewer } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { assertPromisesTo } from "./promises.mjs";

const DELAY_MS = 4000;

test("an edge lets in only those with a ticket, and a revoked one nobody", () =>
  Show.of(async (show) => {
    await startShow(show, "--tickets", "--revoke-edge", "stolen");
    const stolen = await startEdge(show, "stolen");
    const edge = await startEdge(show, "good", "--ticket", await show.ticket("--relay"));
    await stolen.says(/has revoked the credential/);
    assert.equal(await stolen.exited, 1);
    await edge.says(/serving viewers/);

    assert.equal((await openStream(show, edge.url)).refusal.reason, "ticket");
    await flowing(show, edge.url, `ticket=${await show.ticket()}`);
    const fansTicket = await show.ticket();
    const [fan, stranger] = [startViewer(show, "fan", "--ticket", fansTicket), startViewer(show, "stranger")];
    await until("the fan plays", () => fan.of("played").length > 30);
    const own = `http://${show.origin}:7700/`;
    await flowing(show, own, `ticket=${await show.ticket()}%7E1`);
    const second = await openStream(show, own, `ticket=${fansTicket}`);
    await until("broadcast ends the stream of a ticket that is in use", () => /in use/.test(second.leave.message), 3);
    await until("the stranger is told why not", () => stranger.of("retry_later").some(({ reason }) => /needs a ticket/.test(reason)));
    await until("the edge counts only the fan", async () => (await edge.metric("viewers")) === 1);
    assert.equal(stranger.of("decoded").length, 0);
  }));

test("viewers move to an edge that comes later, and leave it when it is revoked", () =>
  Show.of(async (show) => {
    const origin = await startShow(show, "--delay-ms", DELAY_MS);
    const viewers = Array.from({ length: 4 }, (_, i) => startViewer(show, `viewer-${i}`));
    await until("all play", () => viewers.every((viewer) => viewer.of("played").length > 30));
    const edge = await startEdge(show, "late");
    await until("all have moved", async () => (await edge.metric("viewers")) === 4);
    await credentialFor(show, "late", "--revoke", "--data", show.data);
    await edge.says(/has revoked the credential/);
    assert.equal(await edge.exited, 1);

    await sleep(DELAY_MS + 1000);
    const end = Date.now();
    await show.endEvent();
    for (const { program } of viewers) assert.equal(await program.exited, 0);
    for (const viewer of viewers) assertPromisesTo(viewer, origin, DELAY_MS, end);
    assert.deepEqual(viewers.flatMap((viewer) => viewer.of("skipped")), []);
  }));

test("one ticket serves one viewer, across shards, edges and web servers", () =>
  Show.of(async (show) => {
    await startShow(show, "--tickets");
    const edges = [];
    for (const name of ["first", "second"]) edges.push(await startEdge(show, name, "--ticket", await show.ticket("--relay")));
    for (const edge of edges) await edge.says(/serving viewers/);
    const ticket = await show.ticket();
    const fan = startViewer(show, "fan", "--ticket", `${ticket}~a`);
    await until("the fan plays", () => fan.of("played").length > 30);
    const own = await flowing(show, edges[0].url, `ticket=${ticket}~a`);

    const others = Array.from({ length: 6 }, (_, i) => startViewer(show, `other-${i}`, "--ticket", ticket));
    await until("all others are told", () => others.every((other) => other.of("retry_later").some(({ reason }) => /in use/.test(reason))));
    const glimpse = await openStream(show, edges[1].url, `ticket=${ticket}~b`);
    await until("another holder's stream is ended", () => /in use/.test(glimpse.leave.message), 3);
    assert.match((await openStream(show, edges[1].url, `ticket=${ticket}~c`)).refusal.message, /in use/);
    await until("HLS refuses too", async () => (await fetch(`${edges[1].url}live.m3u8?ticket=${ticket}`)).status === 403, 3);
    assert.deepEqual(others.flatMap((other) => other.of("decoded")), []);
    assert.equal(own.leave, undefined);
    assert.deepEqual(fan.of("skipped"), []);
  }));

test("a credential that cannot work is refused at once", () =>
  Show.of(async (show) => {
    await show.broadcast("--no-port-mapping", "--input", `udp://${show.origin}:9000`);
    const good = await credentialFor(show, "edge-1");
    const cases = [
      [good.slice(0, -3), /not a credential/],
      [good.replace("edge-1", "edge-2"), /has been altered/],
      [await credentialFor(show, "old", "--valid-hours", 0), /expired/],
    ];
    for (const [credential, complaint] of cases) {
      const edge = show.mixcast("edge", show.link, "--credential", credential, "--upload-kbps", 1000);
      assert.equal(await edge.exited, 1);
      assert.match(edge.err, complaint);
    }
  }));
