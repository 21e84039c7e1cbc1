// Viewers behind one real NAT take the stream through their line about once, with a box inside and without.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, says } from "./browser.mjs";
import { credentialFor } from "./edges.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { isolate } from "./internet.mjs";
import { OfficeDay } from "./offices.mjs";
import { assertPromisesTo } from "./promises.mjs";

isolate();

const DELAY_MS = 3000;
const MOST_COPIES = 3;

const untilLineIsSpared = (day, office) =>
  until("the line carries few copies", async () => {
    const { copiesIn, copiesOut } = await day.measure(office, 2000);
    if (copiesIn > MOST_COPIES || copiesOut > 1) throw new Error(`${copiesIn} in, ${copiesOut} out`);
    return true;
  });
const untilAllPlay = (viewers) => until("all play", () => viewers.every((viewer) => viewer.of("played").length > 0));

async function assertAllWasPlayed(day, viewers) {
  await sleep(6000);
  const end = Date.now();
  for (const { program } of viewers) await program.stop();
  for (const viewer of viewers) assertPromisesTo(viewer, day.origin, DELAY_MS, end);
}

test("viewers find their in-house edge by themselves, and go outside when it dies", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const day = new OfficeDay(show);
    const [office, outside] = [await day.internet.office({ desks: 3 }), await day.internet.home({ nat: "none" })];
    const [box, desk, strictDesk] = office.desks;
    await day.run(strictDesk, "/usr/sbin/nft", "table ip strict { chain out { type filter hook output priority filter; meta l4proto udp drop; }; }").exited;
    await day.begin({ seconds: 90 }, "--delay-ms", DELAY_MS);
    const [inHouse] = await Promise.all([day.edge("paris-office", box, "--in-house", "--shards", 1), day.edge("outside", outside, "--shards", 1)]);
    const viewers = [1, 2, 3, 4].map(() => day.view(desk));
    const page = await day.browse(strictDesk);
    const streamsFromBox = () => page.streamedFrom === box.ip;
    await until("the page has its stream from the box", streamsFromBox);
    await untilAllPlay(viewers);
    await untilLineIsSpared(day, office);
    await says(page, "#badge", /Live/);

    const stream = await fetch(`http://${outside.ip}:8080/stream/${show.link.slice(-64)}?inside=1`);
    const toStranger = [Buffer.from((await stream.body.getReader().read()).value), await (await fetch(new URL(`${show.link.slice(-64)}/event.json`, show.page))).text()];
    assert.doesNotMatch(toStranger.join(), /192\.168\./);

    await inHouse.stop("SIGKILL");
    await until("the page has its stream from outside", () => !streamsFromBox());
    await assertAllWasPlayed(day, viewers);
    await says(page, "#badge", /Live/);
  }));

test("native viewers meet in their LAN without a box, and outlast the first of them", () =>
  Show.of(async (show) => {
    const day = new OfficeDay(show);
    const [office, outside] = [await day.internet.office({ desks: 4 }), await day.internet.home({ nat: "none" })];
    await day.begin({ seconds: 90 }, "--delay-ms", DELAY_MS);
    await day.edge("outside", outside, "--shards", 2);
    const first = day.view(office.desks[0]);
    await untilAllPlay([first]);
    const viewers = [...office.desks, ...office.desks].map((desk) => day.view(desk));
    await untilAllPlay(viewers);
    await untilLineIsSpared(day, office);
    assert.doesNotMatch(JSON.stringify(await day.report()), new RegExp(office.ip));

    await first.program.stop("SIGKILL");
    await untilLineIsSpared(day, office);
    await assertAllWasPlayed(day, viewers);
  }));

test("an in-house edge refuses strangers, and networks that are too wide", () =>
  Show.of(async (show) => {
    const day = new OfficeDay(show);
    const host = await day.internet.home({ nat: "none" });
    await day.begin({ seconds: 20 });
    await day.edge("box", host, "--serves", "203.0.113.0/24", "--shards", 1);
    assert.equal((await fetch(`http://${host.ip}:8080/stream/${show.link.slice(-64)}`)).status, 403);

    for (const [network, complaint] of [["198.0.0.0/8", /too wide/], ["::/32", /too wide/], ["office", /not a network/]]) {
      const edge = show.mixcast("edge", show.link, "--credential", await credentialFor(show, "other"), "--upload-kbps", 1000, "--serves", network);
      assert.notEqual(await edge.exited, 0);
      assert.match(edge.err, complaint);
    }
  }));
