import { chart } from "./charts.js";
import { follow, order, read } from "./control_api.js";
import { showPage } from "./control_settings.js";
import { count, element, figure, percent } from "./figures.js";
import { byId, rate, seconds, show } from "./page.js";
import { showPreview } from "./preview.js";

const OFFLINE = "“mixcast broadcast” does not answer. If it has stopped, start it again with the same command: viewers wait for it, and the link stays the same.";

let shown; // The last status. Each button names the event or the term that the organizer was looking at.

showPreview();

const charts = [
  chart(byId("audience-chart"), [
    ["blue", (s) => s.viewers],
    ["amber", (s) => s.stalled],
  ]),
  chart(byId("age-chart"), [
    ["blue", (s) => (s.playing && s.decode_p50_ms) || null],
    ["amber", (s) => (s.playing && s.decode_p99_ms) || null],
  ]),
  chart(byId("supply-chart"), [
    ["green", (s) => s.supply_kbps / 1000],
    ["amber", (s) => s.need_kbps / 1000],
  ]),
  chart(byId("origin-chart"), [
    ["blue", (s) => s.origin_kbps / 1000],
    ["amber", (s) => s.stream_kbps / 1000],
  ]),
];

const size = (mb) => (mb < 1000 ? `${mb} MB` : `${(mb / 1000).toFixed(mb < 10_000 ? 1 : 0)} GB`);
const span = (s) => (s < 7200 ? `${Math.floor(s / 60)} min` : s < 172_800 ? `${Math.floor(s / 3600)} h` : `${Math.floor(s / 86_400)} days`);

function showAudience({ audience, state }, { waiting, browsers, relays }) {
  const recent = audience.last_minute;
  const kinds = { stalled: audience.stalled, joining: audience.joining, "paused or rewound": audience.away, "not measured": audience.unmeasured, "waiting for a place": waiting, "in browsers": browsers };
  const others = Object.entries(kinds).flatMap(([kind, number]) => (number ? `, ${count(number)} ${kind}` : [])).join("");
  const absent = audience.viewers ? "not measured" : "";
  show({
    audience: count(audience.viewers),
    "audience-note": `${count(audience.playing)} playing${others}${relays ? `; also ${relays} ${relays === 1 ? "relay" : "relays"}` : ""}`,
    "on-time": figure(audience.on_time, (share) => percent(share, 2)),
    "on-time-note": audience.on_time === null ? absent : figure(recent.bad_minutes_share, (share) => `${percent(share, 1)} bad minutes lately`, ""),
    start: figure(recent.start_p50_ms, seconds),
    "start-note": figure(recent.start_p95_ms, (ms) => `median of ${count(recent.starts)} in the last minute; 95% within ${seconds(ms)}`, "none measured in the last minute"),
    bitrate: figure(recent.bitrate_kbps, rate),
    "bitrate-note": figure(recent.delay_mean_ms, (ms) => `${seconds(ms)} behind live`, absent),
    share: figure(recent.peers_share, percent),
  });
  byId("audience-note").classList.toggle("bad", state !== "live" && audience.stalled > 0);
  byId("on-time").classList.toggle("bad", (audience.on_time ?? 1) < 0.99);
}

function showFigures(status, now) {
  const ifReported = (text) => (now.playing ? text : "–");
  show({
    supply: now.need_kbps ? `${(now.supply_kbps / now.need_kbps).toFixed(1)} ×` : "–",
    "supply-note": `${rate(now.supply_kbps)} for ${rate(now.need_kbps)}, counting up to 8 viewers an address`,
    load: `${Math.round((100 * now.origin_kbps) / status.uplink_kbps)}%`,
    "load-note": `${rate(now.origin_kbps)} of ${rate(status.uplink_kbps)}`,
    net: ifReported(`${((100 * now.net_kbps) / Math.max(now.playing * now.stream_kbps, now.net_kbps, 1)).toFixed(1)}%`),
    "net-note": `of the video: ${rate(now.net_kbps)}${status.net_cap_kbps ? `, at most ${rate(status.net_cap_kbps)}` : ""}`,
    disk: now.disk_lasts_s < 0 ? size(now.disk_free_mb) : span(now.disk_lasts_s),
    "disk-note": now.disk_lasts_s < 0 ? "free" : `left, in ${size(now.disk_free_mb)}`,
  });
  byId("net-figure").hidden = status.net_cap_kbps === null;
  const flag = (id, bad) => byId(id).classList.toggle("bad", bad);
  flag("supply", now.supply_kbps < now.need_kbps);
  flag("disk", now.disk_lasts_s >= 0 && now.disk_lasts_s < 3600);
}

function showTable(id, rows) {
  const table = byId(id);
  // Rows stay while their names do, or a button would be replaced in the middle of a click.
  if (rows.map(([name]) => name).join() !== Array.from(table.rows, (row) => row.cells[0].textContent).join())
    table.replaceChildren(...rows.map((cells) => element("tr", ...cells.map(() => element("td")))));
  for (const [index, cell] of rows.flat().entries()) {
    const place = table.rows[Math.floor(index / rows[0].length)].cells[index % rows[0].length];
    const content = cell instanceof Node ? cell : new Text(cell.toLocaleString("en"));
    if (!content.isEqualNode(place.firstChild)) place.replaceChildren(content);
  }
  byId(id).closest("section").hidden = rows.length === 0;
}

function drainButton({ name, drained }) {
  const onclick = () => (drained || confirm(`Drain ${name}? Its viewers move to the other servers.`)) && order("PATCH", `edges/${name}`, { drained: !drained });
  return Object.assign(element("button", drained ? "Put back" : "Drain"), { onclick });
}

function showDistribution({ rungs = [], edges = [], servers_kbps = 0, watched_kbps = 0 } = {}) {
  showTable("rungs", rungs.map((rung) => [rung.name, rate(rung.kbps), rung.viewers, rung.climbing, rung.lacking, rung.carriers, rung.open_to]));
  const figures = (edge) => (edge.connected ? [edge.viewers, edge.http_viewers, figure(edge.on_time, (share) => percent(share, 1)), percent(edge.load), edge.room, rate(edge.sending_kbps), edge.region ?? "–"] : ["gone", ...Array(6).fill("–")]);
  showTable("edges", edges.map((edge) => [edge.name, ...figures(edge), drainButton(edge)]));
  // Viewers lean on the edges, whatever upload they have to spare.
  const serving = edges.filter(({ connected, drained }) => connected && !drained);
  const load = serving.reduce((sum, edge) => sum + edge.load, 0) / (serving.length || 1);
  [byId("supply-figure").hidden, byId("edge-figure").hidden] = [serving.length > 0, serving.length === 0];
  byId("edge-load").classList.toggle("bad", load >= 0.85);
  show({
    "edge-load": percent(load),
    "edge-load-note": `room for ${count(serving.reduce((sum, edge) => sum + edge.room, 0))} more viewers`,
    "share-note": watched_kbps ? `origin and edges send ${rate(servers_kbps)}, a CDN would ${rate(watched_kbps)}` : "",
  });
}

// Secrets can be copied but are not shown: this page may be on a shared screen.
function addressRow({ label, text, secret }) {
  const row = byId("address").content.cloneNode(true);
  const code = row.querySelector("code");
  row.querySelector("h2").textContent = label;
  code.textContent = secret ? text.replaceAll(secret, "•".repeat(12)) : text;
  code.dataset.secret = text;
  return row;
}

const reportOf = (id) => `event_report.html?event=${id}`;

let listedFor; // The event, as it was when the ended ones were last listed.
async function showEnded({ event, export_command }) {
  if (listedFor === (listedFor = JSON.stringify(event))) return;
  const answer = await read("events");
  if (!answer) return void (listedFor = undefined);
  const rows = answer.events.filter(({ state, recording }) => state === "ended" && recording).slice(-5).reverse().map(({ id, recording }) => {
    const row = addressRow({ label: `To export event ${id}`, text: `${export_command} --event ${recording} --out event-${id}.mp4` });
    row.querySelector("h2").append(" · ", Object.assign(element("a", "its report"), { href: reportOf(id), target: "_blank" }));
    return row;
  });
  byId("ended").replaceChildren(...rows);
  byId("ended").hidden = rows.length === 0;
}

const adviceRow = (text, className) => Object.assign(element("li", text), { className });

function noticeRow({ time_s, text }) {
  return element("li", element("small", new Date(time_s * 1000).toLocaleTimeString([], { hourCycle: "h23" })), text);
}

function showStandby({ acting, no_failover, no_fit_server, withheld, one_disk, tied, partners }) {
  const others = partners.map(({ address, state }) => `${address}: ${state}`).join(", ");
  const takeover = no_failover ? "" : ` A takeover would ${tied ? "be exact" : "wait for a keyframe"}.`;
  show({ "standby-state": `This server ${acting ? "is acting" : "stands by"}${one_disk ? ", with one disk" : ""}. ${others}.${takeover}`, handover: acting ? "Hand over" : "Take over" });
  byId("handover").disabled = Boolean(no_failover);
  byId("force").hidden = !no_fit_server && !withheld;
}

// The last figures would pass for present ones.
function showNoAnswer(state) {
  for (const figure of document.querySelectorAll(".figures dd")) {
    figure.textContent = figure.matches(".note") ? "" : "–";
    figure.classList.remove("bad");
  }
  byId("standby").hidden = true;
  byId("warnings").replaceChildren(...(state === "offline" ? [adviceRow(OFFLINE, "fault")] : []));
}

byId("handover").addEventListener("click", () => order("POST", "handover", { term: shown.standby.term }));

byId("force").addEventListener("click", () => {
  if (confirm("Go on air from this server? Its archive may be incomplete, and what it publishes is on one disk only.")) order("POST", "force", { term: shown.standby.term });
});

byId("end").addEventListener("click", () => {
  if (shown && confirm("End the event for every viewer?")) order("POST", `events/${shown.event.id}/end`);
});

byId("next").addEventListener("click", () => order("PUT", `events/${shown.event.id + 1}`));

follow("status?samples=600", (status) => {
  const state = status?.state ?? (document.body.dataset.state === "ended" ? "ended" : "offline");
  document.body.dataset.state = state;
  byId("next").hidden = !status?.offers_next;
  show({ badge: status?.badge ?? (state === "ended" ? "Ended" : "Offline") });
  showDistribution(state === "ended" ? {} : status?.distribution);
  if (!status) return showNoAnswer(state);
  if (JSON.stringify(status.addresses) !== JSON.stringify(shown?.addresses)) byId("addresses").replaceChildren(...status.addresses.map(addressRow));
  shown = status;
  showPage(status.page);
  byId("warnings").replaceChildren(
    ...status.warnings.map((text) => adviceRow(text, status.faults.includes(text) ? "fault" : "")),
    ...status.tips.map((text) => adviceRow(text, "tip")),
  );
  byId("notices").replaceChildren(...status.notices.map(noticeRow).reverse());
  byId("standby").hidden = !status.standby;
  if (status.standby) showStandby(status.standby);
  Object.assign(byId("report"), { href: reportOf(status.event.id), hidden: status.event.id === 0 });
  showEnded(status);
  showAudience(status, status.samples.at(-1));
  showFigures(status, status.samples.at(-1));
  for (const draw of charts) draw(status.samples);
});
