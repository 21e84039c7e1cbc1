// Video that came with a replaced stream key fails its own event's export, however late its server hears of that.
import assert from "node:assert/strict";
import { mkdirSync, readdirSync, rmSync, symlinkSync, watch } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { story } from "./day.mjs";
import { sleep, until } from "./harness.mjs";

const signalEtcd = (day, name) => day.pair.etcd.child.kill(name);
const blamed = (show) => readdirSync(join(show.folder, "data1/ledger")).filter((name) => name.endsWith(".oldkey"));
const setKey = (day, key) => day.ask(0, "PUT", "stream-key", { key });

// Server 1 is then the only one that runs, and etcd hangs.
async function playUnheard(day, before) {
  await day.start(0, 1);
  await day.elected();
  await day.ask(1, "GET", "events/1");
  await day.pair.servers[1].stop();
  await before?.();
  await day.pair.servers[0].stop();
  signalEtcd(day, "SIGSTOP");
  await sleep(2000);
  await day.start(1);
  await day.play(1, 1);
}

async function restartAfter(day, meanwhile) {
  await day.pair.servers[1].stop();
  signalEtcd(day, "SIGCONT");
  await day.start(0);
  await meanwhile?.();
  await day.start(1);
}

async function expectNamed(day, show) {
  for (const index of [1, 0]) {
    await until("End names it", async () => /replaced stream key/.test((await day.apis[index].ask("POST", "events/1/end")).body.holes));
    const { recording } = await day.ask(index, "GET", "events/1");
    const program = show.mixcast("archive", "export", "--data", `data${index}`, "--event", recording, "--out", `${index}.ts`);
    assert.equal(await program.exited, 1);
    assert.match(program.err, /replaced stream key/);
  }
}

describe("An encoder that a server admitted without etcd", { concurrency: true }, () => {
  story("is named though that server restarts before it hears of the change", async (day, show) => {
    await playUnheard(day, () => setKey(day, "the-next-crews-key"));
    await restartAfter(day);
    await expectNamed(day, show);
  });

  story("is named though the disk refuses the note of its admission", async (day, show) => {
    await playUnheard(day, async () => {
      await setKey(day, "the-next-crews-key");
      symlinkSync("nowhere/at/all", join(show.folder, "data1/admitted"));
    });
    assert.match(day.pair.servers[1].err, /cannot note this encoder's admission/);
    signalEtcd(day, "SIGCONT");
    await day.start(0);
    await expectNamed(day, show);
  });

  story("is named though the event is ended, and the key changed again, before that", async (day, show) => {
    await playUnheard(day, () => setKey(day, "the-next-crews-key"));
    await restartAfter(day, async () => {
      await until("it is ordered", async () => (await day.apis[0].ask("POST", "events/1/end")).body.state?.startsWith("end"));
      await setKey(day, "the-third-crews-key");
    });
    await expectNamed(day, show);
    assert.deepEqual(blamed(show), ["1.oldkey"]);
  });

  story("is named by a partner that copies its input before etcd is back", async (day, show) => {
    await playUnheard(day, () => setKey(day, "the-next-crews-key"));
    // The kernel tells of new files in their order. Their times of birth can be equal.
    const made = [];
    mkdirSync(join(show.folder, "data0/input"), { recursive: true });
    watch(join(show.folder, "data0"), (_, name) => name.endsWith(".oldkey") && made.push("doubt")).unref();
    watch(join(show.folder, "data0/input"), () => made.push("input")).unref();
    await day.start(0);
    await until("the partner's export has it, and says so", async () => {
      rmSync(join(show.folder, "copied.ts"), { force: true });
      const program = show.mixcast("archive", "export", "--data", "data0", "--out", "copied.ts");
      return (await program.exited) === 1 && /may have used a replaced stream key/.test(program.err);
    });
    assert.equal(made[0], "doubt", "the input came before the doubt");
    signalEtcd(day, "SIGCONT");
    await expectNamed(day, show);
  });

  story("is no hole at a partner once its key proves to have been replaced only later", async (day, show) => {
    await playUnheard(day);
    await day.pair.servers[1].stop();
    signalEtcd(day, "SIGCONT");
    await day.start(0);
    await setKey(day, "the-next-crews-key");
    signalEtcd(day, "SIGSTOP");
    await day.start(1);
    await until("the partner hears of the doubt", () => readdirSync(join(show.folder, "data0")).some((name) => name.endsWith(".oldkey")));
    signalEtcd(day, "SIGCONT");
    await day.expectExport(0, (await day.ask(0, "POST", "events/1/end")).recording, 1);
  });

  story("is a hole until its server knows, and none if its key was replaced only later", async (day, show) => {
    await playUnheard(day);
    await sleep(2000);
    const program = show.mixcast("archive", "export", "--data", "data1", "--out", "early.ts");
    assert.equal(await program.exited, 1);
    assert.match(program.err, /may have used a replaced stream key/);
    await restartAfter(day, () => setKey(day, "the-next-crews-key"));
    await until("it is judged", () => readdirSync(join(show.folder, "data1/admitted")).length === 0);
    assert.deepEqual(blamed(show), []);
  });

  story("is no hole while its server hears the partner", async (day, show) => {
    await day.start(0, 1);
    await day.elected();
    signalEtcd(day, "SIGSTOP");
    await day.play(1, 0, 1);
    await until("both have judged it", () => ["data0", "data1"].every((data) => readdirSync(join(show.folder, data, "admitted")).length === 0));
    signalEtcd(day, "SIGCONT");
  });
});
