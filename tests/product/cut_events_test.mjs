// Matches are ended and begun at the standby while the primary is cut off. Each keeps a recording of its own.
import { execSync } from "node:child_process";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";

import { story } from "./day.mjs";
import { sleep, until } from "./harness.mjs";
import { isolate } from "./internet.mjs";

isolate();
const shell = (script) => execSync(`PATH=$PATH:/usr/sbin; ${script}`);
shell("ip link set lo up");

// Each server reaches etcd at an address of its own. Resolves once the primary is cut off from both.
async function startAndCut(day, show) {
  const gates = [show.newHost(), show.newHost()];
  day.pair.startEtcd("--listen-client-urls", gates.map((gate) => `http://${gate}:2379`).join());
  await day.pair.keygen.exited;
  for (const index of [0, 1]) {
    // They would learn each other's ordinals from the mark beside a shared key.
    copyFileSync(join(show.folder, "key"), join(show.folder, (day.pair.key = `key${index}`)));
    day.pair.etcdUrl = `http://${gates[index]}:2379`;
    await day.start(index);
  }
  const [primary, standby] = await day.elected();
  for (const index of [0, 1]) await day.ask(index, "PUT", "events/1");
  await sleep(3000); // They have vouched for each other by then.
  const [table, hosts] = [`ip cut${gates[0].replaceAll(".", "_")}`, `{ ${day.pair.hosts} }`];
  const rules = [`ip daddr ${gates[primary]}`, `ip daddr ${hosts} tcp dport != { 1935, 8701 }`];
  for (const index of [0, 1]) rules.push(`ip saddr ${day.pair.hosts[index]} ip daddr ${day.pair.hosts[1 - index]}`);
  shell(`nft 'table ${table} { chain in { type filter hook input priority 0; ${rules.map((rule) => `${rule} drop;`).join(" ")} }; }'`);
  return { primary, standby, heal: () => shell(`nft delete table ${table}`) };
}

// For each match, the servers that get its encoder.
const days = [
  ["primary", "standby"],
  ["standby", "primary"],
  ["primary", "primary"],
  ["both", "primary"],
  ["primary", "both"],
];

describe("across a cut", { concurrency: true }, () => {
  for (const matches of days) {
    story(`the matches go to: ${matches}`, async (day, show) => {
      const { primary, standby, heal } = await startAndCut(day, show);
      const servers = { primary: [primary], standby: [standby], both: [0, 1] };
      for (const [index, where] of matches.entries()) {
        const event = index + 1;
        await day.ask(standby, "PUT", `events/${event}`);
        await day.play(event, ...servers[where]);
        day.apis[standby].ask("POST", `events/${event}/end`).catch(() => {});
        await until("it has ended", async () => (await day.apis[standby].get(`events/${event}`)).state === "ended");
      }
      heal();
      for (const index of matches.keys()) {
        for (const server of [primary, standby])
          await day.expectExport(server, (await day.ask(server, "POST", `events/${index + 1}/end`)).recording, index + 1);
      }
    });
  }
});
