// node bench/soak/verdict.mjs SAMPLES
//
// Judges a soak, also while it runs. A figure keeps growing if its median rises from the second quarter of the run to the
// third, and again to the fourth, each time by more than its tolerance. The first quarter is the warm-up.
import { readFileSync } from "node:fs";

const TOLERANCES = { megabytes: 1, descriptors: 2, threads: 1 };

const entries = readFileSync(process.argv[2], "utf8").trim().split("\n").map((line) => JSON.parse(line));
const { minute: minutes, finished } = entries.at(-1);
const distinct = (key) => new Set(entries.map((entry) => entry[key]).filter(Boolean));
const median = (values) => values.sort((a, b) => a - b)[values.length >> 1];
const faults = [];

for (const name of distinct("name")) {
  const quarters = [0, 1, 2, 3].map((quarter) => entries.filter((entry) => entry.name === name && Math.ceil((4 * entry.minute) / minutes) === quarter + 1));
  const cells = Object.entries(TOLERANCES).map(([figure, tolerance]) => {
    const medians = quarters.map((samples) => median(samples.map((sample) => sample[figure])));
    if ([2, 3].every((quarter) => medians[quarter] > medians[quarter - 1] + tolerance)) faults.push(`${name}: ${figure} keep growing`);
    return `${figure} ${medians.map((value) => Math.round(10 * value) / 10).join(" ")}`.padEnd(36);
  });
  console.log(name.padEnd(18), ...cells);
}
for (const step of distinct("step")) {
  const rounds = entries.filter((entry) => entry.step === step);
  const failed = rounds.filter(({ failure }) => failure);
  console.log(`${step}: ${rounds.length} times`);
  if (failed.length) faults.push(`${step} failed ${failed.length} times, first in minute ${Math.ceil(failed[0].minute)}: ${failed[0].failure}`);
}
console.log(`${finished ? "After" : "Unfinished, after"} ${Math.round(minutes)} minutes: ${faults.length ? `FAILED\n${faults.join("\n")}` : "nothing keeps growing, and no step failed"}`);
process.exit(finished && !faults.length ? 0 : 1);
