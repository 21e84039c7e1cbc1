// A file that the disk refuses does not pass for one that is not there.
import assert from "node:assert/strict";
import { existsSync, readdirSync, renameSync, rmSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { PNG, Receiver } from "./api.mjs";
import { story } from "./day.mjs";
import { until } from "./harness.mjs";

// It cannot be opened until the returned function is called.
function spoil(file) {
  renameSync(file, `${file}.aside`);
  symlinkSync(file, file);
  return () => renameSync(`${file}.aside`, file);
}

describe("A start that cannot read", { concurrency: true }, () => {
  story("the poster shows it once it can", async (day, show) => {
    await day.startAlone();
    await day.ask(0, "PUT", "poster", PNG);
    await day.pair.servers[0].stop();
    const folder = join(show.folder, "data0/api");
    const mend = spoil(join(folder, readdirSync(folder).find((name) => name.startsWith("poster-"))));
    await day.startAlone();
    mend();
    assert.deepEqual(await day.ask(0, "GET", "poster"), PNG);
  });

  story("a webhook's messages sends them once it can, before later ones", async (day, show) => {
    await day.startAlone();
    const receiver = await Receiver.start(show, day.apis[0]);
    receiver.status = 500;
    await day.ask(0, "POST", "events/1/end");
    const outbox = join(show.folder, "data0/api/webhook-test.json");
    await until("the message is stored", () => existsSync(outbox));
    await day.pair.servers[0].stop();
    const mend = spoil(outbox);
    receiver.status = 200;
    await day.startAlone();
    await day.ask(0, "POST", "events/2/end");
    mend();
    await receiver.hears("2 event.ended");
    assert.deepEqual(receiver.story(), ["1 event.ended", "2 event.ended"]);
  });

  story("the key's mark says so, and so does the export", async (day, show) => {
    await day.startAlone();
    await day.play(1, 0);
    const data = join(show.folder, "data0");
    await until("it is stored", () => readdirSync(data).some((name) => name.endsWith(".chunk")));
    await day.pair.servers[0].stop();
    spoil(join(data, "event.key.used"));
    const [host] = day.pair.hosts;
    const ports = ["--listen", `${host}:7700`, "--control", `${host}:8701`, "--input", `udp://${host}:5000`, "--no-port-mapping"];
    for (const command of [["archive", "export", "--out", "part.ts"], ["broadcast", ...ports]]) {
      const program = show.mixcast(...command, "--data", data);
      await until("it names the file", () => program.err.includes("event.key.used: Too many levels of symbolic links. Remove"));
      assert.equal(await program.exited, 1);
    }
    rmSync(join(data, "event.key.used"));
    await day.startAlone();
  });
});
