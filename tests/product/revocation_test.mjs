// A revocation at one server holds at both, also after the loss of a disk.
import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { Api } from "./api.mjs";
import { credentialFor, startEdge } from "./edges.mjs";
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

  it("with the key of another channel is refused", () =>
    Show.of(async (show) => {
      await show.broadcast("--no-port-mapping", "--input", `udp://${show.origin}:5000`);
      await succeeds(show.mixcast("keygen", "--out", "other.key"));
      const command = show.mixcast("edge-credential", "oslo", "--revoke", "--key", "other.key", "--data", show.data);
      assert.equal(await command.exited, 1);
      assert.match(command.err, /--key is not the key of the server/);
    }));
});
