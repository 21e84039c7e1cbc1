// What a whole browser takes of the machine, and whether the machine has enough.
import { readdirSync, readFileSync, readlinkSync } from "node:fs";

import { percentile } from "./judge.mjs";

const TICKS_PER_SECOND = 100;

// A process may end at any moment.
function orNothing(read) {
  try {
    return read();
  } catch {
    return "";
  }
}

const fileOf = (pid, name) => orNothing(() => readFileSync(`/proc/${pid}/${name}`, "utf8"));
const sum = (numbers) => numbers.reduce((total, number) => total + (number || 0), 0);

export function processesIn(home, name = "") {
  const namespace = readlinkSync(home.enter[1].split("=")[1]);
  return readdirSync("/proc")
    .map(Number)
    .filter((pid) => pid && orNothing(() => readlinkSync(`/proc/${pid}/ns/net`)) === namespace && fileOf(pid, "comm").includes(name));
}

export const cpuSeconds = (pids) =>
  sum(pids.flatMap((pid) => fileOf(pid, "stat").split(") ").at(-1).split(" ").slice(11, 13).map(Number))) / TICKS_PER_SECOND;

export const pssMegabytes = (pids) => sum(pids.map((pid) => fileOf(pid, "smaps_rollup").match(/^Pss: +(\d+)/m)?.[1] / 1024));

// Begins to watch. The function that it returns ends that, and tells the busy and the stolen share of the CPU in the
// worst tenth of the seconds. Beyond these limits, packets wait for a core, which looks like a bad line.
export function watchMachine() {
  const read = () => readFileSync("/proc/stat", "utf8").match(/^cpu +(.+)/)[1].split(" ").slice(0, 8).map(Number);
  const seconds = [];
  let last = read();
  const timer = setInterval(() => {
    const now = read();
    const ticks = now.map((count, i) => count - last[i]);
    const [, , , idle, iowait, , , steal] = ticks;
    seconds.push({ busy: 1 - (idle + iowait) / sum(ticks), steal: steal / sum(ticks) });
    last = now;
  }, 1000);
  return () => {
    clearInterval(timer);
    const [busy, steal] = ["busy", "steal"].map((key) => Number(percentile(seconds.map((second) => second[key]), 0.9).toFixed(2)));
    return { busy_p90: busy, steal_p90: steal, was_the_limit: busy > 0.85 || steal > 0.05 };
  };
}
