// Mishaps around the origin: what viewers get, and what the organizer is told.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, until } from "./harness.mjs";

const allLive = async (viewers) => (await Promise.all(viewers.map((each) => each.status()))).every(({ state }) => state === "live");

// A show with a second tracker, and other machines that hold its key.
async function withSecondTracker(show) {
  const keygen = show.mixcast("keygen", "--out", "key");
  await keygen.exited;
  const tracker = `${show.newHost()}:7700`;
  show.mixcast("tracker", "--channel", keygen.out.trim(), "--listen", tracker);
  return (name) => {
    [show.origin, show.data] = [show.newHost(), name];
    return show.broadcast("--input", "test", "--key", "key", "--tracker", tracker);
  };
}

test("the control room names a rival, and the audience comes back when it has gone", () =>
  Show.of(async (show) => {
    const broadcast = await withSecondTracker(show);
    const first = await broadcast("first");
    const control = show.control;
    const viewers = await show.audience(3);
    await until("all play", () => allLive(viewers));

    const rival = await broadcast("rival");
    show.control = control;
    await until("the rival is named", async () => (await show.controlRoom()).warnings.join().includes(`${show.origin}:7700`));
    await rival.stop();
    await first.says(/takes the audience back/);
    await until("all play again", () => allLive(viewers));
    await until("the warning has gone", async () => !(await show.controlRoom()).warnings.join().includes("Another origin"));
  }));

test("a machine that replaces another counts the old audience", () =>
  Show.of(async (show) => {
    const broadcast = await withSecondTracker(show);
    const lost = await broadcast("lost");
    const viewers = await show.audience(3);
    await until("all play", () => allLive(viewers));
    await lost.stop("SIGKILL");
    await broadcast("spare");
    await until("all are counted", async () => (await show.controlRoom()).samples.at(-1).viewers === 3);
  }));

test("a viewer that missed the end gives up and says so", () =>
  Show.of(async (show) => {
    const origin = await show.broadcast("--input", "test");
    const viewer = await show.watch("--give-up-s", 3);
    await until("it plays", () => allLive([viewer]));
    await origin.stop("SIGKILL");
    await viewer.says(/giving up after 3 s/);
    await viewer.says(/gave up .* probably over/);
    assert.equal(await viewer.exited, 3);
  }));
