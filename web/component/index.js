// <mixcast-player> puts the event's own watch page into a frame, and steers it by messages (web/embedding.js).
// So the viewer is always of the mesh's version, and no site has to serve WebAssembly or loosen its script policy.

const UNKNOWN = { state: "joining", paused: false, muted: false, volume: 1, title: "", viewers: null };
const EVENTS = { state: "statechange", muted: "volumechange", volume: "volumechange", title: "infochange", viewers: "infochange" };
const STYLE = ":host { display: block; aspect-ratio: 16 / 9; background: #000; } :host([hidden]) { display: none; } iframe { display: block; width: 100%; height: 100%; border: 0; }";

// A server that renders the site can import this too.
export class MixcastPlayer extends (globalThis.HTMLElement ?? Object) {
  static observedAttributes = ["src", "ticket", "muted"];

  #frame = Object.assign(document.createElement("iframe"), { allow: "autoplay; fullscreen", title: "Live stream" });
  #report = UNKNOWN;
  #wishes = {}; // What was asked before the page could hear it. Null once it can.
  #link = null;

  constructor() {
    super();
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(STYLE);
    this.attachShadow({ mode: "open" }).adoptedStyleSheets = [sheet];
  }

  get src() { return this.getAttribute("src") ?? ""; }
  set src(link) { this.setAttribute("src", link); }
  get ticket() { return this.getAttribute("ticket") ?? ""; }
  set ticket(ticket) { this.setAttribute("ticket", ticket); }
  get muted() { return this.#report.muted; }
  set muted(muted) { this.#ask({ muted: Boolean(muted) }); }
  get volume() { return this.#report.volume; }
  set volume(volume) { this.#ask({ volume }); }
  get paused() { return this.#report.paused; }
  get state() { return this.#report.state; }
  get eventTitle() { return this.#report.title; }
  get viewers() { return this.#report.viewers; }

  play() {
    this.#ask({ paused: false });
  }

  pause() {
    this.#ask({ paused: true });
  }

  connectedCallback() {
    addEventListener("message", this.#hear);
    this.#load();
  }

  disconnectedCallback() {
    removeEventListener("message", this.#hear);
    this.#link = undefined; // A frame that is moved loads again, and has forgotten what it was asked.
    this.#load();
  }

  attributeChangedCallback(name, _, value) {
    if (name === "muted") this.muted = value !== null;
    else queueMicrotask(() => this.#load()); // Once, if both change.
  }

  // The ticket goes after the "#", which a browser sends to no server.
  #load() {
    const ticket = this.ticket && `${/#.*\?/.test(this.src) ? "&" : "?"}ticket=${encodeURIComponent(this.ticket)}`;
    const link = this.isConnected && /^https?:\/\//i.test(this.src) ? this.src + ticket : null;
    if (this.#link === link) return;
    this.#link = link;
    this.#wishes ??= { muted: this.muted };
    this.#frame.remove();
    this.#take({ ...UNKNOWN, muted: this.muted, volume: this.volume });
    if (link) this.shadowRoot.append(Object.assign(this.#frame, { src: link }));
  }

  #ask(wishes) {
    if (this.#wishes) Object.assign(this.#wishes, wishes);
    else this.#frame.contentWindow.postMessage({ mixcast: wishes }, new URL(this.#link).origin);
  }

  #hear = ({ source, origin, data }) => {
    if (!this.#link || source !== this.#frame.contentWindow || origin !== new URL(this.#link).origin || !data?.mixcast) return;
    const wishes = this.#wishes;
    this.#wishes = null;
    if (wishes) this.#ask(wishes);
    this.#take(data.mixcast);
  };

  #take(report) {
    const before = this.#report;
    this.#report = report;
    const events = new Set(Object.keys(EVENTS).filter((name) => report[name] !== before[name]).map((name) => EVENTS[name]));
    for (const type of events) this.dispatchEvent(new Event(type));
  }
}

if (globalThis.customElements && !customElements.get("mixcast-player")) customElements.define("mixcast-player", MixcastPlayer);
