// Measures what this fan gets, and tells a server of the event (docs/spec/reports.md).

/**
 * @typedef {"joining" | "playing" | "stalled" | "away" | "gone"} State
 * @typedef {Record<typeof COUNTS[number], number>} Counts
 * @typedef {object} Sight What the page sees now.
 * @property {string} state The screen's.
 * @property {string} rung
 * @property {number} delayMs
 * @property {boolean} videoComes
 * @property {boolean} inMesh
 * @property {boolean} byHls Its server counts the player.
 * @property {{playedBytes: number, streamBytes: number}} [supplied]
 * @property {{server_bytes?: number, peer_bytes?: number, shard?: string, browserLinks?: number, rtpLinks?: number}} [meshed]
 */

const COUNTS = /** @type {const} */ (["played_ms", "stalled_ms", "stalls", "played_kb", "server_kb", "peer_kb"]);
const PLAYING = ["live", "listening"];
const AWAY = ["paused", "rewound", "replay"];
const NO_VIEWER = ["ended", "refused", "link", "outdated", "elsewhere"];
const STILL_AFTER_MS = 1100; // By then the players say that the picture has stopped.
const LONGEST_TICK_MS = 3000; // After a longer one the page has been frozen, and nobody has looked at it.
const FIRST_AFTER_MS = 1500; // The first picture has the line to itself.
const PERIOD_MS = { least: 4000, most: 120_000 };
const ANSWER_MS = 5000;
const GOODBYE_MS = 20_000; // On a full line. Until then the server would count the page.
const RETRY_MS = 500;
const SHUN_MS = 30_000; // A site that has failed.
const MOST_SILENCES = 3; // Of one site, in a row. The page's own line may be full.

/** @returns {Counts} */
const noCounts = () => ({ played_ms: 0, stalled_ms: 0, stalls: 0, played_kb: 0, server_kb: 0, peer_kb: 0 });

const timeIn = (/** @type {Counts} */ counts) => Math.floor(counts.played_ms + counts.stalled_ms);

function deviceKind() {
  const agent = navigator.userAgent;
  if (/TV|Tizen|Web0S|AFT[A-Z]|CrKey|Roku/.test(agent)) return "tv";
  return /Android|iPhone|iPad|Mobile/.test(agent) || (/Macintosh/.test(agent) && navigator.maxTouchPoints > 1) ? "phone" : "computer";
}

export class Meter {
  /** @type {State} */
  state = "joining";
  counts = noCounts();
  /** @type {number | null} From the click to the first picture. */
  startMs = null;
  /** @type {Sight | undefined} */
  sight;
  #at = 0;
  #hasPlayed = false; // In this event.
  #isResuming = false; // After a pause or a seek. That wait is no stall.
  #bytes = { playedBytes: 0, streamBytes: 0, server_bytes: 0, peer_bytes: 0 };

  /** @type {(now: number, sight: Sight) => void} */
  note(now, sight) {
    const elapsed = now - this.#at < LONGEST_TICK_MS ? now - this.#at : 0;
    const [before, state] = [this.state, this.#stateIn(sight)];
    if (before === "playing") this.counts.played_ms += elapsed;
    if (before === "stalled") this.counts.stalled_ms += elapsed;
    if (before === "playing" && state === "stalled") {
      const unnoticed = Math.min(STILL_AFTER_MS, this.counts.played_ms);
      Object.assign(this.counts, { played_ms: this.counts.played_ms - unnoticed, stalled_ms: this.counts.stalled_ms + unnoticed, stalls: this.counts.stalls + 1 });
    }
    if (state === "playing") this.startMs ??= now;
    this.#hasPlayed = state !== "gone" && (this.#hasPlayed || state === "playing");
    this.#isResuming = state === "away" || (this.#isResuming && state === "joining");
    this.counts.played_kb += this.#riseKb("playedBytes", sight.supplied?.playedBytes) * Number(state === "playing");
    this.counts.server_kb += this.#riseKb("streamBytes", sight.supplied?.streamBytes) + this.#riseKb("server_bytes", sight.meshed?.server_bytes);
    this.counts.peer_kb += this.#riseKb("peer_bytes", sight.meshed?.peer_bytes);
    [this.#at, this.state, this.sight] = [now, state, sight];
  }

  /** As in component/index.d.ts. */
  get stats() {
    const { played_ms, stalled_ms, stalls, played_kb, server_kb, peer_kb } = this.counts;
    const bytes = (/** @type {number} */ kb) => (this.sight?.byHls ? null : Math.round(1000 * kb));
    return {
      startTime: this.startMs && Math.round(this.startMs) / 1000,
      playedTime: Math.round(played_ms) / 1000,
      stalledTime: Math.round(stalled_ms) / 1000,
      stalls,
      delay: this.state === "playing" && this.sight?.delayMs ? Math.round(this.sight.delayMs) / 1000 : null,
      rung: this.sight?.rung ?? "",
      device: deviceKind(),
      playedBytes: bytes(played_kb),
      serverBytes: bytes(server_kb),
      peerBytes: bytes(peer_kb),
    };
  }

  /** @type {(sight: Sight) => State} */
  #stateIn({ state, videoComes }) {
    if (NO_VIEWER.includes(state)) return "gone";
    if (AWAY.includes(state)) return "away";
    if (PLAYING.includes(state) || (document.hidden && videoComes)) return "playing";
    return this.#hasPlayed && !this.#isResuming ? "stalled" : "joining";
  }

  /** @type {(name: "playedBytes" | "streamBytes" | "server_bytes" | "peer_bytes", bytes?: number) => number} A new viewer or supply counts from 0. */
  #riseKb(name, bytes = 0) {
    const before = this.#bytes[name];
    this.#bytes[name] = bytes;
    return (bytes < before ? bytes : bytes - before) / 1000;
  }
}

export class Report {
  meter = new Meter();
  /** Whether a server counts this page. It is true until all have failed. */
  isHeard = true;
  #link;
  #sites;
  #id = 1 + Math.floor(Math.random() * 2 ** 52);
  #device = ""; // As at the first report. A browser that poses as another may stop doing so as the page unloads.
  #serial = 1; // It rises with each answer, and the counts then begin anew.
  #answered = noCounts();
  #hasToldStart = false;
  #earlierMs = 0; // The time played and stalled in earlier events.
  #stalledUntilMs = 0; // The time played and stalled, as of the last answered report with a stall.
  /** @type {string | undefined} The one that was last asked, which may count the page though no answer has come. */
  #site;
  /** @type {State} */
  #toldState = "gone";
  /** @type {Map<string, number>} */
  #failedAt = new Map();
  /** @type {{by: string, shard?: string, site: string} | undefined} An origin's word that the page's shard is that edge's. */
  #referral;
  #silences = 0;
  #sentAt = -Infinity;
  #periodMs = PERIOD_MS.least;
  #notBefore = FIRST_AFTER_MS;

  /**
   * @param {{id: string, options: URLSearchParams}} link
   * @param {() => (string | undefined)[]} sites The one that feeds the page, if any, and then the others.
   */
  constructor(link, sites) {
    this.#link = link;
    this.#sites = sites;
  }

  /** @param {Sight} sight Call it several times a second. */
  note(sight) {
    const now = performance.now();
    this.meter.note(now, sight);
    const state = sight.byHls ? "gone" : this.meter.state;
    const waitMs = state !== this.#toldState ? this.#periodMs / 4 : state === "gone" ? Infinity : this.#periodMs;
    if (this.meter.state === "gone" && this.#toldState === "gone") this.#earlierMs = timeIn(this.#answered);
    if (now < this.#notBefore || now - this.#sentAt < waitMs) return;
    if (state === "gone") this.leave();
    else this.#send(state);
  }

  leave() {
    if (this.#site) this.#post(this.#site, "gone", this.meter.counts);
    [this.#site, this.#toldState, this.#answered] = [undefined, "gone", { ...this.meter.counts }];
    this.#hasToldStart = this.meter.startMs !== null;
    ++this.#serial;
  }

  /** @param {State} state */
  async #send(state) {
    const now = performance.now();
    const [feeder, ...others] = this.#sites();
    const shard = this.meter.sight?.meshed?.shard;
    const isReferred = this.#referral && this.#referral.shard === shard && (!feeder || feeder === this.#referral.by);
    // A page without video tries one server after another, and would be counted at none or at two on each way.
    const sites = [state === "playing" ? "" : this.#site, isReferred ? this.#referral?.site : "", feeder, this.#site, ...others].flatMap((site) => (site ? site.replace(/\/?$/, "/") : []));
    const site = sites.find((each) => now - (this.#failedAt.get(each) ?? -Infinity) > SHUN_MS) ?? this.#longestShunned(sites);
    const [counts, hasStart] = [{ ...this.meter.counts }, this.meter.startMs !== null];
    // Its last moment may yet turn out to have been a stall.
    if (state === "playing") counts.played_ms = Math.max(counts.played_ms - STILL_AFTER_MS, this.#answered.played_ms);
    if (this.#site && this.#site !== site) this.#post(this.#site, "gone", this.#answered, "");
    [this.#silences, this.#site, this.#notBefore] = [this.#site === site ? this.#silences : 0, site, Infinity];
    const answer = await this.#post(site, state, counts);
    const told = await answer?.json().catch(() => null);
    const periodMs = Number(told?.period_ms);
    const mayBeOwnLine = !answer && performance.now() - now > ANSWER_MS / 2 && ++this.#silences < MOST_SILENCES;
    if (mayBeOwnLine) return void (this.#notBefore = 0);
    if (answer && !periodMs) this.#site = undefined;
    if (!periodMs) return this.#noteFailure(site, sites);
    this.#failedAt.delete(site);
    if (/^https?:\/\//.test(told.site)) this.#referral = { by: site, shard, site: String(told.site) };
    if (counts.stalled_ms > this.#answered.stalled_ms) this.#stalledUntilMs = timeIn(counts);
    this.#periodMs = Math.min(Math.max(periodMs, PERIOD_MS.least), PERIOD_MS.most) * (0.9 + 0.2 * Math.random());
    [this.#silences, this.#toldState, this.#answered, this.#sentAt, this.#notBefore, this.isHeard] = [0, state, counts, now, 0, true];
    this.#hasToldStart = hasStart;
    ++this.#serial;
  }

  /** @param {string[]} sites */
  #longestShunned(sites) {
    return sites.reduce((oldest, site) => (Number(this.#failedAt.get(site)) < Number(this.#failedAt.get(oldest)) ? site : oldest));
  }

  /** @type {(site: string, sites: string[]) => void} */
  #noteFailure(site, sites) {
    const now = performance.now();
    this.#failedAt.set(site, now);
    const allFail = sites.every((each) => this.#failedAt.has(each));
    if (allFail) [this.isHeard, this.#periodMs] = [false, Math.min(1.5 * this.#periodMs, SHUN_MS)];
    this.#notBefore = now + (allFail ? this.#periodMs : RETRY_MS) * (0.5 + Math.random());
  }

  /** @type {(site: string, state: State, counts: Counts, start?: string) => Promise<Response | null>} */
  #post(site, state, counts, start = this.#hasToldStart ? "" : String(this.meter.startMs ?? "").replace(/\..*/, "")) {
    const { rung = "", delayMs = 0, inMesh = false, meshed } = this.meter.sight ?? {};
    const rises = COUNTS.map((name) => `${name}=${Math.max(Math.floor(counts[name]) - Math.floor(this.#answered[name]), 0)}`).join("&");
    const ticket = encodeURIComponent(this.#link.options.get("ticket") ?? "");
    const query = `id=${this.#id}&serial=${this.#serial}&state=${state}&device=${(this.#device ||= deviceKind())}&rung=${rung}&mesh=${Number(inMesh)}&links=${meshed?.browserLinks ?? 0}&rtp_links=${meshed?.rtpLinks ?? 0}&shard=${encodeURIComponent(meshed?.shard ?? "")}&delay_ms=${Math.max(Math.round(delayMs) || 0, 0)}&start_ms=${start}&${rises}&before_ms=${timeIn(this.#answered) - this.#earlierMs}&clean_ms=${Math.max(timeIn(this.#answered) - this.#stalledUntilMs, 0)}&ticket=${ticket}`;
    return fetch(`${site}${this.#link.id}/report?${query}`, { method: "POST", keepalive: state === "gone", signal: AbortSignal.timeout?.(state === "gone" ? GOODBYE_MS : ANSWER_MS) }).catch(() => null);
  }
}
