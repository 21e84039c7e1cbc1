// A real x264 ladder with two languages, through real processes.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Show, until } from "./harness.mjs";

const RUNGS = ["large", "medium", "small"];
const SECONDS = 16;

async function succeeds(program) {
  assert.equal(await program.exited, 0, program.err);
  return program.out;
}

function makeLadder(show) {
  const sources = "-f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i sine=440 -f lavfi -i sine=880";
  const scale = "-filter_complex [0]split=3[a][x][y];[x]scale=214:120[b];[y]scale=128:72[c]";
  const tracks = "-map [a] -map [b] -map [c] -map 1 -map 2 -c:a aac";
  const video = "-c:v libx264 -preset veryfast -force_key_frames expr:gte(t,n_forced) -sc_threshold 0";
  const programs = RUNGS.map((_, index) => `-program st=${index}:st=3:st=4`).join(" ");
  return succeeds(show.ffmpeg(`${sources} -t ${SECONDS} ${scale} ${tracks} ${video} ${programs} ladder.ts`));
}

async function hashes(show, file, options) {
  const list = await succeeds(show.ffmpeg(`-i ${file} ${options} -autoscale 0 -vsync passthrough -f framemd5 -`));
  return list.split("\n").filter((line) => /^\d/.test(line)).map((line) => line.split(",")[5].trim());
}

function events(show, name, kind) {
  const lines = readFileSync(join(show.folder, `${name}.jsonl`), "utf8").split("\n").slice(0, -1);
  return lines.map((line) => JSON.parse(line)).filter((line) => line.event === kind);
}

function assertExact(show, name) {
  const published = new Map(events(show, "origin", "published").map((line) => [line.segment, line]));
  let output = readFileSync(join(show.folder, `${name}.ts`));
  let last;
  for (const { segment, rung, bytes } of events(show, name, "played")) {
    const sha256 = createHash("sha256").update(output.subarray(0, bytes)).digest("hex");
    assert.deepEqual({ bytes, sha256 }, published.get(segment).rungs[rung]);
    assert.ok(rung === last || published.get(segment).switch_point);
    [last, output] = [rung, output.subarray(bytes)];
  }
  assert.equal(output.length, 0);
  assert.deepEqual(events(show, name, "skipped"), []);
}

// The rungs that it shows in turn. It must have every picture and all sound, from its start to the show's end.
async function rungsShown(show, name) {
  const sources = await Promise.all(RUNGS.map((_, index) => hashes(show, "ladder.ts", `-map 0:v:${index}`)));
  const pictures = await hashes(show, `${name}.ts`, "-map 0:v");
  assert.ok(pictures.length >= 150);
  for (const language of ["-map 0:a:0 -c copy", "-map 0:a:1 -c copy"]) {
    const sound = await hashes(show, `${name}.ts`, language);
    assert.ok(sound.length >= 200);
    assert.deepEqual(sound, (await hashes(show, "ladder.ts", language)).slice(-sound.length));
  }
  const rungs = pictures.map((hash, i) => RUNGS[sources.findIndex((source) => source.at(i - pictures.length) === hash)]);
  return rungs.filter((rung, i) => i === 0 || rung !== rungs[i - 1]);
}

test("viewers keep to a rung or switch by command, and get every picture once", () =>
  Show.of(async (show) => {
    await makeLadder(show);
    const channel = (await succeeds(show.mixcast("keygen", "--out", "event.key"))).trim();
    const tracker = `${show.newHost()}:7000`;
    const mesh = (name) => ["--listen", `${show.newHost()}:7000`, "--tracker", tracker, "--events", `${name}.jsonl`];
    const view = (name, ...flags) => show.mixcast("view", "--channel", channel, ...mesh(name), "--output", `${name}.ts`, ...flags);
    show.mixcast("tracker", "--channel", channel, "--listen", tracker);
    const viewers = {
      pinned: view("pinned", "--rung", "large"),
      screen: view("screen", "--max-height", 100),
      listener: view("listener", "--rung", "audio"),
      zapper: view("zapper", "--rung", "small", "--commands", "-"),
    };
    const misspelt = view("misspelt", "--rung", "huge");
    const names = RUNGS.flatMap((name) => ["--rung", name]);
    const origin = show.mixcast("origin", "--key", "event.key", "--data", show.data, ...mesh("origin"), "--upload-kbps", 20000, "--input", "-", ...names);
    const clip = readFileSync(join(show.folder, "ladder.ts"));
    const began = Date.now();
    let written = 0;
    const feeder = setInterval(() => {
      const due = Math.min(188 * Math.floor((clip.length / 188) * ((Date.now() - began) / 1000 / SECONDS)), clip.length);
      if (written < clip.length) origin.child.stdin[due < clip.length ? "write" : "end"](clip.subarray(written, due));
      written = due;
    }, 20);
    show.atEnd(() => clearInterval(feeder));

    for (const rung of ["small", "large", "medium"]) {
      viewers.zapper.child.stdin.write(`${JSON.stringify({ rung })}\n`);
      await until(`it plays ${rung}`, () => events(show, "zapper", "played").at(-1).rung === rung, SECONDS);
    }
    viewers.zapper.child.stdin.write('{"rung":"huge"}\n');
    await viewers.zapper.says(/no rung named huge/);
    for (const [name, viewer] of Object.entries(viewers)) {
      await succeeds(viewer);
      assertExact(show, name);
    }
    assert.deepEqual(events(show, "zapper", "ladder")[0].rungs.map((rung) => rung.height), [180, 120, 72, 0]);
    assert.deepEqual(events(show, "zapper", "switched").map((line) => `${line.to} ${line.reason}`), ["large choice", "medium choice"]);
    assert.deepEqual(await rungsShown(show, "pinned"), ["large"]);
    assert.deepEqual(await rungsShown(show, "screen"), ["small"]);
    assert.deepEqual(await rungsShown(show, "zapper"), ["small", "large", "medium"]);
    const heard = await hashes(show, "listener.ts", "-map 0:a:1 -c copy");
    assert.ok(heard.length >= 200);
    assert.deepEqual(heard, (await hashes(show, "ladder.ts", "-map 0:a:1 -c copy")).slice(-heard.length));
    assert.equal(await misspelt.exited, 1);
    assert.match(misspelt.err, /no rung named huge; it has large, medium, small/);
  }));
