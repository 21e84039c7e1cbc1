// <mixcast-player> puts the event's own watch page into a frame, and steers it by messages (web/embedding.js).
// So the viewer is always of the mesh's version, and no site has to serve WebAssembly or loosen its script policy.

const TRACKS = { quality: "auto", rung: "", language: "", captions: "off", qualities: [], languages: [], captionChannels: [] };
const TIMES = { seekableFrom: null, currentTime: null, duration: null };
const UNKNOWN = { state: "joining", source: "mixcast", paused: false, muted: false, volume: 1, title: "", viewers: null, ...TRACKS, ...TIMES };
const EVENTS = { state: "statechange", source: "sourcechange", muted: "volumechange", volume: "volumechange", title: "infochange", viewers: "infochange" };
for (const name of Object.keys(TRACKS)) EVENTS[name] = "trackchange";
for (const name of Object.keys(TIMES)) EVENTS[name] = "timeupdate";
const STYLE = `
  :host { display: block; position: relative; aspect-ratio: 16 / 9; background: #000; }
  :host([hidden]), p[hidden], video[hidden] { display: none; }
  iframe { display: block; width: 100%; height: 100%; border: 0; }
  video { position: absolute; inset: 0; width: 100%; height: 100%; background: #000; }
  p { position: absolute; inset: 0; display: grid; place-content: center; margin: 0; padding: 24px; background: #000; color: #e9edf5; font: 16px/1.5 system-ui, sans-serif; text-align: center; white-space: pre-line; }`;
// They cover the frame until its page speaks, since it may hold the browser's error page.
const WORDS = { joining: "Joining the stream", unreachable: "Can’t reach the stream.\nThis player keeps trying.", link: "This link names no event." };

const players = new Set(); // Those in the document.

const LOAD_LIMIT_MS = 20_000;
const REPORT_LIMIT_MS = 2000; // After that, a frame that has loaded and not reported holds the browser's error page.
// A frame speaks each second until it crashes. Looks are counted, since a site that was itself held up has yet to hear it.
const LOOK_MS = 500;
const SILENT_LOOKS = { still: 4, lost: 12, lostWhileHidden: 150 };
const PLAYING = ["live", "rewound", "replay", "listening"];

// The ticket goes after the "#", which a browser sends to no server.
function withTicket(src, ticket) {
  if (!ticket) return src;
  const [, event, query] = src.match(/^([^#]*[^?]*)\??(.*)/s);
  const others = query.split("&").filter((pair) => pair && !pair.startsWith("ticket="));
  return `${event}?${[...others, `ticket=${encodeURIComponent(ticket)}`].join("&")}`;
}

// A browser may refuse the frame its storage. Then this site's keeps the fan's choices for it (web/storage.js).
// Applies `changes`, and returns what was kept before.
function keep(link, changes) {
  try {
    const name = `mixcast-${new URL(link).origin}`;
    const kept = JSON.parse(localStorage.getItem(name)) ?? {};
    const text = JSON.stringify({ ...kept, ...changes });
    if (text !== JSON.stringify(kept)) localStorage.setItem(name, text);
    return kept;
  } catch {
    return null;
  }
}

// A server that renders the site can import this too.
export class MixcastPlayer extends (globalThis.HTMLElement ?? Object) {
  static observedAttributes = ["src", "ticket", "fallback", "muted", "quality", "language", "captions"];

  #frame = Object.assign(document.createElement("iframe"), { allow: "autoplay; fullscreen; screen-wake-lock", title: "Live stream" });
  #cover = Object.assign(document.createElement("p"), { role: "status" });
  #fallback; // From fallback.js, which only a site that names a fallback loads.
  #framed = UNKNOWN; // The frame's report.
  #report = UNKNOWN; // What the site is told: that, or the fallback's.
  #ticker;
  #hasOwnVideo = false; // As the frame was last told.
  #stats = null;
  #wishes = {}; // What was asked before the page could hear it. Null once it can.
  #link = null;
  #place; // The `currentTime` at which a new frame of the same event is to go on.
  #borrowed; // What the frame has taken out of storage until it goes.
  #retry;
  #watch;
  #silentLooks = 0;
  #stateBeforeSilence;

  constructor() {
    super();
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(STYLE);
    this.attachShadow({ mode: "open" }).adoptedStyleSheets = [sheet];
    this.shadowRoot.append(this.#cover);
    this.#frame.onload = () => this.#wishes && this.#retryAfter(REPORT_LIMIT_MS * (1 + Math.random()));
  }

  get src() { return this.getAttribute("src") ?? ""; }
  set src(link) { this.#reflect("src", link); }
  get ticket() { return this.getAttribute("ticket") ?? ""; }
  set ticket(ticket) { this.#reflect("ticket", ticket); }
  get fallback() { return this.getAttribute("fallback") ?? ""; }
  set fallback(url) { this.#reflect("fallback", url); }
  get source() { return this.#report.source; }
  get muted() { return this.#report.muted; }
  set muted(muted) { this.#ask({ muted: Boolean(muted) }); }
  get volume() { return this.#report.volume; }
  set volume(volume) { this.#ask({ volume }); }
  get quality() { return this.#report.quality; }
  set quality(quality) { this.#ask({ quality: quality ?? TRACKS.quality }); }
  get language() { return this.#report.language; }
  set language(language) { this.#ask({ language }); }
  get captions() { return this.#report.captions; }
  set captions(captions) { this.#ask({ captions: captions ?? TRACKS.captions }); }
  get currentTime() { return this.#report.currentTime; }
  set currentTime(currentTime) { this.#ask({ currentTime: (this.#place = currentTime) }); }
  get seekableFrom() { return this.#report.seekableFrom; }
  get duration() { return this.#report.duration; }
  get rung() { return this.#report.rung; }
  get qualities() { return this.#report.qualities; }
  get languages() { return this.#report.languages; }
  get captionChannels() { return this.#report.captionChannels; }
  get paused() { return this.#report.paused; }
  get state() { return this.#report.state; }
  get eventTitle() { return this.#report.title; }
  get viewers() { return this.#report.viewers; }
  get stats() { return this.#stats; }

  play() {
    this.#ask({ paused: false });
  }

  pause() {
    this.#ask({ paused: true });
  }

  connectedCallback() {
    addEventListener("message", this.#hear);
    addEventListener("pagehide", this.#giveBack);
    addEventListener("storage", this.#followSharing);
    players.add(this);
    this.#resetFallback();
    this.#load();
  }

  disconnectedCallback() {
    removeEventListener("message", this.#hear);
    removeEventListener("pagehide", this.#giveBack);
    removeEventListener("storage", this.#followSharing);
    players.delete(this);
    this.#resetFallback();
    this.#giveBack();
    this.#link = this.#place = undefined; // A frame that is moved loads again, and has forgotten what it was asked.
    this.#load();
  }

  attributeChangedCallback(name, _, value) {
    if (name === "muted") this.muted = value !== null;
    else if (name === "fallback") this.#resetFallback();
    else if (!(name in TRACKS)) queueMicrotask(() => this.#load()); // Once, if both change.
    else if (this.#wishes) this.#ask({ presets: { ...this.#wishes.presets, [name]: value }, [name]: undefined }); // The fan's own pick goes before those.
    else this[name] = value ?? TRACKS[name];
  }

  #reflect(name, value) {
    if (value == null) this.removeAttribute(name);
    else this.setAttribute(name, value);
  }

  async #resetFallback() {
    if (!this.#fallback && !this.fallback) return;
    const { Fallback } = await import("./fallback.js");
    this.#fallback ??= new Fallback(this.shadowRoot);
    const url = this.isConnected ? this.fallback : "";
    clearInterval(this.#ticker);
    if (url) this.#ticker = setInterval(this.#reviewFallback, 100);
    this.#fallback.reset(url);
    this.#reviewFallback();
  }

  // Behind the fallback the frame plays on in silence, so that it can take over again.
  #reviewFallback = () => {
    const { source, paused, muted, volume } = this.#report;
    this.#fallback.review({ ...this.#framed, ...this.#wishes }, this.Hls ?? globalThis.Hls);
    const { isShown, works } = this.#fallback;
    if (isShown !== (source === "fallback")) {
      this.#framed = { ...this.#framed, paused, muted, volume };
      this.#tellFrame(isShown ? { paused: false, muted: true } : { paused, muted, volume });
    }
    if (this.#hasOwnVideo !== works) this.#tellFrame({ hasOwnVideo: (this.#hasOwnVideo = works) });
    this.#frame.inert = isShown;
    this.#take(this.#framed);
  };

  // A no that the fan has said in another tab or player, where this site keeps the frames' choices.
  #followSharing = () => {
    if (this.#link && !this.#wishes && keep(this.#link, {})?.sharing === false) this.#ask({ sharing: false });
  };

  #load(isLost = false) {
    const isWebLink = /^https?:\/\//i.test(this.src);
    const link = this.isConnected && isWebLink ? withTicket(this.src, this.ticket) : null;
    if (link && this.#link === link && !isLost) return;
    this.#giveBack();
    const isSameEvent = link && this.#link && withTicket(link, "-") === withTicket(this.#link, "-");
    const { paused, muted, volume, quality, language, captions, wishes } = this.#report;
    const kept = { paused, muted, volume, quality, language, captions };
    if (this.#link && !isSameEvent) this.#place = undefined;
    const presets = Object.fromEntries(["quality", "language", "captions"].map((name) => [name, this.getAttribute(name)]));
    const behindFallback = this.#fallback?.isShown && { paused: false, muted: true, hasOwnVideo: this.#hasOwnVideo };
    this.#wishes = { ...(this.#wishes ?? { ...kept, ...wishes }), ...behindFallback, presets, currentTime: this.#place };
    this.#link = link;
    this.#openFrame();
    this.#take({ ...UNKNOWN, state: this.src && !isWebLink ? "link" : "joining", ...kept });
  }

  #openFrame() {
    clearTimeout(this.#retry);
    clearInterval(this.#watch);
    this.#stateBeforeSilence = undefined;
    this.#frame.remove();
    this.#stats = null;
    if (!this.#link) return;
    const kept = keep(this.#link, { borrowed: undefined });
    this.#borrowed = kept?.borrowed;
    this.shadowRoot.prepend(Object.assign(this.#frame, { name: JSON.stringify({ mixcastStorage: kept }), src: this.#link }));
    this.#retryAfter(LOAD_LIMIT_MS);
  }

  #retryAfter(ms) {
    clearTimeout(this.#retry);
    this.#retry = setTimeout(() => {
      this.#giveBack();
      this.#openFrame();
      this.#take({ ...this.#framed, state: "unreachable" });
    }, ms);
  }

  #lookAtFrame = () => {
    if (++this.#silentLooks > SILENT_LOOKS[document.hidden ? "lostWhileHidden" : "lost"]) return this.#load(true);
    if (this.#silentLooks <= SILENT_LOOKS.still || document.hidden || !PLAYING.includes(this.#framed.state)) return;
    this.#stateBeforeSilence = this.#framed.state;
    this.#take({ ...this.#framed, state: "buffering" });
  };

  #giveBack = () => {
    if (this.#borrowed) keep(this.#link, { borrowed: this.#borrowed });
    this.#borrowed = undefined;
  };

  #ask(wishes) {
    const { paused, muted, volume, ...others } = wishes;
    if (this.#fallback?.isShown) this.#fallback.obey({ paused, muted, volume });
    this.#tellFrame(this.#fallback?.isShown ? others : wishes);
  }

  #tellFrame(wishes) {
    if (this.#wishes) Object.assign(this.#wishes, wishes);
    else this.#frame.contentWindow.postMessage({ mixcast: wishes }, "*"); // The link may redirect to any site.
  }

  #hear = ({ source, data }) => {
    if (!this.#link || source !== this.#frame.contentWindow) return;
    const state = this.#stateBeforeSilence;
    [this.#silentLooks, this.#stateBeforeSilence] = [0, undefined];
    if (state && !data?.mixcast) this.#take({ ...this.#framed, state });
    if (data?.mixcastStore) keep(this.#link, data.mixcastStore);
    if (data?.mixcastStore?.sharing === false) for (const player of players) player.#followSharing();
    this.#borrowed = data?.mixcastBorrowed ?? this.#borrowed;
    if (data?.mixcastCue) this.dispatchEvent(new CustomEvent("cue", { detail: data.mixcastCue }));
    if (data?.mixcastStats) this.#stats = data.mixcastStats;
    if (data?.mixcastStats) this.dispatchEvent(new Event("stats"));
    if (!data?.mixcast) return;
    clearTimeout(this.#retry);
    const wishes = this.#wishes;
    this.#wishes = null;
    if (wishes) this.#watch = setInterval(this.#lookAtFrame, LOOK_MS);
    if (wishes) this.#tellFrame(wishes);
    if (wishes) this.#followSharing();
    const { isPast, currentTime } = data.mixcast;
    if (isPast !== undefined) this.#place = isPast ? currentTime : undefined;
    this.#take({ ...UNKNOWN, ...data.mixcast });
  };

  #take(framed) {
    const before = this.#report;
    const report = this.#fallback?.isShown ? { ...framed, ...TRACKS, ...TIMES, ...this.#fallback.report, source: "fallback" } : framed;
    [this.#framed, this.#report] = [framed, report];
    const words = this.#wishes && this.src ? WORDS[framed.state] : "";
    this.#cover.hidden = !this.#wishes || report.source === "fallback";
    if (this.#cover.textContent !== words) this.#cover.textContent = words;
    const events = new Set(Object.keys(EVENTS).filter((name) => String(report[name]) !== String(before[name])).map((name) => EVENTS[name]));
    for (const type of events) this.dispatchEvent(new Event(type));
  }
}

if (globalThis.customElements && !customElements.get("mixcast-player")) customElements.define("mixcast-player", MixcastPlayer);
