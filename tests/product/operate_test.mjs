// What an operator relies on: metrics, health, logs, settings, warnings, the doctor and a clean stop.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { getJson, MIXCAST, Show, until } from "./harness.mjs";

const ALERTS = new URL("../../packaging/alerts.yml", import.meta.url).pathname;
const DASHBOARD = JSON.parse(readFileSync(new URL("../../packaging/grafana.json", import.meta.url)));

async function succeeds(program) {
  assert.equal(await program.exited, 0, program.out + program.err);
  return program.out;
}

// Returns each role's process, with the address of its metrics.
async function startEveryRole(show) {
  const roles = {};
  const start = async (role, launch) => {
    const metrics = `${show.newHost()}:9700`;
    roles[role] = Object.assign(await launch("--metrics", metrics, "--log-json"), { metrics });
  };
  const anywhere = () => ["--listen", `${show.newHost()}:7000`];
  await start("broadcast", (...flags) => show.broadcast("--input", "test", "--delay-ms", 1800, ...flags));
  await start("watch", (...flags) => show.watch(...flags));
  await start("relay", (...flags) => show.mixcast("relay", show.link, "--upload-kbps", 50000, ...anywhere(), ...flags));

  const channel = ["--channel", (await succeeds(show.mixcast("keygen", "--out", "key"))).trim()];
  const tracker = `${show.newHost()}:7000`;
  await start("tracker", (...flags) => show.mixcast("tracker", ...channel, "--listen", tracker, ...flags));
  const joining = (...flags) => ["--tracker", tracker, ...anywhere(), ...flags];
  const own = ["--key", "key", "--data", "other", "--upload-kbps", 10000, "--input", "-"];
  await start("origin", (...flags) => show.mixcast("origin", ...own, ...joining(...flags)));
  await start("view", (...flags) => show.mixcast("view", ...channel, "--output", "/dev/null", ...joining(...flags)));
  return roles;
}

async function startPrometheus(show, targets) {
  const config = { global: { scrape_interval: "1s" }, rule_files: [ALERTS], scrape_configs: [{ job_name: "mixcast", static_configs: [{ targets }] }] };
  writeFileSync(join(show.folder, "prometheus.yml"), JSON.stringify(config));
  const address = `${show.newHost()}:9090`;
  show.run("prometheus", ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", `--web.listen-address=${address}`]);
  return async (path) => (await getJson(`http://${address}/api/v1/${path}`)).data;
}

test("Prometheus scrapes every role, and each logs JSON and stops cleanly", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 2);
    const roles = await startEveryRole(show);
    const all = Object.values(roles);
    const prometheus = await startPrometheus(show, all.map(({ metrics }) => metrics));
    const query = async (text) => (await prometheus(`query?query=${encodeURIComponent(text)}`)).result;
    const health = async ({ metrics }) => (await fetch(`http://${metrics}/healthz`)).status;

    await until("an origin without input is unhealthy", async () => (await health(roles.origin)) === 503);
    show.ffmpeg("-re -stream_loop -1 -i clip.ts -c copy -f mpegts -", { stdio: ["ignore", roles.origin.child.stdin, "pipe"] });
    for (const [name, role] of Object.entries(roles)) await until(`${name} is healthy`, async () => (await health(role)) === 200);
    await until("Prometheus sees all as healthy", async () => (await query("mixcast_healthy == 1")).length === all.length);
    assert.deepEqual((await query("mixcast_build_info")).map(({ metric }) => metric.role).sort(), Object.keys(roles).sort());

    for (const { metrics } of all) {
      const promtool = show.run("promtool", ["check", "metrics"]);
      promtool.child.stdin.end(await (await fetch(`http://${metrics}/metrics`)).text());
      await succeeds(promtool);
    }
    await succeeds(show.run("promtool", ["check", "rules", ALERTS]));
    const { rules } = (await prometheus("rules")).groups[0];
    for (const name of rules.flatMap((rule) => rule.query.match(/mixcast_\w+/g) ?? [])) {
      assert.ok((await query(name)).length > 0, `an alert rule uses ${name}, which no role has`);
    }

    for (const { expr } of DASHBOARD.panels.flatMap((panel) => panel.targets)) {
      await until(`the dashboard's ${expr} has a value`, async () => (await query(expr)).some(({ value }) => Number.isFinite(Number(value[1]))));
    }
    for (const who of ["audience", "viewer"]) {
      const mean = async (age) => Number((await query(`sum(mixcast_${who}_${age}_age_seconds_sum) / sum(mixcast_${who}_${age}_age_seconds_count)`))[0].value[1]);
      const [decoded, played] = [await mean("decode"), await mean("play")];
      assert.ok(0 < decoded && decoded < played && played < 6, `${who}: decoded at ${decoded} s, played at ${played} s`);
    }

    assert.match(await succeeds(show.mixcast("doctor", show.link)), /Video plays after/);

    const stopped = Date.now();
    assert.deepEqual(await Promise.all(all.map((role) => role.stop())), all.map(() => 0));
    assert.ok(Date.now() - stopped < 2000);
    for (const [name, { err }] of Object.entries(roles)) {
      const last = err.trim().split("\n").map((line) => JSON.parse(line)).at(-1);
      assert.deepEqual([last.role, last.level, last.message], [name, "info", "stopped"]);
    }

    const doctor = show.mixcast("doctor", show.link);
    assert.equal(await doctor.exited, 1);
    assert.match(doctor.out, /PROBLEM +No tracker answers/);
  }));

test("a stream that is too fast, with keyframes too far apart, gets warnings that say what to set", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 30, 250);
    const origin = await show.broadcast("--input", "clip.ts", "--upload-kbps", 400, "--delay-ms", 1800);
    await origin.says(/Set the encoder's bitrate to 200 kbit\/s/);
    await origin.says(/Set the keyframe interval to 1 s/);
    await until("the control room has both", async () => (await show.controlRoom()).warnings.length === 2);
  }));

test("--max-upload caps the upload, and --no-upload turns it off", () =>
  Show.of(async (show) => {
    await show.broadcast("--input", "test", "--upload-kbps", 6000, "--delay-ms", 1800);
    const [capped, closed] = await Promise.all([show.watch("--max-upload", 1500), show.watch("--no-upload", "--metrics", `${show.origin}:9700`)]);
    await show.audience(3, "--no-upload"); // More than the origin can feed, so upload is wanted.
    await until("the capped viewer uploads", async () => (await capped.status()).upload_kbps > 700);
    const rates = [];
    await until("5 s have passed", async () => rates.push((await capped.status()).upload_kbps) === 100);
    assert.ok(Math.max(...rates) < 1500 * 1.05, `${Math.max(...rates)} kbit/s`);
    assert.match(await (await fetch(`http://${show.origin}:9700/metrics`)).text(), /^mixcast_viewer_sent_packets_total 0$/m);
    assert.ok((await closed.status()).upload_kbps < 150);
  }));

test("a flag beats the environment, which beats the file", () =>
  Show.of(async (show) => {
    const check = async (text, env = {}, ...flags) => {
      writeFileSync(join(show.folder, "my.toml"), text);
      const program = show.run(MIXCAST, ["check", "broadcast", "--config", "my.toml", ...flags], { env });
      return `${await program.exited} ${program.err}`;
    };
    assert.match(await check(await succeeds(show.mixcast("config"))), /^0 /);
    assert.match(await check("[broadcast]\n\nuplaod_kbps = 5"), /^1 .*my.toml:3: .*'uplaod_kbps'/);
    assert.match(await check("[broadcast]\ndelay_ms = 9000"), /^1 .*my.toml:2: .*9000/);
    assert.match(await check("[broadcats]"), /^1 .*'broadcats'/);
    assert.match(await check("", { MIXCAST_LISTEN: "nowhere" }), /^1 .*MIXCAST_LISTEN/);

    const file = '[broadcast]\ninput = ["from-file"]';
    assert.match(await check(file), /'from-file' is not/);
    assert.match(await check(file, { MIXCAST_INPUT: "from-env" }), /'from-env' is not/);
    assert.match(await check(file, { MIXCAST_INPUT: "from-env" }, "--input", "from-flag"), /'from-flag' is not/);

    const link = `mixcast://127.0.0.1:7700/${"ab".repeat(32)}`;
    writeFileSync(join(show.folder, "my.toml"), `[relay]\nlink = "${link}"\nupload_kbps = 900000\nlog_json = true`);
    const relay = show.mixcast("check", "relay", "--config", "my.toml");
    await succeeds(relay);
    assert.equal(JSON.parse(relay.err).role, "relay");
  }));
