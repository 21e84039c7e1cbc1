// Two `mixcast broadcast` servers, a real etcd, and one encoder that feeds both.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { getJson, MIXCAST, Show, until } from "./harness.mjs";

async function succeeds(program) {
  assert.equal(await program.exited, 0, program.out + program.err);
  return program.out;
}

const linesOf = (text) => text.split("\n").slice(0, -1).map((line) => JSON.parse(line));

class Pair {
  servers = [];

  constructor(show, scheme = "http") {
    this.show = show;
    this.hosts = [show.newHost(), show.newHost()];
    this.etcdHost = show.newHost();
    this.etcdUrl = `${scheme}://${this.etcdHost}:2379`;
    this.keygen = show.mixcast("keygen", "--out", "key");
  }

  startEtcd(...flags) {
    const peer = `http://${this.etcdHost}:2380`;
    const urls = ["--listen-client-urls", this.etcdUrl, "--advertise-client-urls", this.etcdUrl, "--listen-peer-urls", peer];
    const cluster = ["--initial-advertise-peer-urls", peer, "--initial-cluster", `default=${peer}`];
    this.etcd = this.show.run("etcd", ["--data-dir", "etcd", ...urls, ...cluster, ...flags]);
  }

  async start(index, ...flags) {
    const { show, hosts } = this;
    await this.keygen.exited;
    [show.origin, show.data] = [hosts[index], `data${index}`];
    const own = ["--key", "key", "--input", `udp://${hosts[index]}:5000`, "--delay-ms", 3000];
    const program = await show.broadcast(...own, "--partner", `${hosts[1 - index]}:7700`, "--etcd", this.etcdUrl, ...flags);
    const { control } = show;
    return (this.servers[index] = Object.assign(program, { index, control, room: () => getJson(`${control}status.json`) }));
  }

  feed(hosts) {
    const outputs = hosts.map((host) => `[f=mpegts:onfail=ignore]udp://${host}:5000?pkt_size=1316`).join("|");
    this.encoder = this.show.ffmpeg(`-re -i clip.ts -map 0 -c copy -f tee ${outputs}`);
  }

  // Both servers, and a viewer that plays.
  async open(...flags) {
    const { show } = this;
    await show.makeClip("clip.ts", 90, 30, this.rate);
    for (const index of [0, 1]) await this.start(index, ...flags);
    this.feed(this.hosts);
    await show.watch("--events", "events");
    await this.plays();
  }

  // Resolves to [acting, standby] once a takeover is possible.
  settled() {
    return until("one acts and the other is ready", async () => {
      const standbys = await Promise.all(this.servers.map(async (each) => (await each.room()).standby));
      const acting = standbys.findIndex((each) => each.acting);
      const ready = standbys.every((each) => !each.no_failover) && !standbys[1 - acting].acting;
      return ready && [this.servers[acting], this.servers[1 - acting]];
    });
  }

  events(kind) {
    return linesOf(readFileSync(join(this.show.folder, "events"), "utf8")).filter(({ event }) => event === kind);
  }

  // Beyond what the viewer can hold already.
  async plays() {
    const newest = () => this.events("decoded").at(-1)?.segment ?? 0;
    const before = await until("it has an event log", () => newest() + 1);
    await until("the viewer plays on", () => this.events("played").at(-1).segment > before + 30);
  }

  async end() {
    await fetch(`${(await this.settled())[1].control}end`, { method: "POST" });
    for (const server of this.servers) await succeeds(server);
  }

  async expectSameArchives() {
    const archive = (verb, index) => this.show.run("sh", ["-c", `${MIXCAST} archive ${verb} --data data${index} > ${verb}${index}`]);
    const digest = (name) => createHash("sha256").update(readFileSync(join(this.show.folder, name))).digest("hex");
    for (const verb of ["list", "export"]) {
      await Promise.all([0, 1].map((index) => succeeds(archive(verb, index))));
      assert.equal(digest(`${verb}0`), digest(`${verb}1`), verb);
    }
    // No frame is missing, and none is there twice.
    const [exported, sent] = [(await this.show.decode("export0")).video, (await this.show.decode("clip.ts")).video];
    const whole = exported.slice(0, -5); // The end may cut a frame off from those that it refers to.
    const from = sent.indexOf(whole[0]);
    assert.deepEqual(whole, sent.slice(from, from + whole.length));
    assert.ok(whole.length >= this.events("played").length / 2);
  }
}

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
    await fetch(`${second.control}handover`, { method: "POST" });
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
    const byButton = (server) => fetch(`${server.control}force`, { method: "POST" });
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

test("an origin that loses its standby and etcd keeps its input, says why it is off the air, and obeys an order", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await pair.open();
    const [acting, standby] = await pair.settled();
    await until("it relies on the standby", async () => !(await acting.room()).standby.one_disk);
    await pair.etcd.stop("SIGKILL");
    await standby.stop("SIGKILL");
    await acting.says(/Nothing is being published.*--force/);
    await until("the room says so", async () => (await acting.room()).standby.withheld);

    await succeeds(show.mixcast("handover", "--force", "--key", "key", `${pair.hosts[acting.index]}:7700`));
    await pair.plays();
    await until("it says that there is one disk", async () => (await acting.room()).standby.one_disk);
    await fetch(`${acting.control}end`, { method: "POST" });
    await acting.exited;
    await show.mixcast("archive", "export", "--data", `data${acting.index}`, "--accept-holes", "--out", "show.ts").exited;
    const [exported, sent] = [(await show.decode("show.ts")).video.slice(0, -5), (await show.decode("clip.ts")).video];
    const from = sent.indexOf(exported[0]);
    assert.deepEqual(exported, sent.slice(from, from + exported.length));
  }));

test("`mixcast origin` is healthy as a standby for as long as it could take over", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 90);
    const channel = (await succeeds(pair.keygen)).trim();
    const tracker = `${show.newHost()}:7000`;
    show.mixcast("tracker", "--channel", channel, "--listen", tracker);

    const health = async (host) => {
      const response = await fetch(`http://${host}:9700/healthz`);
      return `${response.status} ${await response.text()}`;
    };
    for (const [index, host] of pair.hosts.entries()) {
      const own = ["--key", "key", "--data", `data${index}`, "--listen", `${host}:7700`, "--metrics", `${host}:9700`, "--input", "-"];
      const others = ["--tracker", tracker, ...pair.hosts.flatMap((each) => ["--partner", `${each}:7700`]), "--etcd", pair.etcdUrl];
      const origin = show.mixcast("origin", ...own, ...others, "--upload-kbps", 10000);
      show.ffmpeg("-re -i clip.ts -c copy -f mpegts -", { stdio: ["ignore", origin.child.stdin, "pipe"] });
      await until(`server ${index} is healthy`, async () => (await health(host)).startsWith("200"));
    }
    // Each was named as its own partner too, as in the guide. With three servers, the terms would be 1, 2, 4.
    const handover = (...words) => show.mixcast("handover", "--key", "key", ...words);
    for (const term of [2, 3]) {
      await until("both are healthy", async () => (await Promise.all(pair.hosts.map(health))).every((each) => each.startsWith("200")));
      const command = handover(`${pair.hosts[0]}:7700`);
      await succeeds(command);
      assert.match(command.err, new RegExp(`term ${term}`));
    }
    assert.notEqual(await handover("--force", `${pair.hosts[0]}:7700`).exited, 0, "it is on air already");
    await until("the standby is healthy again", async () => (await health(pair.hosts[1])).startsWith("200"));

    const etcd = async (method, body) => (await fetch(`${pair.etcdUrl}/v3/maintenance/${method}`, { method: "POST", body: JSON.stringify(body) })).json();
    await etcd("alarm", { action: "ACTIVATE", alarm: "NOSPACE", memberID: (await etcd("status", {})).header.member_id });
    await until("a full etcd makes the standby unhealthy", async () => /^503 .*space exceeded/.test(await health(pair.hosts[1])));

    await pair.etcd.stop("SIGKILL");
    await until("the standby says why it is not", async () => /^503 .*etcd does not answer/.test(await health(pair.hosts[1])));
    assert.match(await health(pair.hosts[0]), /^200/);
  }));

test("a standby is unhealthy as soon as it could not take over", () =>
  Show.of(async (show) => {
    const pair = new Pair(show);
    pair.startEtcd();
    await show.makeClip("clip.ts", 90, 30, pair.rate);
    for (const [index, host] of pair.hosts.entries()) await pair.start(index, "--metrics", `${host}:9700`);
    pair.feed(pair.hosts);
    const [, standby] = await pair.settled();
    const health = async () => (await fetch(`http://${pair.hosts[standby.index]}:9700/healthz`)).status;
    await until("it is healthy", async () => (await health()) === 200);

    const said = standby.err.length;
    await pair.etcd.stop("SIGKILL");
    await until("it is not", async () => (await health()) === 503);
    assert.doesNotMatch(standby.err.slice(said), /no failover: etcd/i, "the badge and the terminal wait five seconds more");
  }));
