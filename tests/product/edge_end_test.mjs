// A server says that an event has ended only while it would hear of the next.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "./api.mjs";
import { Day, KEY } from "./day.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";

test("an edge that hears no tracker after the End refuses its playlist, and serves the next event's", () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    await show.makeClip("clip.ts", 2);
    const origin = await show.broadcast("--input", `udp://${show.origin}:5000`, "--upload-kbps", 20_000, "--no-port-mapping");
    const send = () => show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -f mpegts udp://${show.origin}:5000?pkt_size=1316`);
    const [api, encoder] = [new Api(show.control), send()];
    const edge = await startEdge(show, "bern");
    const playlistIs = (expected) =>
      until(`the playlist is ${expected}`, async () => {
        const answer = await fetch(`${edge.url}live.m3u8`);
        const ended = (await answer.text()).includes("ENDLIST");
        assert.equal(answer.ok ? (ended ? "ended" : "live") : answer.status, expected);
        return true;
      });
    await playlistIs("live");
    await encoder.stop();
    await until("the End is confirmed", () => api.ok("POST", "events/1/end"));
    await playlistIs("ended");

    origin.child.kill("SIGSTOP");
    await playlistIs(503);
    origin.child.kill("SIGCONT");
    await until("the next event is open", () => api.ok("PUT", "events/2"));
    send();
    await playlistIs("live");
  }));

test("so does an origin of a pair that no longer hears etcd", () =>
  Show.of(async (show) => {
    const day = new Day(show);
    await Promise.all([day.start(0, 1), show.makeClip("clip.mp4", 2)]);
    const [primary] = await day.elected();
    const encoder = show.ffmpeg(`-re -stream_loop -1 -i clip.mp4 ${day.pair.hosts.map((host) => `-c copy -f flv rtmp://${host}:1935/live/${KEY}`).join(" ")}`);
    const playlist = () => fetch(`http://${day.pair.hosts[primary]}:7700/hls/${show.link.slice(-64)}/live.m3u8`);
    await until("the playlist is live", async () => (await playlist()).ok);
    await encoder.stop();
    await day.ask(primary, "POST", "events/1/end");
    await until("it has ended", async () => (await (await playlist()).text()).includes("ENDLIST"));
    day.pair.etcd.child.kill("SIGSTOP");
    await until("it is refused", async () => (await playlist()).status === 503);
    day.pair.etcd.child.kill("SIGCONT");
  }));
