// A real x264 ladder with two languages, by each input of `broadcast`.
import assert from "node:assert/strict";
import { test } from "node:test";

import { MIXCAST, Show } from "./harness.mjs";
import { makeLadder, RUNG_FLAGS, RUNGS } from "./ladder.mjs";
import { publishAsObs } from "./obs.mjs";
import { succeeds } from "./pair.mjs";
import { assertEndsAs, hashes, numbers, range, view } from "./rung_viewers.mjs";

const KEY = "streamkey123";
const SECONDS = 12;
const SMALL = RUNGS.map(({ name }, index) => ({ name, width: 256 - 64 * index, height: 144 - 32 * index, kbps: 300 >> index }));
const TRANSCODE = SMALL.slice(1).flatMap(({ height, kbps }) => ["--transcode", `${height}:${kbps}`]);
const programs = (...order) => order.map((index) => `-program program_num=${10 + index}:st=${index}:st=3:st=4`).join(" ");
const sends = (show, tracks, url) => succeeds(show.ffmpeg(`-re -i ladder.ts ${tracks} -c copy -pes_payload_size 0 -f mpegts ${url}`));

const INPUTS = {
  udp: { send: (show, url) => sends(show, `-map 0:v -map 0:a ${programs(2, 1, 0)}`, `${url}?pkt_size=1316`) },
  "one program": { protocol: "udp", send: (show, url) => sends(show, "-map 0:v -map 0:a", `${url}?pkt_size=1316`) },
  srt: {
    flags: [10, 11, 12].flatMap((number) => ["--program", number]),
    send: (show, url) => sends(show, `-map 0:v -map 0:a ${programs(2, 0, 1)}`, `${url}?passphrase=${KEY}&linger=30`),
  },
  rtmp: { send: (show) => publishAsObs(show, "ladder.ts", { v: 3, a: 2 }, { host: show.origin, port: 5000, key: KEY }) },
  file: {},
  transcode: { protocol: "srt", flags: TRANSCODE, send: (show, url) => sends(show, "-map 0:v:0 -map 0:a", `${url}?passphrase=${KEY}&linger=30`) },
};

async function play(show, way) {
  const { protocol = way, flags = [], send } = INPUTS[way];
  const input = send ? `${protocol}://${show.origin}:5000` : "ladder.ts";
  const origin = await show.broadcast("--no-port-mapping", "--stream-key", KEY, "--delay-ms", 3000, "--input", input, ...RUNG_FLAGS, ...flags);
  const viewers = SMALL.map(({ name }) => view(show, name, "--rung", name));
  if (send) {
    await send(show, input);
    await origin.says(/has stopped publishing/);
    await show.endEvent();
  }
  await Promise.all([origin, ...viewers].map(succeeds));
  assert.deepEqual(viewers[0].events("ladder").at(-1).rungs.map(({ height }) => height), [144, 112, 80, 0], way);
}

async function check(show, way) {
  // By UDP the smallest picture comes first, and a file must have the largest all the same.
  await succeeds(show.run("sh", ["-c", `${MIXCAST} archive export --data ${show.data} ${way === "udp" ? "--out " : ">"}export.ts`]));
  const sent = {};
  for (const track of ["v:0", "v:1", "v:2", "a:0", "a:1"]) sent[track] = await hashes(show, "ladder.ts", track);
  for (const track of ["v:0", "a:0", "a:1"])
    assertEndsAs(await hashes(show, "export.ts", track), sent[track], sent[track].length - (track === "v:0" ? 0 : 5), `${way}: the export's ${track}`);
  for (const [index, { name }] of SMALL.entries()) {
    assertEndsAs(await numbers(show, `${name}.ts`), range(0, 30 * SECONDS), 90, `${way}: ${name}`);
    if (way !== "transcode" || index === 0) assertEndsAs(await hashes(show, `${name}.ts`, "v:0"), sent[`v:${index}`], 90, `${way}: ${name}`);
    for (const track of ["a:0", "a:1"]) assertEndsAs(await hashes(show, `${name}.ts`, track), sent[track], 120, `${way}: ${name}'s ${track}`);
  }
}

// Runs `story` with so many shows.
const withShows = (count, story, shows = []) => (count === 0 ? story(shows) : Show.of((show) => withShows(count - 1, story, [...shows, show])));

test("each rung has every picture and both languages, by every input", () => {
  const ways = Object.keys(INPUTS);
  return withShows(ways.length, async (shows) => {
    await Promise.all(shows.map((show) => makeLadder(show, { seconds: SECONDS, rungs: SMALL })));
    for (const step of [play, check]) await Promise.all(ways.map((way, index) => step(shows[index], way)));
  });
});
