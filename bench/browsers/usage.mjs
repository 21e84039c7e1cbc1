// What a whole browser takes of the machine.
import { readdirSync, readFileSync, readlinkSync } from "node:fs";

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
