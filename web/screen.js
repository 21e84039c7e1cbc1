// Fills in index.html, for any viewer that has a status and a stream.

import { byId, rate, seconds, show } from "./page.js";
import { LivePlayer } from "./player/player.js";
import { Story, wordsFor } from "./story.js";

// What the audience is doing, as far as a fan in each state can tell. Other states show no count.
const AUDIENCE = { live: "watching", rewound: "watching", listening: "watching", paused: "watching", buffering: "watching", skipping: "watching", upcoming: "waiting", waiting: "waiting", interrupted: "waiting" };
const WITH_CONTROLS = ["live", "rewound", "replay", "listening", "paused", "buffering", "skipping"];
const STUCK = ["interrupted", "unreachable", "unplayable"]; // In these the past, or another quality, may have a picture.
const BEFORE_SHOW = ["upcoming", "waiting"];
const WAYS = ["mesh", "tunneled", "alone", "served", "plain", "native"];

export class Screen {
  player;
  state;
  rung = ""; // The name of the one that plays.
  event = { isUnknown: true }; // Until the page's site has answered.
  onUpdate;
  rewind; // From rewind/index.js, once that is loaded.
  #live; // The viewer's status. While the past plays, #status is another.
  #plainTitle = document.title;
  #story = new Story();
  #status;
  #figuresAt = 0;
  #hasHadVideo = false;
  #ending;
  #raising;

  constructor(openVideo) {
    this.player = new LivePlayer(byId("screen"), openVideo, { keysFrom: document });
  }

  // `event` is as event.js has it.
  describe(event) {
    this.event = event;
    show({ title: (document.title = event.title || this.#plainTitle) });
    if (event.poster && event.poster !== byId("poster").src) byId("poster").src = event.poster;
    byId("poster").hidden = !event.poster;
    this.#showState();
  }

  // Says how the video reaches this fan, and what that asks of them.
  showWay(way) {
    for (const id of WAYS) byId(id).hidden = id !== way;
  }

  get live() {
    return this.#live;
  }

  // Call ten times a second.
  update(live) {
    this.#live = live;
    this.refresh();
  }

  // In place of update(), while the page takes no live video.
  rest() {
    this.#story.restedAt = performance.now();
    this.update({ ...this.#live, neighbors: 0, upload_kbps: 0 });
  }

  refresh() {
    const status = this.rewind?.statusFor(this.#live) ?? this.#live;
    clearTimeout(this.#ending);
    // The player may hold a reserve, so the curtain waits for its last picture.
    if (status.state === "ended" && this.state === "live" && this.player.showing) {
      this.#ending = setTimeout(() => this.refresh(), 100);
      return;
    }
    this.#status = status;
    // The next event plays by itself. But a page that opens after the end keeps its pause for the replay.
    if (status.state === "ended" && this.#hasHadVideo && this.player.controls.paused) this.player.controls.set({ paused: false });
    this.#hasHadVideo ||= status.state === "live";
    // A player takes a while to open, so it does that while the first keyframe is on its way.
    if (status.state === "live" || (status.state === "joining" && status.neighbors > 0)) this.player.steer();
    this.rung = status.rung ?? "";
    if (status.state === "live") this.player.offerRungs(status.rungs ?? [], this.rung);
    this.#showState();
    if (status.state === "live" && this.state === "joining") this.#raiseCurtain();
    byId("stats").hidden = !("neighbors" in this.#live) || [this.state, this.#live.state].includes("ended");
    if (byId("stats").hidden || performance.now() - this.#figuresAt < 500) return; // Figures that flicker cannot be read.
    this.#figuresAt = performance.now();
    this.#showFigures(this.#live);
  }

  // With the first picture, and not at the next update.
  #raiseCurtain() {
    cancelAnimationFrame(this.#raising);
    if (this.player.showing) this.#showState();
    else if (this.state === "joining") this.#raising = requestAnimationFrame(() => this.#raiseCurtain());
  }

  #showState() {
    if (!this.#status) return;
    const state = (this.state = this.#story.stateAt(performance.now(), this.#status, this.event, this.player));
    const [badge, headline = "", detail = ""] = wordsFor(state, this.#status, this.event);
    const { viewers } = this.event;
    document.body.dataset.state = state;
    this.player.controls.available = WITH_CONTROLS.includes(state) || (STUCK.includes(state) && (this.player.controls.quality !== "auto" || Boolean(this.rewind?.isOffered)));
    this.player.controls.invitesClick = BEFORE_SHOW.includes(state) && navigator.userActivation?.hasBeenActive === false;
    byId("curtain").hidden = ["live", "rewound", "replay", "paused"].includes(state);
    show({ badge, headline, detail, viewers: viewers > 0 && AUDIENCE[state] ? `${viewers.toLocaleString()} ${AUDIENCE[state]}` : "" });
    this.onUpdate?.();
  }

  #showFigures(status) {
    const live = this.state === "live";
    const fromMesh = live && !status.fromEdge && !status.playsStreamed;
    const cap = status.max_upload_kbps;
    const sent = `${(status.sent_bytes / 1e6).toFixed(0)} MB so far`;
    show({
      behind: live ? seconds(status.delay_ms + this.player.bufferS * 1000) : "–",
      "behind-note": fromMesh ? `${status.decode_age_ms} ms of it in transit; the encoder adds its own` : "",
      neighbors: status.neighbors,
      "neighbors-note": fromMesh ? `${status.suppliers.length} supplying you, ${status.hops === 1 ? "1 hop" : `up to ${status.hops} hops`} from the origin` : live ? "the video comes from a server" : "",
      upload: cap === 0 ? "Off" : rate(status.upload_kbps),
      uploading: status.upload_kbps > 0 && cap !== 0 ? `: ${rate(status.upload_kbps)}, ${sent}` : "",
      "upload-note": cap === 0 ? "you pass no video on" : cap ? `${sent}, at most ${rate(cap)}` : sent,
      stream: live ? rate(status.stream_kbps) : "–",
      "stream-note": live ? `${this.player.size.join(" × ")}, verified` : "",
      reason: this.#story.reason && `The viewer says: ${this.#story.reason}.`,
    });
  }
}
