// The commands and the script that an organizer is given do what they say.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { Api } from "./api.mjs";
import { Show } from "./harness.mjs";
import { succeeds } from "./pair.mjs";

const run = promisify(execFile);

test("the printed export command gives its own event after later ones", () =>
  Show.of(async (show) => {
    [show.atEventEnd, show.data] = [[], "the club's data"];
    const origin = await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--stream-key", "the-stream-key", "--no-port-mapping");
    const api = new Api(show.control);
    await api.ok("POST", "events/1/end");
    await origin.says(/event 1 had no video/);
    for (const id of [2, 3]) {
      await Promise.all([api.ok("PUT", `events/${id}`), show.makeClip(`${id}.mp4`, 1, 15, `-vf hue=h=${id * 70}`)]);
      await succeeds(show.ffmpeg(`-re -i ${id}.mp4 -c copy -f flv rtmp://${show.origin}:1935/live/the-stream-key`));
      await api.ok("POST", `events/${id}/end`);
    }
    assert.doesNotMatch(origin.err, /--event last/);
    const words = await run("sh", ["-c", `printf '%s\\n' ${origin.err.match(/to export event 2: mixcast (.*)/)[1]}`]);
    await succeeds(show.mixcast(...words.stdout.trim().split("\n")));
    assert.deepEqual((await show.decode("event-2.mp4")).video, (await show.decode("2.mp4")).video);
  }));

// Runs two matches against an API whose Ends are answered by `answer`, which gets their count.
async function runDay(show, answer, { firstClip = "clip.mp4", paths = [""], env } = {}) {
  await show.makeClip("clip.mp4", 1);
  let ends = 0;
  const server = createServer((request, response) => {
    const status = { event: { id: 1, state: "open" }, addresses: [{ label: "OBS server", text: show.folder }] };
    const [code, body] = request.url === "/events/1/end" ? answer(++ends) : [200, status];
    if (request.url.startsWith("/away")) return request.socket.destroy();
    if (!code) return request.socket.destroy();
    response.writeHead(code).end(`${JSON.stringify(body)}\n`);
  }).listen(0, "127.0.0.1").unref();
  await once(server, "listening");
  const script = fileURLToPath(new URL("../../docs/matchday.sh", import.meta.url));
  const day = run(script, paths.map((path) => `http://127.0.0.1:${server.address().port}${path}`), { env: { ...process.env, TOKEN: "token", ...env } });
  day.child.stdin.end(`${join(show.folder, firstClip)} Semifinal\n${join(show.folder, "clip.mp4")} Final\n`);
  return day.catch((failure) => failure);
}

test("matchday.sh repeats an End until it is answered with 200", () =>
  Show.of(async (show) => {
    const day = await runDay(show, (ends) => [ends % 3 ? 202 : 200, { state: "ended", recording: ends }]);
    assert.deepEqual([day.code, day.stdout], [undefined, "3 Semifinal\n6 Final\n"]);
  }));

test("matchday.sh repeats a request that got no answer", () =>
  Show.of(async (show) => {
    const day = await runDay(show, (ends) => (ends % 2 ? [] : [200, { state: "ended", recording: ends }]));
    assert.deepEqual([day.code, day.stdout], [undefined, "2 Semifinal\n4 Final\n"]);
  }));

test("matchday.sh goes on after a match with holes, and fails in the end", () =>
  Show.of(async (show) => {
    const day = await runDay(show, (ends) => (ends !== 2 ? [202, { state: "ended", recording: 1, holes: ["2 s are missing"] }] : [200, { state: "ended", recording: 2 }]));
    assert.deepEqual([day.code, day.stdout], [1, "1 Semifinal\n2 Final\n"]);
    assert.match(day.stderr, /2 s are missing/);
  }));

test("matchday.sh succeeds if an End that waited for a partner is confirmed after the last match", () =>
  Show.of(async (show) => {
    const holes = ["a partner has not been heard"];
    const day = await runDay(show, (ends) => (ends === 1 ? [202, { state: "ended", recording: 1, holes }] : [200, { state: "ended", recording: ends }]));
    assert.deepEqual([day.code, day.stdout], [undefined, "1 Semifinal\n2 Final\n"]);
  }));

for (const [trouble, setting] of [["FFmpeg fails", { firstClip: "missing.mp4" }], ["the first server is away", { paths: ["/away", ""] }]]) {
  test(`matchday.sh ends each match if ${trouble}, and fails in the end`, () =>
    Show.of(async (show) => {
      const day = await runDay(show, (ends) => [200, { state: "ended", recording: ends }], setting);
      assert.deepEqual([day.code, day.stdout], [1, "1 Semifinal\n2 Final\n"]);
    }));
}

test("matchday.sh gives up an End that is never done", () =>
  Show.of(async (show) => {
    const day = await runDay(show, () => [202, { state: "ending" }], { env: { PATIENCE: "3" } });
    assert.equal(day.code, 1);
    assert.match(day.stderr, /events\/1\/end is not done/);
  }));
