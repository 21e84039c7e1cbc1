// The site's own HLS, in a <video> that covers the frame while mixcast has no picture for this fan.

// In these mixcast has a picture, or none is due. A refusal must not be got round.
const NO_NEED = ["live", "rewound", "replay", "listening", "paused", "upcoming", "refused", "ended"];
const PATIENCE_MS = { atStart: 2000, later: 300 }; // The page itself takes a second to say that its picture stands.
const PROOF_MS = { least: 2000, most: 60_000 }; // For which mixcast must play again. It doubles with each relapse.
const RELAPSE_MS = 60_000;
const RETRY_MS = 2000;
const STILL_MS = 1500;
const TAIL_MS = { packager: 6000, unknown: 20_000 }; // By which the site's playlist, and its player, are behind an End.

/**
 * @typedef {{state: string, paused: boolean, muted: boolean, volume: number, isInShare?: boolean}} Report The frame's.
 * @typedef {{loadSource(url: string): void, attachMedia(video: HTMLVideoElement): void, on(event: string, hear: (event: string, error: {fatal: boolean}) => void): void, destroy(): void}} Engine
 * @typedef {(new (config: object) => Engine) & {isSupported(): boolean}} EngineClass
 */

export class Fallback {
  video = Object.assign(document.createElement("video"), { controls: true, playsInline: true, hidden: true });
  #url = "";
  /** @type {Engine | undefined} */
  #engine;
  #isOpen = false;
  #opensAt = 0;
  #hasPlayed = false; // mixcast has.
  #need = { isThere: false, since: 0 };
  #proofMs = PROOF_MS.least;
  #leftAt = -Infinity;
  #endsAt = Infinity;
  #progress = { time: 0, at: -Infinity };

  /** @param {ParentNode} parent */
  constructor(parent) {
    parent.append(this.video);
    this.video.onerror = () => this.#retry();
  }

  get isShown() {
    return !this.video.hidden;
  }

  /** Whether its picture moves, or the fan has paused it. */
  get works() {
    return this.isShown && (this.video.paused || performance.now() - this.#progress.at < STILL_MS);
  }

  /** In place of the frame's. */
  get report() {
    const { paused, muted, volume } = this.video;
    return { state: paused ? "paused" : this.works ? "live" : "buffering", paused, muted, volume };
  }

  /** @param {string} url Empty for none. */
  reset(url) {
    this.#close();
    [this.#url, this.#hasPlayed, this.#need] = [url, false, { isThere: true, since: performance.now() }];
  }

  /** @param {{paused?: boolean, muted?: boolean, volume?: number}} wishes */
  obey({ paused, muted = this.video.muted, volume = this.video.volume }) {
    Object.assign(this.video, { muted }, volume >= 0 && volume <= 1 && { volume });
    if (paused) this.video.pause();
    else if (paused === false) this.#play();
  }

  /** @type {(frame: Report, Hls: EngineClass | undefined) => void} Call ten times a second. */
  review(frame, Hls) {
    const now = performance.now();
    const isLeftOut = frame.isInShare === false;
    const lacksPicture = !NO_NEED.includes(frame.state) && (this.isShown || !frame.paused);
    if (frame.state !== "ended") this.#endsAt = Infinity;
    else if (this.#endsAt === Infinity) this.#endsAt = now + this.#behindMs() + TAIL_MS.packager;
    const isNeeded = lacksPicture || (isLeftOut && (frame.state === "live" || (frame.state === "ended" && this.isShown && now < this.#endsAt)));
    if (isNeeded !== this.#need.isThere) this.#need = { isThere: isNeeded, since: now };
    this.#hasPlayed ||= frame.state === "live";
    if (this.video.currentTime !== this.#progress.time) this.#progress = { time: this.video.currentTime, at: now };
    const waitedMs = now - this.#need.since;
    if (this.video.ended) this.#retry();
    if (!isNeeded && (!this.works || frame.state !== "live" || waitedMs > this.#proofMs)) this.#close();
    if (isLeftOut && this.isShown && !this.works && frame.state === "live") this.#retry();
    if (isNeeded && !this.#isOpen && this.#url && now > this.#opensAt && (isLeftOut || waitedMs > PATIENCE_MS[this.#hasPlayed ? "later" : "atStart"])) this.#open(Hls);
    // A playlist that has ended is an earlier show's.
    if (this.#isOpen && !this.isShown && this.video.readyState >= this.video.HAVE_FUTURE_DATA) this.video.duration === Infinity ? this.#show(frame) : this.#retry();
  }

  #behindMs() {
    const { seekable, currentTime } = this.video;
    const behindS = seekable.length > 0 ? seekable.end(seekable.length - 1) - currentTime : NaN;
    return Number.isFinite(behindS) ? 1000 * behindS : TAIL_MS.unknown;
  }

  /** @param {EngineClass | undefined} Hls */
  #open(Hls) {
    this.#isOpen = true;
    this.video.muted = true;
    if (Hls?.isSupported()) {
      this.#engine = new Hls({ liveDurationInfinity: true });
      this.#engine.on("hlsError", (_, { fatal }) => fatal && this.#retry());
      this.#engine.loadSource(this.#url);
      this.#engine.attachMedia(this.video);
    } else {
      this.video.src = this.#url;
    }
    this.#play();
  }

  /** @param {Report} frame */
  #show({ muted, volume }) {
    const now = performance.now();
    this.#proofMs = now - this.#leftAt < RELAPSE_MS ? Math.min(2 * this.#proofMs, PROOF_MS.most) : PROOF_MS.least;
    this.#progress.at = now;
    this.video.hidden = false;
    this.obey({ paused: false, muted, volume });
  }

  // A browser that allows no sound before a click still plays without it.
  #play() {
    this.video.play().catch(({ name }) => name === "NotAllowedError" && !this.video.muted && this.obey({ paused: false, muted: true }));
  }

  #retry() {
    this.#close();
    this.#opensAt = performance.now() + RETRY_MS * (0.5 + Math.random());
  }

  #close() {
    if (!this.#isOpen) return;
    if (this.isShown) this.#leftAt = performance.now();
    this.#engine?.destroy();
    [this.#engine, this.#isOpen, this.video.hidden] = [undefined, false, true];
    this.video.removeAttribute("src");
    this.video.load();
  }
}
