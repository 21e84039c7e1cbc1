// The hidden frame that mixcast-loader (../loader) puts into a site. It takes part in a carried event as the watch page
// would, and passes what it has verified to that site. So the viewer is always of the mesh's version.

import { followEvent } from "../event.js";
import { canRun, parseLink } from "../peer.js";
import { Reception } from "../reception.js";
import { Sharing } from "../sharing.js";
import { viewerCode } from "../viewer_code.js";
import { CargoReader } from "./cargo.js";

/** @typedef {import("../loader/frame.js").Wishes} Wishes */

const LAST_VIDEO_MS = 6000; // A viewer that joins sooner after the end would get its last seconds again.
const LONGEST_DROUGHT_MS = 30_000; // While the event is on the air. Then it begins afresh.
const MOST_PASSED = 512;

const link = parseLink(location.hash);
const sharing = new Sharing(document.createElement("input"), () => reception?.followSharing());
/** @type {Reception | undefined} Once the site has said what the event is. */
let reception;
/** @type {Wishes} */
let wishes = { isWanted: false, shares: false, rung: null, playback: "joining" };
/** @type {import("../reception.js").News & {carried?: boolean, on_air?: boolean}} */
let news = {};
let status = { state: "joining" };
/** @type {Set<string>} The latest pictures. */
const passed = new Set();
let cargoAt = 0;
let opensAt = 0;

// Until the player's quality is known, the lowest rung costs its line the least.
function wish() {
  const name = wishes.rung === null ? undefined : reception?.supply?.rungs[wishes.rung]?.name;
  return name ? { name } : { maxHeight: 1 };
}

// Each picture is passed on as soon as it is verified. Its turn to play, seconds later, shows that no more will come before it.
/** @type {(reader: CargoReader, media: Uint8Array, isEarly: boolean) => void} */
function passOn(reader, media, isEarly) {
  for (const { picture, ...cargo } of reader.push(media)) {
    const isNew = !passed.has(picture);
    const ends = cargo.parts.map(({ id, offset, bytes }) => ({ id, offset: offset + bytes.length, bytes: new Uint8Array() }));
    const news = { ...cargo, isEarly, ...(!isNew && { notices: [], parts: ends, isRepeat: true }) };
    if (isNew || !isEarly) parent.postMessage({ mixcastCargo: news }, "*", news.parts.map(({ bytes }) => bytes.buffer));
    if (passed.add(picture).size > MOST_PASSED) passed.delete(passed.values().next().value ?? "");
    cargoAt = performance.now();
  }
}

/** @param {import("../stream/supply.js").Supply} supply */
async function follow(supply) {
  cargoAt = performance.now();
  while (reception?.supply === supply) {
    const [video, reader] = [supply.openVideo().getReader(), new CargoReader()];
    for (let media; (media = (await video.read()).value); ) passOn(reader, media, false);
  }
}

function steer() {
  if (!reception) return;
  const now = performance.now();
  const mayJoin = wishes.isWanted && reception.isInShare && news.carried !== false;
  const lacksCode = mayJoin && !reception.supply && (wishes.line ?? "free") !== "free" && canRun() && !viewerCode.hasAll;
  if (lacksCode) viewerCode.trickle(wishes.line === "idle");
  const isOn = mayJoin && !lacksCode;
  if (status.state === "ended") [status, opensAt] = [{ state: "joining" }, now + LAST_VIDEO_MS];
  if (!isOn || now < opensAt || (news.on_air && now - cargoAt > LONGEST_DROUGHT_MS)) reception.leave();
  if (isOn && now >= opensAt && !reception.supply) follow(reception.open());
  status = reception.supply ? reception.steer(reception.supply, status.state === "live", wish()) : { state: "joining" };
  reception.tellReport({ state: reception.supply && status.state !== "refused" ? wishes.playback : "ended", rung: String(Reflect.get(status, "rung") ?? ""), delayMs: 0, byHls: false }, status);
  const state = !reception.isInShare ? "off" : news.carried === false ? "uncarried" : status.state === "refused" ? "refused" : "joining";
  parent.postMessage({ mixcastState: state }, "*");
}

// The site's player may need its line at once.
function makeWay() {
  reception?.leave();
  viewerCode.trickle(false);
}

/** @param {typeof news} latest */
function handleNews(latest) {
  const onVerified = (/** @type {Uint8Array} */ media) => passOn(new CargoReader(), media, true);
  news = latest;
  if (link && !reception) reception = new Reception(link, { onChange: steer, firstWish: wish, shares: () => wishes.shares && sharing.isOn, waits: true, onVerified });
  reception?.describe(news);
  steer();
}

addEventListener("message", ({ source, data }) => {
  if (source !== parent || !data?.mixcastWishes) return;
  wishes = data.mixcastWishes;
  if (!wishes.isWanted) makeWay();
  reception?.followSharing();
});
addEventListener("pagehide", () => {
  reception?.leave();
  reception?.report.leave();
});
parent.postMessage({ mixcastState: link ? "joining" : "link" }, "*");
if (link) followEvent(link.id, handleNews);
setInterval(steer, 100);
