// A revocation at one server holds at both, also after the loss of a disk.
import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { Api } from "./api.mjs";
import { credentialFor, flowing, startEdge, startViewer } from "./edges.mjs";
import { Show, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

const story = (name, body) =>
  it(name, () =>
    Show.of((show) => {
      [show.atEventEnd, show.key] = [[], "key"];
      const pair = new Pair(show);
      pair.startEtcd();
      return body(show, pair, (path) => join(show.folder, path));
    }));

async function start(pair, index) {
  const api = new Api((await pair.start(index, "--no-port-mapping")).control);
  await until("the server has read etcd", () => api.get("stream-key"));
  return api;
}

describe("a revocation", { concurrency: true }, () => {
  story("at one server reaches a partner that starts later with an empty disk", async (show, pair, at) => {
    await start(pair, 0);
    await credentialFor(show, "oslo", "--revoke", "--data", "data0");
    await pair.servers[0].stop("SIGKILL");
    rmSync(at("data0"), { recursive: true });
    await start(pair, 1);
    await (await startEdge(show, "oslo")).says(/has revoked the credential/);
  });

  story("is lifted at both servers when its line is removed at one", async (show, pair, at) => {
    for (const index of [0, 1]) await start(pair, index);
    for (const name of ["oslo", "rome"]) await credentialFor(show, name, "--revoke", "--data", "data0");
    const lists = (data, names) => until(`${data} lists ${names}`, () => readFileSync(at(`${data}/revoked-edges`), "utf8") === names);
    await lists("data1", "oslo\nrome\n");
    writeFileSync(at("data1/revoked-edges"), "rome\n");
    await lists("data0", "rome\n");
  });

  story("that was lifted while a server was away ends no edge when that server returns", async (show, pair, at) => {
    for (const index of [0, 1]) await start(pair, index);
    await credentialFor(show, "oslo", "--revoke", "--data", "data1");
    await until("both have it", () => readFileSync(at("data0/revoked-edges"), "utf8") === "oslo\n");
    await pair.servers[1].stop();
    writeFileSync(at("data0/revoked-edges"), "");
    await until("it is lifted", () => JSON.parse(readFileSync(at("data0/api/settings.json"))).revoked_edges.length === 0);
    await pair.servers[0].stop();
    const first = await start(pair, 0);
    const edge = await startEdge(show, "oslo");
    const lists = (api) => until("the edge is listed", async () => (await api.get("edges")).edges.length === 1);
    await lists(first);
    await lists(await start(pair, 1));
    assert.equal(await edge.stop(), 0);
  });

  it("voids the edge's ticket, and the others play on under the new secrets of the next run", () =>
    Show.of(async (show) => {
      show.atEventEnd = [];
      const broadcast = () => show.broadcast("--no-port-mapping", "--input", "test", "--tickets");
      const origin = await broadcast();
      const startWith = async (name, subject) => startEdge(show, name, "--ticket", await show.ticket("--relay", "--subject", subject));
      const good = await startWith("rome", "rome");
      const stream = await flowing(show, good.url, `ticket=${await show.ticket()}`);
      const fan = startViewer(show, "fan", "--ticket", await show.ticket());
      await until("the fan plays", () => fan.of("played").length > 0);
      await credentialFor(show, "oslo", "--revoke", "--data", show.data);
      await origin.stop();
      await broadcast();
      const renamed = await startWith("oslo-2", "oslo");
      await renamed.says(/revoking oslo-2 will not void it/);
      await renamed.says(/ticket has expired/);
      const [streamed, played] = [stream.segments.length, fan.of("played").length];
      await until("both play on", () => stream.segments.length > streamed + 150 && fan.of("played").length > played + 150);
    }));

  it("closes the secret folders during the event, and costs the others no segment", () =>
    Show.of(async (show) => {
      show.atEventEnd = [];
      await show.broadcast("--no-port-mapping", "--input", "test", "--tickets", "--rewind-s", 60);
      const edge = await startEdge(show, "rome", "--ticket", await show.ticket("--relay", "--subject", "rome"));
      const stream = await flowing(show, edge.url, `ticket=${await show.ticket()}`);
      const fan = startViewer(show, "fan", "--ticket", await show.ticket());
      const entry = `${edge.url}${show.link.slice(-64)}/past/head?ticket=${await show.ticket()}`;
      const folder = () => until("the edge has the past", async () => (({ ok, url }) => ok && url)(await fetch(entry)));
      const before = await folder();
      await until("the fan plays", () => fan.of("played").length > 0);

      await credentialFor(show, "oslo", "--revoke", "--data", show.data);
      await until("the folder is closed", async () => (await fetch(before)).status === 403);
      assert.notEqual(await folder(), before);
      const joiner = startViewer(show, "joiner", "--ticket", await show.ticket());
      await until("a joiner plays", () => joiner.of("played").length > 60);
      assert.deepEqual(fan.of("skipped"), []);
      for (const segments of [stream.segments, fan.of("played")]) {
        assert.ok(segments.at(-1).segment > joiner.of("played")[0].segment);
        assert.equal(segments.at(-1).segment - segments[0].segment, segments.length - 1);
      }
    }));

  it("of a tracker ends its admissions, if the origin asks for credentials", () =>
    Show.of(async (show) => {
      [show.atEventEnd, show.key] = [[], "key"];
      const channel = (await succeeds(show.mixcast("keygen", "--out", "key"))).trim();
      const tracker = `${show.newHost()}:7700`;
      show.mixcast("tracker", "--channel", channel, "--listen", tracker, "--credential", await credentialFor(show, "t1"));
      const origin = await show.broadcast("--no-port-mapping", "--input", "test", "--key", "key", "--tickets", "--tracker", tracker, "--tracker-credentials");
      const ticket = async () => (await succeeds(show.mixcast("ticket", "--key", "key"))).trim();
      show.link = `mixcast://${tracker}/${channel}`;
      const fan = startViewer(show, "fan", "--ticket", await ticket());
      await until("the fan plays", () => fan.of("played").length > 0);

      await credentialFor(show, "t1", "--revoke", "--data", show.data);
      await origin.says(/can admit nobody: its --credential is missing, expired or revoked/);
      const late = startViewer(show, "late", "--ticket", await ticket());
      await until("a joiner is told to retry", () => late.of("retry_later").length > 0);
      assert.deepEqual(late.of("played"), []);
    }));

  it("with the key of another channel is refused", () =>
    Show.of(async (show) => {
      await show.broadcast("--no-port-mapping", "--input", `udp://${show.origin}:5000`);
      await succeeds(show.mixcast("keygen", "--out", "other.key"));
      const command = show.mixcast("edge-credential", "oslo", "--revoke", "--key", "other.key", "--data", show.data);
      assert.equal(await command.exited, 1);
      assert.match(command.err, /--key is not the key of the server/);
    }));
});
