// What several benchmarks measure.
import { readFileSync } from "node:fs";

/** @type {(values: number[]) => string} The median, the 90th percentile and the greatest. */
export function quantiles(values) {
  const sorted = Float64Array.from(values).sort();
  return [0.5, 0.9, 1].map((share) => Math.round(sorted[Math.ceil(share * sorted.length) - 1])).join(" / ");
}

/** @type {(pid: number) => number} In user space and in the kernel. */
export function cpuSeconds(pid) {
  const [user, kernel] = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ").slice(11).map(Number);
  return (user + kernel) / 100;
}

/** @type {(pid: number, key: string) => number} */
export const statusOf = (pid, key) => parseInt(readFileSync(`/proc/${pid}/status`, "utf8").split(`\n${key}:`)[1].trim());

/** @type {(pid: number) => number} The heap and the stacks. Pages of mapped files are the kernel's to drop. */
export const megabytesOf = (pid) => (statusOf(pid, "RssAnon") + statusOf(pid, "VmSwap")) / 1024;
