// Four real Chromiums watch a ladder through two edges, with each player and with and without UDP. For two minutes,
// faults drawn from SEED strike the servers, the encoder and each page. No page may show a wrong picture meanwhile.
// Afterwards each must show live pictures and play the tone again, without a reload.
//
//   [SEED=1] [RUN_S=120] tests/product/run build bench/page_faults.mjs
//
// It prints each fault and each page's verdict, and exits with 1 if a page failed. It needs about three cores.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";

import { Show, sleep, until } from "../tests/product/harness.mjs";
import { isolate } from "../tests/product/internet.mjs";
import { hearsPitch, judge, sendLadder } from "../tests/product/ladder_page.mjs";
import { NARROW_KBPS, Stage, WIDE_KBPS } from "../tests/product/ladder_stage.mjs";
import { randomFrom } from "../tests/product/packings.mjs";
import { processesIn } from "./browsers/usage.mjs";

isolate();

const { SEED = 1, RUN_S = 120 } = process.env;
const RECOVERY_S = 30;
const LOOP_MS = 16_000;
const OLDEST_MS = 6000 + 1000; // FFmpeg's start counts as age here.

function signal(pids, name) {
  for (const pid of pids) {
    try {
      process.kill(pid, name);
    } catch {
      // A browser's helper has ended.
    }
  }
}

// Each fault returns the function that ends it.
function freeze(pids) {
  signal(pids, "SIGSTOP");
  return () => signal(pids, "SIGCONT");
}

function faultsOfProgram(name, first, startAgain) {
  let program = first;
  const stopBy = (how) => async () => {
    await program.stop(how);
    return () => (program = startAgain());
  };
  return { [`kill ${name}`]: stopBy("SIGKILL"), [`stop ${name}`]: stopBy("SIGTERM"), [`freeze ${name}`]: () => freeze([program.child.pid]) };
}

function faultsOfPage(page) {
  const nft = (rules) => execFileSync("env", [...page.home.enter, "/usr/sbin/nft", rules]);
  const drop = (protocols) => () => {
    nft(`table ip cut { chain input { type filter hook input priority filter; iifname wifi meta l4proto { ${protocols} } drop; }; }`);
    return () => nft("delete table ip cut");
  };
  const set = (script, value, usual) => async () => {
    await page.evaluate(script, value);
    return () => page.evaluate(script, usual);
  };
  const pick = (value) => Object.assign(document.querySelector("#quality"), { value }).onchange({ target: { value } });
  return {
    cut: drop("tcp, udp"),
    "cut TCP": drop("tcp"),
    "cut UDP": drop("udp"),
    narrow: () => (page.home.setDownlink(NARROW_KBPS), () => page.home.setDownlink(WIDE_KBPS)),
    freeze: () => freeze(processesIn(page.home, "chrom")),
    hide: set((value) => void Object.defineProperty(document, "hidden", { value, configurable: true }), true, false),
    "pick small": set(pick, "small", "auto"),
    "pick audio": set(pick, "audio", "auto"),
    pause: () => setPaused(page, true).then(() => () => setPaused(page, false)),
  };
}

// The button does nothing while there is no video. Resolves to whether the page is as wanted.
const setPaused = (page, wanted) =>
  page.$eval("#pause", (button, paused) => (button.matches(".active") !== paused && button.click(), button.matches(".active") === paused), wanted);

async function strike(name, faults, random) {
  const began = Date.now();
  for (let plannedMs = 0; plannedMs < RUN_S * 1000; ) {
    const [calmMs, fault, lastsMs] = [random.below(9000), random.oneOf(...Object.keys(faults)), random.oneOf(300, 1500, 4000, 8000, 15_000)];
    plannedMs += calmMs + lastsMs;
    await sleep(calmMs);
    console.log(`${Date.now() - began} ms, ${name}: ${fault} for ${lastsMs} ms`);
    const end = await faults[fault]();
    await sleep(lastsMs);
    await end();
  }
}

// Resolves to the time that it took.
async function recovers(page, reference, encoder) {
  const from = Date.now();
  const ageOf = ({ at, number }) => (at - encoder.startedAt - (number * 1000) / 30) % LOOP_MS;
  const isLive = async () => {
    const lately = await page.evaluate(() => window.shown.filter(({ at, hash }) => hash && Date.now() - at < 2000));
    assert.ok(await setPaused(page, false), "it stays paused");
    assert.ok(lately.length > 30, `it is ${await page.evaluate(() => `${document.body.dataset.state}: ${JSON.stringify(window.peer?.status)}`)}`);
    assert.ok(lately.every((picture) => picture.at > from && ageOf(picture) < OLDEST_MS), `it is ${ageOf(lately[0])} ms behind`);
    return true;
  };
  await until("it shows live pictures", isLive, RECOVERY_S);
  const tookMs = Date.now() - from;
  const before = await page.evaluate(() => window.shown.splice(0).filter(({ hash }) => hash));
  assert.deepEqual(before.filter(({ number, rung, hash }) => reference[rung]?.[number] !== hash).map(({ at, number }) => `${number}, ${from - at} ms before the calm`), []);
  await sleep(8000);
  await until("it still shows them", isLive, RECOVERY_S);
  await Promise.all([hearsPitch(page, 440), judge(page, reference)]);
  return tookMs;
}

await Show.of(async (show) => {
  const stage = new Stage(show);
  const { origin, encoder } = await stage.broadcast();
  encoder.startedAt = Date.now();
  const servers = { origin, first: await stage.edge("first"), second: await stage.edge("second") };
  const pages = {};
  for (const [player, lacks] of [["WebCodecs", ""], ["Media Source", "delete window.VideoDecoder"]]) {
    for (const udp of [true, false]) pages[`${player} ${udp ? "with" : "without"} UDP`] = await stage.fan(servers.first, { udp, lacks });
  }

  const restartEncoder = () => ((encoder.startedAt = Date.now()), sendLadder(show, [show.origin]));
  const faults = faultsOfProgram("encoder", encoder, restartEncoder);
  for (const [name, server] of Object.entries(servers)) {
    const [command, ...args] = server.child.spawnargs;
    Object.assign(faults, faultsOfProgram(name, server, () => show.run(command, args)));
  }
  const victims = [["servers", faults], ...Object.entries(pages).map(([name, page]) => [name, faultsOfPage(page)])];
  await Promise.all(victims.map(([name, own], index) => strike(name, own, randomFrom(SEED * victims.length + index))));

  const verdicts = await Promise.allSettled(Object.values(pages).map((page) => recovers(page, stage.reference, encoder)));
  Object.keys(pages).forEach((name, i) => console.log(`seed ${SEED}, ${name}: ${verdicts[i].reason ? `FAILED: ${verdicts[i].reason.message}` : `live after ${verdicts[i].value} ms`}`));
  assert.ok(verdicts.every(({ reason }) => !reason), "a page has failed");
});
