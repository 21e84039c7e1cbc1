// A pair keeps working with an etcd that has its default settings, or that forgets a login.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, it } from "node:test";

import { Api, PNG } from "./api.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

describe("etcd", { concurrency: true }, () => {
  it("is told to drop its old revisions", () =>
    Show.of(async (show) => {
      const pair = new Pair(show);
      pair.startEtcd();
      const api = new Api((await pair.start(0, "--no-port-mapping")).control);
      await until("the server has read etcd", () => api.get("stream-key"));
      const ask = async (method, body) => (await fetch(`${pair.etcdUrl}/v3/kv/${method}`, { method: "POST", body: JSON.stringify(body) })).json();
      const [key, value] = [btoa("another program's"), btoa("value")];
      for (let round = 0; round < 40; ++round) await Promise.all(Array.from({ length: 50 }, () => ask("put", { key, value })));
      const headers = { authorization: `Bearer ${api.token}` };
      for (let count = 0; count < 100; ++count) await until("a title is confirmed", async () => (await fetch(`${api.root}/page`, { method: "PATCH", headers, body: `{"title": "${count}"}` })).ok);

      await until("the first revisions are gone", async () => /compacted/.test((await ask("range", { key, revision: 1 })).message));
      assert.equal((await ask("range", { key, revision: 1500 })).kvs[0].value, value);
    }));

  it("is locked by the guide's commands, and a pair then fails over", () =>
    Show.of(async (show) => {
      const guide = readFileSync(new URL("../../docs/standby.md", import.meta.url), "utf8");
      const pair = new Pair(show);
      pair.startEtcd();
      await until("etcd answers", async () => (await fetch(`${pair.etcdUrl}/health`)).ok);
      const env = { PATH: process.env.PATH, ETCDCTL_ENDPOINTS: pair.etcdUrl, ROOT_PASSWORD: "one", MIXCAST_ETCD_PASSWORD: "another" };
      await succeeds(show.run("sh", ["-ec", guide.match(/^ +etcdctl .*$/gm).join("\n")], { env }));
      const stranger = await fetch(`${pair.etcdUrl}/v3/kv/put`, { method: "POST", body: JSON.stringify({ key: btoa("/mixcast/x"), value: btoa("x") }) });
      assert.ok(!stranger.ok);

      await pair.open(...guide.match(/--etcd-user \w+/)[0].split(" "), "--etcd-password", env.MIXCAST_ETCD_PASSWORD);
      const [acting, standby] = await pair.settled();
      await acting.stop("SIGKILL");
      await until("the standby confirms a change", () => new Api(standby.control).ok("PATCH", "page", { title: "Final" }));
      await pair.plays();
    }));

  it("takes a poster after the login for posters has expired", () =>
    Show.of(async (show) => {
      const pair = new Pair(show);
      pair.startEtcd("--auth-token-ttl", 2, "--bcrypt-cost", 4);
      const etcdctl = (...words) => succeeds(show.run("etcdctl", ["--endpoints", pair.etcdUrl, ...words]));
      await until("etcd answers", async () => (await fetch(`${pair.etcdUrl}/health`)).ok);
      for (const command of ["user add root:secret", "user grant-role root root", "auth enable"]) await etcdctl(...command.split(" "));
      const api = new Api((await pair.start(0, "--no-port-mapping", "--etcd-user", "root", "--etcd-password", "secret")).control);
      await until("a poster is confirmed", () => api.ok("PUT", "poster", PNG));
      await sleep(3500);
      const { body } = await api.ask("PUT", "poster", Buffer.concat([PNG, PNG]));
      assert.doesNotMatch(body.error?.message ?? "", /token/);
      await until("the poster is shown", async () => (await api.ok("PUT", "poster", Buffer.concat([PNG, PNG]))).poster.bytes === 2 * PNG.length);
    }));
});
