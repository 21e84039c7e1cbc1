// The HTTP API of one server, by curl.
import assert from "node:assert/strict";
import { existsSync, mkdirSync, readFileSync, rmdirSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";

import { Api, PNG, Receiver } from "./api.mjs";
import { getJson, Show, until } from "./harness.mjs";

const TITLE = `<b>Final</b> "5:4" & 'more' \\ {} %s 決勝 🏆`;
const [OLD_KEY, NEW_KEY] = ["the-old-key-1", "the_new_key_2"];

async function start(show, ...flags) {
  show.atEventEnd = [];
  const inputs = ["--input", `rtmp://${show.origin}:1935`, "--input", `srt://${show.origin}:8890`];
  const server = await show.broadcast(...inputs, "--stream-key", OLD_KEY, "--no-port-mapping", ...flags);
  return [new Api(show.control), server];
}

const byRtmp = (show, key) => show.ffmpeg(`-re -stream_loop -1 -i clip.mp4 -c copy -f flv rtmp://${show.origin}:1935/live/${key}`);
const bySrt = (show, key) => show.ffmpeg(`-re -stream_loop -1 -i clip.mp4 -c copy -f mpegts srt://${show.origin}:8890?passphrase=${key}`);
const settingsOf = (api) => Promise.all(["events", "page", "stream-key", "webhooks"].map((path) => api.get(path)));
const story = (name, body) => it(name, () => Show.of(body));

const BAD_REQUESTS = [
  ["no_such_path", "GET", "nothing"],
  ["wrong_method", "DELETE", "events/1"],
  ["wrong_method", "GET", "events/1/end"],
  ["invalid_value", "GET", "status?samples=all"],
  ["invalid_value", "POST", "events/current/end"],
  ["invalid_value", "POST", "events/0/end"],
  ["no_such_event", "POST", "events/2/end"],
  ["unknown_member", "POST", "events/1/end", { dry_run: true }],
  ["event_not_ended", "PUT", "events/2"],
  ["invalid_json", "PATCH", "page", "{"],
  ["invalid_json", "PATCH", "page", Buffer.from('{"title":"\xff"}', "latin1")],
  ["too_large", "PATCH", "page", "[".repeat(100_000)],
  ["unknown_member", "PATCH", "page", { title: "good", titel: "bad" }],
  ["invalid_value", "PATCH", "page", { title: "good", starts_at: "2030-02-30T10:00Z" }],
  ["invalid_value", "PATCH", "page", { starts_at: "2030-02-01T10:00" }],
  ["invalid_value", "PATCH", "page", { title: 7 }],
  ["invalid_value", "PATCH", "page", { title: "two\nlines" }],
  ["invalid_value", "PATCH", "page", { title: "é".repeat(201) }],
  ["not_a_picture", "PUT", "poster", "<svg/>"],
  ["too_large", "PUT", "poster", Buffer.concat([PNG, Buffer.alloc(2_000_000)])],
  ["no_poster", "GET", "poster"],
  ["invalid_value", "PUT", "stream-key", { key: "short" }],
  ["invalid_value", "PUT", "stream-key", { key: "has a space in it" }],
  ["invalid_value", "DELETE", "encoders/null"],
  ["no_such_edge", "PATCH", "edges/paris", { drained: true }],
  ["no_standby", "POST", "handover", { term: 0 }],
  ["invalid_value", "POST", "force", {}],
  ["invalid_value", "PUT", "webhooks/a", { url: "not a URL" }],
  ["invalid_value", "PUT", "webhooks/a.b", { url: "" }],
];

describe("one server", { concurrency: true }, () => {
  story("a bad request changes nothing, and says why", async (show) => {
    const [api, server] = await start(show, "--title", "Before");
    assert.deepEqual([await server.printed("API address"), await server.printed("API token")], [api.root, api.token]);
    const before = await settingsOf(api);
    for (const [code, ...request] of BAD_REQUESTS) assert.equal(await api.refusal(...request), code, request.slice(0, 2).join(" "));

    const stranger = Object.assign(new Api(show.control), { token: "0".repeat(24) });
    const { paths } = await stranger.get("openapi.json");
    for (const [path, item] of Object.entries(paths)) {
      for (const method of Object.keys(item).filter((key) => item[key].responses?.[401]))
        assert.equal(await stranger.refusal(method.toUpperCase(), path.slice(1).replace(/{\w+}/, "1")), "unauthorized");
    }

    const obstacle = join(show.data, "api/settings.json.new");
    mkdirSync(obstacle, { recursive: true });
    assert.equal(await api.refusal("PATCH", "page", { title: "Not stored" }), "disk_failed");
    rmdirSync(obstacle);
    assert.deepEqual(await settingsOf(api), before);
  });

  story("what is confirmed survives a crash, until a flag is changed", async (show) => {
    let [api, server] = await start(show, "--title", "By flag");
    await api.ok("PATCH", "page", { title: TITLE }, "-H", "Transfer-Encoding: chunked");
    await api.ok("PATCH", "page", { starts_at: "2099-06-01T17:00:00.000Z" });
    await api.ok("PUT", "poster", PNG, "-H", "Expect: 100-continue");
    await Receiver.start(show, api);
    await api.ok("PUT", "stream-key", { key: NEW_KEY });
    const confirmed = await settingsOf(api);
    await server.stop("SIGKILL");

    [api, server] = await start(show, "--title", "By flag");
    assert.deepEqual(await settingsOf(api), confirmed);
    assert.equal(await server.printed("OBS stream key"), NEW_KEY);
    const folder = `http://${show.origin}:7700/${show.link.split("/").at(-1)}/`;
    const shown = await getJson(`${folder}event.json`);
    assert.deepEqual([shown.title, shown.starts_at], [TITLE, "2099-06-01T17:00:00.000Z"]);
    assert.deepEqual([Buffer.from(await (await fetch(folder + shown.poster)).arrayBuffer()), await api.get("poster")], [PNG, PNG]);
    await api.ok("DELETE", "poster");
    await api.ok("PATCH", "page", { starts_at: null });
    await server.stop("SIGKILL");

    const withOldToken = api;
    [api] = await start(show, "--title", "Another flag", "--api-token", "a-token-of-our-own-choice");
    assert.equal(await withOldToken.refusal("GET", "page"), "unauthorized");
    assert.deepEqual([await api.get("page"), await api.get("stream-key")], [{ title: "Another flag", starts_at: null, poster: null }, { key: NEW_KEY }]);
  });

  story("a repeated End or Begin never touches the next event", async (show) => {
    let [api, server] = await start(show);
    const ended = { id: 1, state: "ended", recording: null };
    assert.deepEqual(await Promise.all([1, 2, 3].map(() => api.ok("POST", "events/1/end"))), [ended, ended, ended]);
    await Promise.all([1, 2, 3].map(() => api.ok("PUT", "events/2")));
    assert.deepEqual(await api.ok("POST", "events/1/end"), ended);
    assert.deepEqual(await api.get("events/2"), { id: 2, state: "open", recording: null });
    await api.ok("POST", "events/2/end");
    assert.deepEqual([await api.refusal("PUT", "events/2"), await api.refusal("PUT", "events/4")], ["event_ended", "not_next_event"]);
    await server.stop("SIGKILL");

    [api, server] = await start(show, "--exit-at-end");
    await api.ok("POST", "events/2/end");
    assert.deepEqual((await api.get("status")).event, { id: 3, state: "open", recording: null });
    await api.ok("POST", "events/3/end");
    assert.equal(await server.exited, 0);
  });

  for (const send of [byRtmp, bySrt]) {
    story(`a new key keeps the encoder on, and locks it out once it is dropped (${send.name})`, async (show) => {
      await show.makeClip("clip.mp4", 2);
      const [api] = await start(show);
      const publisher = () => until("an encoder publishes", async () => (await api.get("encoders")).encoders[0]);
      const first = send(show, OLD_KEY);
      const { id } = await publisher();
      await api.ok("PUT", "stream-key", { key: NEW_KEY });
      assert.equal((await publisher()).id, id);
      assert.match(readFileSync(join(show.data, "addresses.txt"), "utf8"), new RegExp(`passphrase=${NEW_KEY}`));

      assert.deepEqual(await api.ok("DELETE", `encoders/${id}`), { encoders: [] });
      assert.notEqual(await first.exited, 0);
      assert.notEqual(await send(show, OLD_KEY).exited, 0);
      send(show, NEW_KEY);
      const second = await publisher();
      assert.deepEqual(await api.ok("DELETE", `encoders/${id}`), { encoders: [second] });
    });
  }

  story("webhooks come in order through a receiver's failures and a crash, and hold nothing up", async (show) => {
    await show.makeClip("clip.mp4", 2);
    const [api, server] = await start(show);
    const [well, ill] = [await Receiver.start(show, api, "well"), await Receiver.start(show, api, "ill")];
    ill.status = 0;
    const encoder = byRtmp(show, OLD_KEY);
    await well.hears("1 event.on_air");
    await encoder.stop("SIGKILL");
    await well.hears("1 trouble.began");
    assert.equal((await api.ok("POST", "events/1/end")).recording, 1);
    await well.hears("1 event.ended");
    assert.deepEqual(well.story(), ["1 event.on_air", "1 trouble.began", "1 trouble.ended", "1 event.ended"]);

    ill.status = 500;
    ill.hangUp();
    await until("the list says why", async () => (await api.get("webhooks")).webhooks[0].last_error === "HTTP status 500");
    await server.stop("SIGKILL");
    assert.equal(new Set(ill.attempts.map(({ body }) => body)).size, 1);
    ill.status = 200;
    await start(show);
    await ill.hears("1 event.ended");
    const ofFirst = (receiver) => receiver.messages().filter(({ data }) => data.event === 1);
    assert.deepEqual(ofFirst(ill), ofFirst(well));
    assert.deepEqual((await api.ok("DELETE", "webhooks/ill")).webhooks.map(({ name }) => name), ["well"]);
    assert.ok(!existsSync(join(show.data, "api/webhook-ill.json")));
  });
});
