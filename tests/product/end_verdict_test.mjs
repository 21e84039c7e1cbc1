// End answers 200 just when this server's export of the event succeeds.
import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { ended, story } from "./day.mjs";
import { sleep, until } from "./harness.mjs";

// Resolves to End's answer, once it has a verdict.
const verdict = (api, event) =>
  until("End has a verdict", async () => {
    const answer = await api.ask("POST", `events/${event}/end`);
    return (answer.status === 200 || answer.body.holes) && answer;
  });

describe("End", { concurrency: true }, () => {
  story("is not confirmed for a match whose video is damaged", async (day, show) => {
    await day.startAlone();
    await day.play(1, 0);
    const data = join(show.folder, "data0");
    const chunk = await until("it is stored", () => {
      const file = join(data, readdirSync(data).find((name) => name.endsWith(".chunk")));
      return readFileSync(file).subarray(60_000).some((byte) => byte) && file;
    });
    writeFileSync(chunk, readFileSync(chunk).subarray(0, 40_000).fill(7, 39_000), { flag: "r+" });
    assert.equal((await verdict(day.apis[0], 1)).status, 202);
    assert.equal(await show.mixcast("archive", "export", "--data", data, "--event", 1, "--out", "part.ts").exited, 1);
  });

  story("is not confirmed again once the match has been lost", async (day, show) => {
    await day.startAlone();
    await day.play(1, 0);
    assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, 1));
    const data = join(show.folder, "data0");
    for (const name of readdirSync(data).filter((each) => each.endsWith(".chunk"))) rmSync(join(data, name));
    await until("End names the loss", async () => (await day.apis[0].ask("POST", "events/1/end")).body.holes);
  });

  story("does not call a match empty while a silent partner may have it", async (day) => {
    await day.start(0, 1);
    const [primary, standby] = await day.elected();
    await day.ask(standby, "GET", "events/1");
    day.pair.etcd.child.kill("SIGSTOP");
    await day.pair.servers[primary].stop("SIGKILL");
    await day.play(1, standby);
    await day.pair.servers[standby].stop();
    day.pair.etcd.child.kill("SIGCONT");
    await day.start(primary);
    assert.equal((await verdict(day.apis[primary], 1)).status, 202);
    await day.start(standby);
    assert.deepEqual(await day.ask(primary, "POST", "events/1/end"), ended(1, 1_000_001));
    await day.expectExport(primary, 1_000_001, 1);
  });

  story("is not confirmed for video that came with a replaced stream key", async (day, show) => {
    await day.start(0, 1);
    await day.elected();
    await day.ask(1, "GET", "events/1");
    await day.pair.servers[1].stop();
    await day.ask(0, "PUT", "stream-key", { key: "the-next-crews-key" });
    await day.pair.servers[0].stop();
    day.pair.etcd.child.kill("SIGSTOP");
    await sleep(2000);
    await day.start(1);
    await day.play(1, 1);
    day.pair.etcd.child.kill("SIGCONT");
    await day.ask(1, "GET", "stream-key");
    await day.start(0);
    assert.match(String((await verdict(day.apis[1], 1)).body.holes), /replaced stream key/);
    assert.equal(await show.mixcast("archive", "export", "--data", "data1", "--event", "last", "--out", "part.ts").exited, 1);
  });

  story("names the match that a cut-off primary has stored", async (day) => {
    await day.start(0, 1);
    const [primary, standby] = await day.elected();
    await day.ask(standby, "GET", "events/1");
    const signal = (name, ...programs) => programs.forEach(({ child }) => child.kill(name));
    signal("SIGSTOP", day.pair.etcd, day.pair.servers[standby]);
    await day.play(1, primary);
    await sleep(2000);
    signal("SIGSTOP", day.pair.servers[primary]);
    signal("SIGCONT", day.pair.etcd, day.pair.servers[standby]);
    await until("it has ended", async () => (await day.apis[standby].ask("POST", "events/1/end")).body.state?.startsWith("end"));
    signal("SIGCONT", day.pair.servers[primary]);
    for (const index of [standby, primary]) await day.expectExport(index, (await day.ask(index, "POST", "events/1/end")).recording, 1);
  });

  story("of an empty match is answered by a standby that exits at the end", async (day, show) => {
    show.atEventEnd = ["--exit-at-end"];
    await day.start(0, 1);
    const [, standby] = await day.elected();
    assert.deepEqual(await day.ask(standby, "POST", "events/1/end"), ended(1, null));
  });

  story("of an empty match stays confirmed without the partner", async (day) => {
    await day.start(0, 1);
    await day.elected();
    assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, null));
    await Promise.all(day.pair.servers.map((server) => server.stop()));
    await day.start(0);
    assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, null));
  });

  story("is confirmed for a match before which the idle primary got a new disk", async (day, show) => {
    await day.start(0, 1);
    const [primary] = await day.elected();
    await sleep(3000);
    await day.pair.servers[primary].stop();
    rmSync(join(show.folder, `data${primary}`), { recursive: true });
    await day.start(primary);
    await day.ask(primary, "PUT", "events/1");
    await day.elected();
    await day.play(1, 0, 1);
    for (const index of [0, 1]) assert.deepEqual(await day.ask(index, "POST", "events/1/end"), ended(1, 1));
  });

  story("is confirmed for a whole match after etcd and the standby's disk were lost", async (day, show) => {
    await day.start(0, 1);
    const [primary, standby] = await day.elected();
    await day.play(1, primary);
    await sleep(4000);
    await Promise.all([day.pair.etcd, day.pair.servers[standby]].map((each) => each.stop("SIGKILL")));
    for (const folder of ["etcd", `data${standby}`]) rmSync(join(show.folder, folder), { recursive: true });
    day.pair.startEtcd();
    await sleep(4000);
    await day.start(standby);
    await day.ask(standby, "GET", "events/1");
    for (const index of [primary, standby]) {
      assert.deepEqual(await day.ask(index, "POST", "events/1/end"), ended(1, 1));
      await day.expectExport(index, 1, 1);
    }
  });
});
