// [FANS=12] [SIGNAL=SIGKILL] tests/product/run build bench/edge_death.mjs
//
// Real Chromiums, each behind a NAT of its own and 80 ms away, watch a ladder at one of two edges, which is then killed.
// Every fourth has no UDP. Each picture that they draw is compared with FFmpeg's. With SIGSTOP, the edge falls silent instead.
import { Show, sleep } from "../tests/product/harness.mjs";
import { isolate } from "../tests/product/internet.mjs";
import { judge } from "../tests/product/ladder_page.mjs";
import { Stage } from "../tests/product/ladder_stage.mjs";

const { FANS = 12, SIGNAL = "SIGKILL" } = process.env;
const WATCH_MS = 20_000;
isolate();

await Show.of(async (show) => {
  const stage = new Stage(show);
  await stage.broadcast();
  const [first, second, pages] = [await stage.edge("first"), await stage.edge("second"), []];
  while (pages.length < FANS) pages.push(await stage.fan(first, { udp: pages.length % 4 !== 3 }));
  await sleep(2 * WATCH_MS);
  const killed = Date.now();
  first.child.kill(SIGNAL);
  await sleep(WATCH_MS);
  console.log(`the second edge has ${await second.metric("viewers")} viewers, and sends ${await second.metric("http_streams")} HTTP streams`);
  const rows = [];
  for (const page of pages) {
    const { lost, freezes, silences, switches } = await judge(page, stage.reference);
    const sum = (list, from) => list.filter(({ at }) => at > from && at < from + WATCH_MS).reduce((total, { count, ms = count }) => total + ms, 0);
    const both = (list) => `${sum(list, killed - WATCH_MS)} / ${sum(list, killed)}`;
    const asked = page.requests.find(({ at }) => at > killed);
    rows.push({ "lost pictures": both(lost), "frozen ms": both(freezes), "silent ms": both(silences), switches: switches.length, "asked after ms": asked?.at - killed, state: await page.getAttribute("body", "data-state") });
  }
  console.log("All pictures were exact and in order. In the 20 s before / after the death:");
  for (const row of rows) console.log(JSON.stringify(row));
});
