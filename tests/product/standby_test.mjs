// Takeovers and handovers between two real servers.
import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { Show, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

test("a handover, by command or by button, skips nothing, and both archives hold the same event", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.rate = "-b:v 2500k -maxrate 2500k -bufsize 2500k -x264-params nal-hrd=cbr"; // Frames end in filler, as OBS's do.
    pair.startEtcd();
    await pair.open();

    const [first, second] = await pair.settled();
    await succeeds(show.mixcast("handover", "--key", "key", `${pair.hosts[first.index]}:7700`));
    await pair.plays();
    assert.equal((await pair.settled())[0], second);
    await new Api(second.control).elect("handover");
    await until("the first acts again", async () => (await first.room()).standby.acting);
    await pair.plays();
    assert.deepEqual(pair.events("skipped"), []);

    await pair.end();
    await pair.expectSameArchives();
  }));

test("the standby replaces an origin that is frozen or killed, which catches up from an empty disk", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();

    const [first, second] = await pair.settled();
    first.child.kill("SIGSTOP");
    await pair.plays();
    await until("the loss is shown", async () => /does not answer/.test((await second.room()).standby.no_failover));
    first.child.kill("SIGCONT");
    await first.says(/now the standby/);
    await pair.plays();

    const [victim] = await pair.settled();
    await victim.stop("SIGKILL");
    await pair.plays();
    rmSync(join(show.folder, `data${victim.index}`), { recursive: true });
    await pair.start(victim.index);

    await pair.end();
    await pair.expectSameArchives();
    const numbers = pair.events("played").map(({ segment }) => segment);
    assert.ok(numbers.every((number, i) => i === 0 || number > numbers[i - 1]));
  }));

test("etcd may ask for TLS and a password, and losing it costs only the failover", () =>
  Show.of(async (show) => {
    const pair = new Pair(show, "https");
    const certificate = "req -x509 -newkey rsa:2048 -nodes -keyout etcd.key -out etcd.crt -subj /CN=etcd -addext";
    await succeeds(show.run("openssl", [...certificate.split(" "), `subjectAltName=IP:${pair.etcdHost}`]));
    pair.startEtcd("--cert-file", "etcd.crt", "--key-file", "etcd.key", "--bcrypt-cost", 4);
    const etcdctl = (words) => show.run("etcdctl", ["--endpoints", pair.etcdUrl, "--cacert", "etcd.crt", ...words.split(" ")]);
    await until("etcd is up", async () => (await etcdctl("endpoint health").exited) === 0);
    const setUp = ["user add root:root", "user grant-role root root", "user add show:secret", "role add show", "user grant-role show show"];
    for (const words of [...setUp, "role grant-permission show --prefix readwrite /mixcast/", "auth enable"]) await succeeds(etcdctl(words));

    const login = ["--etcd-user", "show", "--etcd-password"];
    for (const [flags, complaint] of [[[...login, "secret"], /certificate verify failed/], [["--etcd-ca", "etcd.crt", ...login, "wrong"], /authentication failed/]]) {
      const server = await pair.start(0, ...flags);
      await until("it says why", async () => complaint.test((await server.room()).standby.no_failover));
      await server.stop();
    }

    await pair.open("--etcd-ca", "etcd.crt", ...login, "secret");
    const [acting] = await pair.settled();
    await pair.etcd.stop("SIGKILL");
    await until("the control room warns", async () => /no failover.*etcd does not answer/i.test(JSON.stringify((await acting.room()).warnings)));
    await pair.plays();
    assert.deepEqual(pair.events("skipped"), []);
  }));

test("an encoder that reconnects to the other server takes the show with it", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [first, second] = await pair.settled();
    await pair.encoder.stop("SIGKILL");
    pair.feed([pair.hosts[second.index]]);
    await first.says(/now the standby/);
    await pair.plays();
    await until("the control room says why there is no failover", async () => /has no input/.test((await second.room()).standby.no_failover));
  }));

test("an empty standby whose partner is gone says so, and goes on air only when it is ordered to", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [first, second] = await pair.settled();
    await pair.plays();
    await first.stop("SIGKILL");

    const byCommand = () => succeeds(show.mixcast("handover", "--force", "--key", "key", `${pair.hosts[second.index]}:7700`));
    const byButton = (server) => new Api(server.control).elect("force");
    for (const order of [byCommand, byButton, "--even-if-unfit"]) {
      await pair.servers[second.index].stop("SIGKILL");
      rmSync(join(show.folder, `data${second.index}`), { recursive: true });
      const server = await pair.start(second.index, ...(typeof order === "string" ? [order] : []));
      if (typeof order !== "string") {
        await server.says(/No fit server/);
        await until("the badge says so", async () => (await server.room()).badge === "No fit server");
        await order(server);
      }
      await server.says(/now the acting origin.*incomplete/);
      await pair.plays();
      const exported = show.mixcast("archive", "export", "--data", `data${second.index}`, "--out", "show.ts");
      assert.equal(await exported.exited, 1);
      assert.match(exported.err, /has not copied all/);
      rmSync(join(show.folder, "show.ts"), { force: true });
    }
  }));
