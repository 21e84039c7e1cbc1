// `mixcast check` refuses the settings with which a role would not start, and changes nothing.
import assert from "node:assert/strict";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show } from "./harness.mjs";

async function check(show, line, ...flags) {
  writeFileSync(join(show.folder, "my.toml"), `[broadcast]\ndata = "${show.data}"\npublic = "${show.origin}"\nno_port_mapping = true\n${line}\n`);
  const program = show.mixcast("check", "broadcast", "--config", "my.toml", ...flags);
  return (await program.exited) === 0 ? "good" : program.err;
}

test("files that cannot be written are named, and others are not created", () =>
  Show.of(async (show) => {
    for (const key of ["events", "trace"]) {
      assert.match(await check(show, `${key} = "no/folder/log"`), new RegExp(`--${key}: cannot open`));
      assert.match(await check(show, "", `--${key}`, "."), /is a folder/);
      assert.equal(await check(show, `${key} = "no/folder/log"`, `--${key}`, "log"), "good");
      assert.equal(await check(show, "", "--data", "new", `--${key}`, "new/log"), "good");
      assert.ok(!existsSync(join(show.folder, "log")));
    }
  }));

test("an edge is refused more viewers than a shard has links for", () =>
  Show.of(async (show) => {
    const program = show.mixcast("check", "edge", "--viewers-per-shard", "8065");
    assert.notEqual(await program.exited, 0);
    assert.match(program.err, /--viewers-per-shard.* from 1 to 8064/);
  }));

test("a port that is used twice is named", () =>
  Show.of(async (show) => {
    assert.match(await check(show, 'metrics = "127.0.0.1:8701"'), /--control and --metrics both use TCP port 8701/);
    assert.match(await check(show, 'metrics = "127.0.0.1:7700"'), /--listen and --metrics/);
    assert.match(await check(show, 'control = "127.0.0.1:1935"'), /--control and --input/);
    assert.equal(await check(show, 'metrics = "127.0.0.2:8701"'), "good");
    assert.equal(await check(show, 'metrics = "127.0.0.1:8890"'), "good", "SRT has that port for UDP");
    for (const kind of ["srt", "udp"]) assert.match(await check(show, "", "--input", `${kind}://0.0.0.0:7700`), /--listen and --input both use UDP port 7700/);
    assert.match(await check(show, "", "--input", "srt://0.0.0.0:9000", "--input", "whip://0.0.0.0:9000"), /both use UDP port 9000/);
    assert.equal(await check(show, "", "--input", "srt://0.0.0.0:9000", "--input", "rtmp://0.0.0.0:9000"), "good");
  }));

test("an address of another machine, a URL without its scheme, and a missing FFmpeg are named", () =>
  Show.of(async (show) => {
    for (const flag of ["--control", "--listen", "--metrics", "--web"]) {
      assert.match(await check(show, "", flag, "203.0.113.7:8000"), new RegExp(`${flag}: .* not an address of this machine`));
      assert.equal(await check(show, "", flag, `${show.origin}:8000`), "good");
    }
    assert.equal(await check(show, "", "--input", "udp://239.1.2.3:5000"), "good");
    for (const flag of ["--web-url", "--fallback", "--safety-net"]) {
      assert.match(await check(show, "", flag, "live.example"), new RegExp(`${flag}: .* not an http or https URL`));
      assert.equal(await check(show, "", flag, "https://live.example"), "good");
    }
    assert.equal(await check(show, "", "--transcode", "360:500"), "good");
    const bare = show.run(MIXCAST, ["check", "broadcast", "--config", "my.toml", "--transcode", "360:500"], { env: { PATH: show.folder } });
    assert.equal(await bare.exited, 1);
    assert.match(bare.err, /--transcode needs FFmpeg/);
  }));

test("a viewer's or a relay's file that cannot be written is named", () =>
  Show.of(async (show) => {
    const key = show.mixcast("keygen", "--out", "event.key");
    assert.equal(await key.exited, 0, key.err);
    for (const role of [["watch", "--no-port-mapping"], ["relay", "--upload-kbps", 5000]]) {
      const program = show.mixcast("check", ...role, `mixcast://${show.origin}:7700/${key.out.trim()}`, "--events", "no/folder/log");
      assert.equal(await program.exited, 1);
      assert.match(program.err, /--events: cannot open/);
    }
  }));

test("stored settings that cannot be read are named", () =>
  Show.of(async (show) => {
    mkdirSync(join(show.data, "api"), { recursive: true });
    writeFileSync(join(show.data, "api/settings.json"), "");
    assert.match(await check(show, ""), /settings\.json/);
  }));
