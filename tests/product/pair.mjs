// Two `mixcast broadcast` servers, a real etcd, and one encoder that feeds both.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";

import { getJson, MIXCAST, until } from "./harness.mjs";

export async function succeeds(program) {
  assert.equal(await program.exited, 0, program.out + program.err);
  return program.out;
}

// The export fails for no other reason than a partner that has not been heard.
export async function awaitsPartner(program) {
  assert.equal(await program.exited, 1, program.err);
  assert.match(program.err, /a partner has not been heard since .* That is the only doubt/);
  return program.out;
}

const linesOf = (text) => text.split("\n").slice(0, -1).map((line) => JSON.parse(line));

export class Pair {
  servers = [];
  key = "key";
  input = (host) => ["--input", `udp://${host}:5000`];

  constructor(show, scheme = "http", count = 2) {
    this.show = show;
    this.hosts = Array.from({ length: count }, () => show.newHost());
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
    const own = ["--key", this.key, ...this.input(hosts[index]), "--delay-ms", 3000];
    const partners = hosts.flatMap((host, other) => (other === index ? [] : ["--partner", `${host}:7700`]));
    const program = await show.broadcast(...own, ...partners, "--etcd", this.etcdUrl, ...flags);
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
    for (const index of this.hosts.keys()) await this.start(index, ...flags);
    this.feed(this.hosts);
    await show.watch("--events", "events");
    await this.plays();
  }

  // Resolves to [acting, standby] once a takeover is possible.
  settled() {
    return until("one acts and the other is ready", async () => {
      const standbys = await Promise.all(this.servers.map(async (each) => (await each.room()).standby));
      const acting = standbys.findIndex((each) => each.acting);
      const ready = standbys.every((each) => !each.no_failover) && standbys.filter((each) => each.acting).length === 1;
      return ready && [this.servers[acting], this.servers.at(acting - 1)];
    });
  }

  events(kind, file = "events") {
    return linesOf(readFileSync(join(this.show.folder, file), "utf8")).filter(({ event }) => event === kind);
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
