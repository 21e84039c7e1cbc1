// A pair, or a lone server, that runs matches by RTMP and the API.
import assert from "node:assert/strict";
import { it } from "node:test";

import { Api } from "./api.mjs";
import { Show, until } from "./harness.mjs";
import { Pair, succeeds } from "./pair.mjs";

export const KEY = "the-stream-key";

export class Day {
  apis = [];

  constructor(show) {
    show.atEventEnd = [];
    this.show = show;
    this.pair = new Pair(show);
  }

  #flags(index) {
    return ["--no-port-mapping", "--input", `rtmp://${this.pair.hosts[index]}:1935`, "--stream-key", KEY];
  }

  async start(...indices) {
    if (!this.pair.etcd) this.pair.startEtcd();
    for (const index of indices) this.apis[index] = new Api((await this.pair.start(index, ...this.#flags(index))).control);
  }

  async startAlone(...flags) {
    [this.show.origin, this.show.data] = [this.pair.hosts[0], "data0"];
    this.pair.servers[0] = await this.show.broadcast(...this.#flags(0), ...flags);
    this.apis[0] = new Api(this.show.control);
  }

  // Resolves to the indices of the primary and of the other.
  elected() {
    return until("one acts", async () => {
      const acts = await Promise.all(this.apis.map((api) => api.get("status").then(({ standby }) => standby?.acting, () => false)));
      return acts.includes(true) && (acts[0] ? [0, 1] : [1, 0]);
    });
  }

  // It is repeated as docs/api.md says.
  ask(index, ...request) {
    return until(`${request} is answered with 200`, () => this.apis[index].ok(...request));
  }

  // Resolves to the event, against which there is nothing but a partner that has not been heard.
  async endWithoutPartner(index, id) {
    const { holes, ...event } = await until("End names a doubt", async () => {
      const { status, body } = await this.apis[index].ask("POST", `events/${id}/end`);
      return status === 202 && body.holes && body;
    });
    assert.match(holes.join("\n"), /^a partner has not been heard since .*$/);
    return event;
  }

  async play(match, ...indices) {
    await this.show.makeClip(`match${match}.mp4`, 2, 15, `-b:v 300k -vf hue=h=${match * 70}`);
    const outputs = indices.map((index) => `-c copy -f flv rtmp://${this.pair.hosts[index]}:1935/live/${KEY}`);
    await succeeds(this.show.ffmpeg(`-re -i match${match}.mp4 ${outputs.join(" ")}`));
  }

  async expectExport(index, recording, match) {
    const out = `${index}-${recording}.ts`;
    await succeeds(this.show.mixcast("archive", "export", "--data", `data${index}`, "--event", recording, "--out", out));
    assert.deepEqual((await this.show.decode(out)).video, (await this.show.decode(`match${match}.mp4`)).video);
  }
}

export const story = (name, body) => it(name, () => Show.of((show) => body(new Day(show), show)));
export const ended = (id, recording) => ({ id, state: "ended", recording });
