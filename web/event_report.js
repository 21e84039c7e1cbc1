// One event's report, during the event and after it.

import { chart } from "./charts.js";
import { read } from "./control_api.js";
import { count, element, figure, percent, volume } from "./figures.js";
import { rate, seconds, show } from "./page.js";

/** @typedef {Record<string, any>} Part `Figures` in openapi.json. */

const REFRESH_MS = 5000;
const COLORS = ["#62adff", "#ffc15e", "#47d6a0", "#ff5c6c", "#c792ea", "#7fdbe6", "#f78c6c", "#c3e88d"];
/** @type {[string, string, number][]} The title, the series, and its scale. */
const CHARTS = [
  ["Viewers", "viewers", 1],
  ["On time, %", "on_time", 100],
  ["First picture, s", "start_mean_ms", 0.001],
  ["Bitrate played, Mbit/s", "bitrate_kbps", 0.001],
  ["From peers, %", "peers_share", 100],
  ["Behind live, s", "delay_mean_ms", 0.001],
  ["Servers sent, Mbit/s", "servers_kbps", 0.001],
  ["A CDN would have, Mbit/s", "cdn_kbps", 0.001],
];
/** @type {Record<string, string>} For the part that has no name. */
const UNNAMED = { all: "Everybody", edges: "The origin", regions: "No region" };

const place = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const event = Number(new URLSearchParams(location.search).get("event"));
const fine = (/** @type {number} */ share) => percent(share, 2);
let splitting = "all";
/** @type {Record<string, any> | undefined} */
let report;
/** @type {{names: string, draws: ((samples: object[]) => void)[]}} */
let plots = { names: "", draws: [] };

/** @param {Part} all */
function showTotals(all) {
  const unmeasured = report?.devices.find((/** @type {Part} */ { name }) => name === "unmeasured")?.peak_viewers;
  const tiles = [
    ["Most viewers", count(all.peak_viewers), `${count(Math.round(all.viewer_s / 60))} minutes in all${unmeasured ? `; up to ${count(unmeasured)} not measured` : ""}`],
    ["On time", figure(all.on_time, fine), `${count(all.stalls)} stalls, of ${count(all.stalled_s)} s in all`],
    ["Bad minutes", figure(all.bad_minutes_share, fine), `${count(all.bad_minutes)} of ${count(all.minutes)}`],
    ["First picture", figure(all.start_p50_ms, seconds), figure(all.start_p95_ms, (ms) => `median of ${count(all.starts)}; 95% within ${seconds(ms)}`, "not measured")],
    ["Bitrate played", figure(all.bitrate_kbps, rate), figure(all.delay_mean_ms, (ms) => `${seconds(ms)} behind live`, "not measured")],
    ["From peers", figure(all.peers_share, percent), "of the bytes that viewers received"],
    ["Servers sent", figure(all.servers_sent_bytes, volume), "the origin and the edges"],
    ["A CDN would have", figure(all.cdn_bytes, volume), "each viewer’s video once"],
  ];
  place("figures").replaceChildren(...tiles.map(([name, value, note]) => element("div", element("dt", name), element("dd", value), Object.assign(element("dd", note), { className: "note" }))));
}

/** @param {Part} part */
function rowOf(part) {
  const cells = [part.name, count(part.peak_viewers), figure(part.on_time, fine, "not measured"), figure(part.bad_minutes_share, fine), figure(part.start_mean_ms, seconds), figure(part.delay_mean_ms, seconds), figure(part.bitrate_kbps, rate), figure(part.peers_share, percent), figure(part.servers_sent_bytes, volume)].map((text) => element("td", text));
  cells[2].classList.toggle("bad", (part.on_time ?? 1) < 0.99);
  return element("tr", ...cells);
}

/** @type {(parts: Part[], times: number[]) => void} */
function showCharts(parts, times) {
  const names = JSON.stringify(parts.map(({ name }) => name));
  if (names !== plots.names) {
    const areas = CHARTS.map(() => Object.assign(element("div"), { className: "chart" }));
    place("charts").replaceChildren(...CHARTS.map(([title], i) => Object.assign(element("section", element("h2", title), areas[i]), { className: "card" })));
    place("legend").replaceChildren(...parts.map(({ name }, i) => Object.assign(element("span", name), { className: "key", style: `--tone: ${COLORS[i]}` })));
    plots = { names, draws: areas.map((area) => chart(area, parts.map((_, i) => [COLORS[i], (/** @type {{values: number[]}} */ { values }) => values[i]]))) };
  }
  for (const [index, [, series, scale]] of CHARTS.entries()) {
    plots.draws[index](times.map((time_s, step) => ({ time_s, values: parts.map((part) => part.series[series][step]).map((value) => value && value * scale) })));
  }
}

function render() {
  if (!report) return;
  /** @type {Part[]} */
  const parts = [report[splitting]].flat().map((part) => ({ ...part, name: part.name ?? UNNAMED[splitting] }));
  // Of many, the charts have those that stalled most.
  const worst = parts.toSorted((a, b) => b.stalled_s - a.stalled_s).slice(0, COLORS.length);
  showTotals(report.all);
  place("parts").replaceChildren(...parts.map(rowOf));
  showCharts(parts.filter((part) => worst.includes(part)), report.time_s);
}

place("splittings").addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  splitting = target.value;
  for (const button of place("splittings").children) button.setAttribute("aria-pressed", String(button === target));
  render();
});

async function refresh() {
  const answer = await read(`events/${event}/report`, 20_000);
  const hasEnded = answer?.event.state === "ended";
  document.body.dataset.state = !answer ? "offline" : hasEnded ? "ended" : "live";
  show({ heading: `report of event ${event || "?"}`, badge: !answer ? "No answer" : hasEnded ? "Ended" : "Going on" });
  const warning = answer ? "This server was away for the start or the end of the event, so these figures are incomplete. Open the report at its partner." : "“mixcast broadcast” does not answer, or has no report of this event. This page keeps trying.";
  place("warnings").replaceChildren(...(answer?.complete ? [] : [element("li", warning)]));
  if (answer) {
    const link = /** @type {HTMLAnchorElement} */ (place("download"));
    URL.revokeObjectURL(link.href);
    Object.assign(link, { hidden: false, download: `event-${event}-report.json`, href: URL.createObjectURL(new Blob([JSON.stringify((report = answer))])) });
  }
  render();
  setTimeout(refresh, REFRESH_MS);
}

refresh();
