// A script runs a day of matches on two stages, through the API alone.
import { describe, it } from "node:test";

import { Api } from "./api.mjs";
import { Show } from "./harness.mjs";
import { runDay } from "./matchday.mjs";
import { Pair } from "./pair.mjs";

const onTwoStages = (stage) => Promise.all([0, 180].map((hue) => Show.of((show) => stage(Object.assign(show, { atEventEnd: [] }), hue))));

describe("each match exports whole and exact", { concurrency: true }, () => {
  it("from one server a stage", () =>
    onTwoStages(async (show, hue) => {
      await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--no-port-mapping");
      await runDay(show, { apis: [new Api(show.control)], folders: ["data"], hue, seconds: 4 });
    }));

  it("from a primary and a standby, with a handover in each match", () =>
    onTwoStages(async (show, hue) => {
      const pair = new Pair(show);
      pair.startEtcd();
      // A standby is ready only once another host has answered it.
      const witness = `${show.newHost()}:7700`;
      await pair.keygen.exited;
      show.mixcast("tracker", "--channel", pair.keygen.out.trim(), "--listen", witness);
      for (const [index, host] of pair.hosts.entries()) await pair.start(index, "--input", `rtmp://${host}:1935`, "--tracker", witness, "--no-port-mapping");
      const apis = pair.servers.map(({ control }) => new Api(control));
      const during = async (match) => {
        const [primary] = await pair.settled();
        const { term } = (await primary.room()).standby;
        for (const api of [apis[match % 2], apis[1 - (match % 2)]]) await api.ok("POST", "handover", { term });
      };
      await runDay(show, { apis, folders: ["data0", "data1"], hue, seconds: 10, during });
    }));
});
