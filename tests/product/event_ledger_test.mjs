// An End ends only its own event, and a pair replicates between events too.
import assert from "node:assert/strict";
import { cpSync, readdirSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { Receiver } from "./api.mjs";
import { ended, story } from "./day.mjs";
import { sleep, until } from "./harness.mjs";

describe("events", { concurrency: true }, () => {
  story("a standby that sleeps from a Begin to the next ends and reopens nothing", async (day) => {
    await day.start(0, 1);
    const [primary, standby] = await day.elected();
    day.pair.servers[standby].child.kill("SIGSTOP");
    await day.play(1, primary);
    assert.deepEqual(await day.endWithoutPartner(primary, 1), ended(1, 1));
    await day.ask(primary, "PUT", "events/2");
    day.pair.servers[standby].child.kill("SIGCONT");
    for (const index of [standby, primary]) assert.deepEqual(await day.ask(index, "POST", "events/1/end"), ended(1, 1));
    assert.equal((await day.ask(standby, "PUT", "events/2")).state, "open");
    await day.elected();
    await day.play(2, 0, 1);
    for (const index of [0, 1]) assert.deepEqual(await day.ask(index, "POST", "events/2/end"), ended(2, 2));
    for (const index of [0, 1]) for (const match of [1, 2]) await day.expectExport(index, match, match);
  });

  story("an End is not confirmed while a silent partner may have begun the event", async (day, show) => {
    await day.start(0);
    await day.elected();
    await day.play(1, 0);
    const answer = await day.apis[0].ask("POST", "events/1/end");
    assert.equal(answer.status, 202);
    assert.match((await day.apis[0].get("events/1")).holes.join(), /may have published more before this begins/);
    assert.equal(await show.mixcast("archive", "export", "--data", "data0", "--event", 1, "--out", "part.ts").exited, 1);
    await day.start(1);
    assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, 1));
    await day.expectExport(0, 1, 1);
  });

  story("a match that nobody could publish has a recording, and stays out of the next", async (day) => {
    await day.start(0, 1);
    const [primary, standby] = await day.elected();
    day.pair.etcd.child.kill("SIGSTOP");
    day.pair.servers[primary].child.kill("SIGSTOP");
    await day.play(1, standby);
    await sleep(1000);
    await day.pair.servers[standby].stop();
    day.pair.etcd.child.kill("SIGCONT");
    day.pair.servers[primary].child.kill("SIGCONT");
    // Part of the spool may have waited in the primary's socket. It then knows that the standby may have more.
    await until("it has ended", async () => {
      const { status } = await day.apis[primary].ask("POST", "events/1/end");
      const { state, holes } = await day.apis[primary].get("events/1");
      return status === 200 || (status === 202 && state === "ended" && holes.length > 0 && holes.every((hole) => /a partner (may have|has not been heard)/.test(hole)));
    });
    await day.start(standby);
    for (const api of day.apis) await until("the spool is found", async () => (await api.get("events/1")).recording);
    for (const index of [0, 1]) assert.deepEqual(await day.ask(index, "POST", "events/1/end"), ended(1, 1_000_001));
    for (const index of [0, 1]) await day.ask(index, "PUT", "events/2");
    await day.elected();
    await day.play(2, 0, 1);
    for (const index of [0, 1]) {
      assert.deepEqual(await day.ask(index, "POST", "events/2/end"), ended(2, 1));
      await day.expectExport(index, 1_000_001, 1);
      await day.expectExport(index, 1, 2);
    }
  });

  story("an End straight after a start or a Begin ends that event, and no other begins", async (day) => {
    await day.start(0, 1);
    await day.elected();
    await day.play(1, 0, 1);
    await sleep(1000);
    await Promise.all(day.pair.servers.map((server) => server.stop()));
    await day.start(0, 1);
    for (const index of [0, 1]) assert.deepEqual(await day.ask(index, "POST", "events/1/end"), ended(1, 1));
    await day.ask(0, "PUT", "events/2");
    for (const index of [0, 1]) assert.deepEqual(await day.ask(index, "POST", "events/2/end"), ended(2, null));
    for (const api of day.apis) assert.deepEqual((await api.get("events")).events, [ended(1, 1), ended(2, null)]);
  });

  story("a server that was away copies the match in the break, and its partner ends the event of that start", async (day) => {
    await day.start(0, 1);
    const [primary, standby] = await day.elected();
    await day.pair.servers[standby].stop();
    await day.play(1, primary);
    await day.endWithoutPartner(primary, 1);
    await day.pair.servers[primary].says(/tells latecomers/);
    await day.start(standby);
    for (const index of [standby, primary]) assert.deepEqual(await day.ask(index, "POST", "events/1/end"), ended(1, 1));
    await day.expectExport(standby, 1, 1);
    await day.ask(primary, "GET", "events/2");
    for (const index of [primary, standby]) assert.deepEqual(await day.ask(index, "POST", "events/2/end"), ended(2, null));
  });

  story("a record in etcd that no partner has written ends nothing", async (day) => {
    await day.start(0, 1);
    await day.elected();
    const etcd = async (verb, body) => (await fetch(`${day.pair.etcdUrl}/v3/kv/${verb}`, { method: "POST", body: JSON.stringify(body) })).json();
    const key = btoa(`/mixcast/${day.show.link.slice(-64)}`);
    const read = async () => atob((await etcd("range", { key })).kvs[0].value);
    const changed = (await read()).replace("ended 0", "ended 1");
    await etcd("put", { key, value: btoa(changed) });
    await until("the primary has written it again", async () => (await read()) !== changed);
    assert.match(await read(), /ended 0/);
    for (const index of [0, 1]) assert.equal((await day.ask(index, "GET", "events/1")).state, "open");
  });

  story("a lone server that is restored from a backup uses no id again", async (day, show) => {
    const [data, backup] = ["data0", "backup"].map((name) => join(show.folder, name));
    for (const match of [1, 2]) {
      await day.startAlone();
      await day.play(match, 0);
      await day.ask(0, "POST", `events/${match}/end`);
      await day.pair.servers[0].stop();
      if (match === 1) cpSync(data, backup, { recursive: true });
    }
    cpSync(join(data, "event.key.used"), join(backup, "event.key.used"));
    rmSync(data, { recursive: true });
    renameSync(backup, data);
    await day.startAlone();
    assert.equal((await day.ask(0, "GET", "events")).events.at(-1).id, 3);
    await day.play(3, 0);
    for (const match of [3, 1]) assert.deepEqual(await day.ask(0, "POST", `events/${match}/end`), ended(match, match));
  });

  story("nor does it use the id of an event that had no video", async (day, show) => {
    const [data, backup] = ["data0", "backup"].map((name) => join(show.folder, name));
    await day.startAlone();
    await day.play(1, 0);
    await day.ask(0, "POST", "events/1/end");
    cpSync(data, backup, { recursive: true });
    for (const match of [2, 3]) {
      await day.ask(0, "PUT", `events/${match}`);
      await day.ask(0, "POST", `events/${match}/end`);
    }
    await day.pair.servers[0].stop();
    cpSync(join(data, "event.key.used"), join(backup, "event.key.used"));
    rmSync(data, { recursive: true });
    renameSync(backup, data);
    await day.startAlone();
    assert.equal((await day.ask(0, "GET", "events")).events.at(-1).id, 4);
    assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, 1));
  });

  story("an End that only the archive has holds, with its recording", async (day, show) => {
    await day.startAlone();
    const receiver = await Receiver.start(show, day.apis[0]);
    await day.play(1, 0);
    await day.ask(0, "POST", "events/1/end");
    await day.pair.servers[0].stop("SIGKILL");
    const ledger = join(show.folder, "data0", "ledger");
    for (const name of readdirSync(ledger).filter((each) => /order|close/.test(each))) rmSync(join(ledger, name));
    await day.startAlone();
    assert.deepEqual(await day.ask(0, "POST", "events/1/end"), ended(1, 1));
    assert.equal((await day.apis[0].get("events/2")).state, "open");
    await receiver.hears("1 event.ended");
    assert.deepEqual(receiver.messages().filter(({ type }) => type === "event.ended").map(({ data }) => data.recording), [1]);
  });
});
