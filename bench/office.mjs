// [KIND=native|chromium] [FANS=50] [KBPS=1000] [BOX=1] [ISOLATED=1] tests/product/run build bench/office.mjs
//
// How many copies of the stream cross the line of an office behind one real NAT, while a fifth of its viewers are killed
// and replaced in a minute. The event has one edge of two shards, 80 ms away. With BOX, the office has an in-house edge.
import { Show, sleep } from "../tests/product/harness.mjs";
import { isolate } from "../tests/product/internet.mjs";
import { OfficeDay } from "../tests/product/offices.mjs";
import { assertPromisesTo } from "../tests/product/promises.mjs";

const { KIND = "native", FANS = 50, KBPS = 1000, BOX, ISOLATED } = process.env;
const [RAMP_MS, SETTLE_MS, WATCH_MS, STEPS, DELAY_MS] = [25_000, 15_000, 60_000, 12, 5500];
isolate();

await Show.of(async (show) => {
  const day = new OfficeDay(show);
  const office = await day.internet.office({ desks: 13, isolates: Boolean(ISOLATED) });
  const [box, ...desks] = office.desks;
  await day.begin({ seconds: 400, kbps: Number(KBPS) });
  await day.edge("outside", await day.internet.home({ nat: "none" }), "--shards", 2);
  if (BOX) await day.edge("box", box, "--in-house", "--shards", 1);

  /** @type {Record<string, (desk: typeof box) => Promise<{kill(): unknown, judge(end: number): unknown}>>} */
  const starters = {
    native: async (desk) => {
      const viewer = day.view(desk);
      return { kill: () => viewer.program.stop("SIGKILL"), judge: async (end) => (await viewer.program.stop(), assertPromisesTo(viewer, day.origin, DELAY_MS, end)) };
    },
    chromium: async (desk) => {
      const page = await day.browse(desk, BOX ? "granted" : "prompt");
      return { kill: () => page.context().browser().close(), judge: () => page.textContent("#badge") };
    },
  };
  const fans = [];
  const add = async () => fans.push(await starters[KIND](desks[fans.length % desks.length]));
  while (fans.length < FANS) await Promise.all([add(), sleep(RAMP_MS / FANS)]);
  await sleep(SETTLE_MS);

  // The oldest go first, since they are likeliest to feed the others.
  const failing = Math.round(FANS / 5);
  const churn = async () => {
    for (let i = 0; i < failing; ++i) await Promise.all([fans[i].kill(), add(), sleep(WATCH_MS / failing)]);
  };
  const [whole, steps] = [day.measure(office, WATCH_MS), []];
  await Promise.all([churn(), (async () => { while (steps.length < STEPS) steps.push(await day.measure(office, WATCH_MS / STEPS)); })()]);
  const end = Date.now();
  console.log(await whole, "in each 5 s:", steps.map(({ copiesIn }) => copiesIn.toFixed(1)).join(" "));
  const { all } = await day.report();
  console.log({ on_time: all.on_time, stalls: all.stalls });
  console.log((await Promise.all(fans.slice(failing).map((fan) => Promise.resolve(fan.judge(end)).catch(({ message }) => message)))).join(" "));
});
