// A real browser that changes between a safety net and the mesh.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { skip } from "./internet.mjs";
import { assertUnbroken, join, stage } from "./safety_net.mjs";

if (!hasWasm) skip("the viewer for browsers is not built; `make` builds it");

test("a viewer goes from the net to the mesh and back, and outlives the net, without a break", () =>
  Show.of(async (show) => {
    // The origin has one more place, and keeps a stream's worth of upload for repairs, on which a viewer could live.
    // Two more relays take both whenever they run.
    const hosts = [show.newHost(), show.newHost()];
    const { relay, cache, browser } = await stage(show, 1900, ...hosts.flatMap((host) => ["--relay", host]));
    const takePlace = () => hosts.map((host) => show.mixcast("relay", show.link, "--listen", `${host}:7000`, "--upload-kbps", 1));
    let rivals = takePlace();
    await until("all relays are there", async () => (await show.controlRoom()).samples.at(-1).relays === 3);
    const fan = await join(show, browser);
    const untilShed = async () => {
      const sheddings = async () => (await fan.events("admission.changed")).filter(({ to }) => to === "waiting").length;
      const before = await sheddings();
      await until("it is shed", async () => (await sheddings()) > before);
      await fan.playsOn();
    };
    const untilWeaned = () =>
      until("it takes nothing from the net", async () => {
        const before = cache.requests().length;
        await fan.playsOn();
        return cache.requests().length === before;
      });
    await untilShed();
    await Promise.all(rivals.map((rival) => rival.stop()));
    await untilWeaned();
    rivals = takePlace();
    await untilShed();
    await Promise.all(rivals.map((rival) => rival.stop()));
    await untilWeaned();
    await Promise.all([relay.stop("SIGKILL"), cache.stop("SIGKILL")]);
    await fan.playsOn(150);
    await assertUnbroken(show, fan);
  }));

test("a viewer that has no lane, and gets the origin's repairs beside the net, goes over to the mesh without a break", () =>
  Show.of(async (show) => {
    // One more relay takes the origin's last place, and leaves its upload for repairs.
    const host = show.newHost();
    const { relay, cache, browser } = await stage(show, 1900, "--relay", host);
    const rival = show.mixcast("relay", show.link, "--listen", `${host}:7000`, "--upload-kbps", 1);
    await until("both relays are there", async () => (await show.controlRoom()).samples.at(-1).relays === 2);
    const fan = await join(show, browser);
    await fan.playsOn(240);
    assert.ok((await fan.events("repair.done")).length > 0, "it got no repairs");
    await rival.stop();
    await until("it takes nothing from the net", async () => {
      const before = cache.requests().length;
      await fan.playsOn();
      return cache.requests().length === before;
    });
    await Promise.all([relay.stop("SIGKILL"), cache.stop("SIGKILL")]);
    await fan.playsOn();
    await assertUnbroken(show, fan);
  }));
