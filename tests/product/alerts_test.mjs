// The alert rules, as Prometheus evaluates them on series that are written out.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Show } from "./harness.mjs";

const RULES = fileURLToPath(new URL("../../packaging/alerts.yml", import.meta.url));

// Each series has a first value and a step. After ten minutes, exactly `alerts` fire, however often it is scraped.
const assertFiring = (series, alerts) =>
  Show.of(async (show) => {
    const tests = ["5s", "15s", "1m"].map((interval) => ({
      interval,
      input_series: Object.entries(series).map(([name, values]) => ({ series: `mixcast_${name}`, values: `${values}x200` })),
      promql_expr_test: [{
        expr: 'count by (alertname) (ALERTS{alertstate="firing"})',
        eval_time: "10m",
        exp_samples: alerts.map((name) => ({ labels: `{alertname="${name}"}`, value: 1 })),
      }],
    }));
    writeFileSync(join(show.folder, "cases.yml"), JSON.stringify({ rule_files: [RULES], tests }));
    const promtool = show.run("promtool", ["test", "rules", "cases.yml"]);
    assert.equal(await promtool.exited, 0, promtool.out + promtool.err);
  });

const ON_AIR = {
  healthy: "1+0",
  origin_acting: "1+0",
  origin_published_segments_total: "0+100",
  audience_viewers: "9+0",
  audience_http_viewers: "0+0",
  audience_playing_ratio: "1+0",
  reached_from_outside: "1+0",
};

test("an event that goes well raises no alert", () => assertFiring(ON_AIR, []));

test("a missing input is told, also to an audience that is all on HTTP", async () => {
  const idle = { ...ON_AIR, origin_published_segments_total: "500+0" };
  await assertFiring(idle, ["MixcastNoInput"]);
  await assertFiring({ ...idle, audience_viewers: "0+0", audience_http_viewers: "9+0" }, ["MixcastNoInput"]);
  await assertFiring({ ...idle, audience_viewers: "0+0" }, []);
});

test("viewers without a picture, and a closed port, are told", () =>
  assertFiring({ ...ON_AIR, audience_playing_ratio: "0+0", reached_from_outside: "0+0" }, ["MixcastNotReached", "MixcastViewersWaiting"]));

test("the audience's alerts follow the badge, and full edges are told", async () => {
  const oneStalls = { ...ON_AIR, audience_playing_ratio: "0.8+0", audience_on_time_ratio: "0.9+0" };
  await assertFiring({ ...oneStalls, audience_trouble: "0+0" }, []);
  await assertFiring({ ...oneStalls, audience_trouble: "1+0", full_regions: "1+0" }, ["MixcastEdgesFull", "MixcastViewersLate", "MixcastViewersWaiting"]);
});

test("a server that rests is not called unhealthy", async () => {
  await assertFiring({ healthy: "0+0", resting: "1+0" }, []);
  await assertFiring({ healthy: "0+0", resting: "0+0" }, ["MixcastUnhealthy"]);
  await assertFiring({ healthy: "0+0" }, ["MixcastUnhealthy"]);
});
