// The organizer's figures are true when viewers suffer: in an office with a narrow line, and at an edge that HLS players fill.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, until } from "./harness.mjs";
import { isolate } from "./internet.mjs";
import { Rehearsal } from "./rehearsal.mjs";

isolate();

test("viewers who stall behind one address are counted, and turn the badge", () =>
  Show.of(async (show) => {
    const event = await Rehearsal.open(show);
    await Promise.all(["paris", "ohio"].map((name) => event.addEdge(name)));
    for (let i = 0; i < 4; ++i) event.addCrowd(await event.internet.home({ nat: "none" }), 1);
    const office = await event.internet.home();
    event.addCrowd(office, 10, "--ramp-s", 2);
    await until("all play, and all is well", async () => {
      const { badge, audience } = await event.api.get("status");
      assert.deepEqual([badge, audience.viewers, audience.playing], ["On air", 14, 14]);
      return true;
    });

    office.setDownlink(1500);
    const status = await until("the room tells of the office", async () => {
      const status = await event.api.get("status");
      assert.match(status.badge, /^Viewers (wait|skip)$/);
      assert.ok(status.audience.on_time < 0.8 && status.audience.viewers === 14, JSON.stringify(status.audience));
      assert.equal(status.samples.at(-1).viewers, 14);
      return status;
    });
    assert.doesNotMatch(status.warnings.join(), /relay/);
    assert.equal(status.samples.at(-1).relays, 0);
    const metrics = await until("so do the metrics", async () => {
      const metrics = await event.metrics();
      return metrics.audience_trouble > 0 && metrics.audience_browser_viewers === 14 && metrics;
    });
    assert.equal(metrics.audience_viewers + metrics.audience_http_viewers, 14);
    for (const name of ["play_age_seconds_count", "decode_age_seconds_count", "start_seconds_count", "stalled_seconds_total"]) assert.ok(metrics[`audience_${name}`] > 0, name);
  }));

test("an edge whose line HLS players fill has no room, and the room asks for another in its region", () =>
  Show.of(async (show) => {
    const event = await Rehearsal.open(show);
    const edge = await event.addEdge("paris", { kbps: 3000, region: "eu" });
    assert.equal((await edge.row()).load, 0);
    const { enter } = await event.internet.home();
    const playlist = `https://${edge.home.ip}/live.m3u8`;
    await until("there is a playlist", async () => (await show.run("env", [...enter, "curl", "-skf", playlist]).exited) === 0);
    for (let i = 0; i < 10; ++i) show.run("env", [...enter, ..."ffmpeg -nostdin -v error -i".split(" "), playlist, ..."-c copy -f null -".split(" ")]);

    const { audience, warnings } = await until("the room says so", async () => {
      const status = await event.api.get("status");
      const { servers_kbps, watched_kbps, edges: [{ room, load, unmeasured }] } = status.distribution;
      assert.deepEqual([room, load >= 1, unmeasured, status.warnings.some((text) => /no room/.test(text))], [0, true, 10, true]);
      assert.ok(servers_kbps < 1.5 * watched_kbps, `servers send ${servers_kbps}, and a CDN would ${watched_kbps}`);
      return status;
    });
    assert.match(warnings.join(), /Add an edge in eu/);
    assert.deepEqual([audience.viewers, audience.unmeasured, audience.on_time], [10, 10, null]);
    await until("so do the edge's metrics", async () => {
      const { edge_load_ratio, edge_room_viewers } = await event.metrics(edge.home.ip);
      return edge_load_ratio >= 1 && edge_room_viewers === 0;
    });
  }));
