// The buttons over the picture, and their keys: space or K, M, F, C for captions, S for the settings, and the arrows for the volume.

import { storage } from "../storage.js";
import { CHOICES, LISTS, showList } from "./menu.js";
import { fillsScreenOnlyWithVideo } from "./quirks.js";

const IDLE_AFTER_MS = 3000;
const VOLUME_STEP = 0.05;

const SPEAKER = "M3 9.5h3.5L11 5.5v13l-4.5-4H3z";
const icon = (name, solid, line = "") => `<svg class="${name}" viewBox="0 0 24 24" aria-hidden="true"><path class="solid" d="${solid}"/><path d="${line}"/></svg>`;
const PLAY = icon("on", "M7 5v14l12-7z");

// A button shows its icon "on" while it has the class "active", and else its icon "off".
const MARKUP = `
  <button id="unmute" hidden>${icon("", SPEAKER, "M15 9a4 4 0 0 1 0 6M18 6a8 8 0 0 1 0 12")}Turn the sound on</button>
  <button id="resume" class="active" aria-label="Back to live" hidden>${PLAY}</button>
  <div class="controls">
    <button id="pause">${PLAY}${icon("off", "M7 5h2v14H7zM15 5h2v14h-2z")}</button>
    <button id="mute">${icon("on", SPEAKER, "M16 9.5l5 5M21 9.5l-5 5")}${icon("off", SPEAKER, "M15 9a4 4 0 0 1 0 6M18 6a8 8 0 0 1 0 12")}</button>
    <input type="range" id="volume" aria-label="Volume" min="0" max="1" step="${VOLUME_STEP}">
    <small id="no-sound" hidden>This browser can’t play the sound</small>
    <button id="settings" aria-label="Settings" title="Settings" aria-expanded="false">${icon("", "M14 5h2v4h-2zM8 15h2v4H8z", "M4 7h16M4 17h16")}</button>
    <div class="menu">${LISTS}<label><input type="checkbox" role="switch" id="steady"> Fewer glitches, more delay</label></div>
    <button id="full-screen">${icon("on", "", "M9 4v5H4M15 4v5h5M9 20v-5H4M15 20v-5h5")}${icon("off", "", "M4 9V4h5M20 9V4h-5M4 15v5h5M20 15v5h-5")}</button>
  </div>`;

export class Controls {
  paused = false;
  muted;
  volume = storage.get("volume") ?? 1;
  // "Fewer glitches" rides out a stall of 1.5 s. Off, since the page then adds 1.6 s of delay, not 0.1. A fan turns it
  // on when the picture stutters. How many glitches it saves was not measured (journal/player.md).
  steady = storage.get("steady") ?? false;
  quality = storage.get("quality") ?? "auto"; // An event that lacks this rung plays as with "auto".
  language = storage.get("language") ?? "";
  captions = storage.get("captions") ?? "off";
  lists = {}; // For each of those three, what the stream has: its `offers`, and the `chosen` one.
  #screen;
  #onChange;
  #isFans;
  #blocked = false;
  #available = false;
  #invitesClick = false;
  #idleTimer;

  // `keysFrom` is the element, or the document, whose keys count. A player that is given `muted` is a preview, and no fan's.
  constructor(screen, onChange, { keysFrom = screen, muted }) {
    this.#screen = screen;
    this.#onChange = onChange;
    this.#isFans = muted === undefined;
    this.muted = muted ?? storage.get("muted") ?? false;
    screen.tabIndex = -1;
    screen.insertAdjacentHTML("beforeend", MARKUP);
    this.#wireButtons();
    keysFrom.addEventListener("keydown", (event) => this.#handleKey(event));
    // A finger wakes the buttons only with its click, or one that has just appeared under it would take that click.
    for (const type of ["pointermove", "click", "input", "keydown"]) screen.addEventListener(type, (event) => (type !== "pointermove" || event.pointerType === "mouse") && this.#wake());
    screen.addEventListener("dblclick", ({ target }) => target.closest("button, .controls") || this.#toggleFullScreen());
    screen.addEventListener("fullscreenchange", () => this.#render());
    this.#render();
  }

  // Any of `paused`, `muted`, `volume`, `steady`, `quality`, `language` and `captions`.
  // What a site asks of `muted` and `quality` is no choice of the fan's, and is not remembered.
  set(changes, isFans = this.#isFans) {
    Object.assign(this, changes);
    for (const name of ["volume", "steady", "language", "captions", ...(isFans ? ["muted", "quality"] : [])]) if (name in changes) storage.set(name, this[name]);
    this.#onChange();
    this.#render();
    this.#wake();
  }

  // A site's default for one of the lists. A pick that the fan has ever made goes first.
  suggest(choice, value) {
    if (storage.get(choice) !== null) return;
    this[choice] = value;
    this.#onChange();
  }

  offer(choice, offers, chosen) {
    if (JSON.stringify(this.lists[choice]) === JSON.stringify({ offers, chosen })) return;
    this.lists[choice] = { offers, chosen };
    showList(this.#part(choice), offers, chosen);
  }

  // Whether there is a picture to control.
  set available(available) {
    if (this.#available === available) return;
    this.#available = available;
    this.#render();
    this.#wake();
  }

  // Whether the browser waits for a click before it plays sound.
  set soundBlocked(blocked) {
    if (this.#blocked === blocked) return;
    this.#blocked = blocked;
    this.#render();
  }

  get soundBlocked() {
    return this.#blocked;
  }

  // Whether the show is yet to begin, and would have no sound without a click.
  set invitesClick(invites) {
    if (this.#invitesClick === invites) return;
    this.#invitesClick = invites;
    this.#render();
  }

  set lacksAudioCodec(lacks) {
    this.#part("no-sound").hidden = !lacks;
  }

  get #silent() {
    return this.muted || this.#blocked || this.volume === 0;
  }

  #part(id) {
    return this.#screen.querySelector(`#${id}`);
  }

  #wireButtons() {
    const clicks = {
      pause: () => this.#togglePause(),
      resume: () => this.#togglePause(),
      mute: () => this.#toggleSound(),
      unmute: () => this.set({ muted: false, volume: this.volume || 1 }),
      settings: () => this.#showMenu(this.#part("settings").ariaExpanded !== "true"),
      "full-screen": () => this.#toggleFullScreen(),
    };
    this.#screen.addEventListener("click", ({ target, detail: byPointer }) => {
      clicks[target.closest("button")?.id]?.();
      this.#onChange(); // Any click allows sound.
      if (!target.closest("#settings, .menu")) this.#showMenu(false);
      if (byPointer && !target.closest("label:has(select)")) this.#screen.focus({ preventScroll: true }); // Or the space bar would press that button again.
    });
    this.#part("volume").oninput = ({ target }) => this.#setVolume(Number(target.value));
    for (const choice of CHOICES) this.#part(choice).onchange = ({ target }) => this.set({ [choice]: target.value });
    this.#part("steady").onchange = ({ target }) => this.set({ steady: target.checked });
  }

  #handleKey(event) {
    const letters = { k: () => this.#togglePause(), m: () => this.#toggleSound(), f: () => this.#toggleFullScreen(), c: () => this.#nextCaptions(), s: () => this.#enterMenu() };
    const actions = { ...(!event.target.matches("select") && letters), escape: () => this.#leaveMenu() };
    // Space belongs to what has the focus, and outside the picture the arrows scroll a page that can.
    if (!event.target.matches("button, input, select, summary")) actions[" "] = actions.k;
    const { scrollHeight, clientHeight } = document.documentElement;
    if (event.target === document.body ? scrollHeight <= clientHeight : this.#screen.contains(event.target) && !event.target.matches("input, select")) {
      actions.arrowup = () => this.#setVolume(this.volume + VOLUME_STEP);
      actions.arrowdown = () => this.#setVolume(this.volume - VOLUME_STEP);
    }
    const action = actions[event.key.toLowerCase()];
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  }

  #togglePause() {
    if (this.#available) this.set({ paused: !this.paused });
  }

  #toggleSound() {
    this.set({ muted: !this.#silent, volume: this.volume || 1 });
  }

  #setVolume(volume) {
    this.set({ volume: Math.max(0, Math.min(Math.round(volume * 100) / 100, 1)), muted: false });
  }

  #toggleFullScreen() {
    if (document.fullscreenElement) document.exitFullscreen();
    else if (document.fullscreenEnabled) this.#screen.requestFullscreen();
    else this.#screen.querySelector("video")?.webkitEnterFullscreen?.();
  }

  #nextCaptions() {
    const values = this.lists.captions?.offers.map(({ value }) => value) ?? [];
    if (values.length) this.set({ captions: values[(Math.max(0, values.indexOf(this.captions)) + 1) % values.length] });
  }

  #enterMenu() {
    this.#showMenu(true);
    this.#screen.querySelector(".menu label:not([hidden]) > *").focus();
  }

  #leaveMenu() {
    if (document.activeElement.closest(".menu")) this.#screen.focus({ preventScroll: true });
    this.#showMenu(false);
  }

  #showMenu(shown) {
    this.#part("settings").ariaExpanded = shown;
  }

  #wake() {
    this.#screen.classList.remove("idle");
    clearTimeout(this.#idleTimer);
    if (this.#available && !this.paused) this.#idleTimer = setTimeout(() => this.#screen.classList.add("idle"), IDLE_AFTER_MS);
  }

  #render() {
    const toggle = (id, active, labels) => {
      const label = labels[Number(active)];
      Object.assign(this.#part(id), { title: label, ariaLabel: label }).classList.toggle("active", active);
    };
    toggle("pause", this.paused, ["Pause (K)", "Play (K)"]);
    toggle("mute", this.#silent, ["Mute (M)", "Unmute (M)"]);
    toggle("full-screen", Boolean(document.fullscreenElement), ["Full screen (F)", "Exit full screen (F)"]);
    this.#part("full-screen").hidden = !document.fullscreenEnabled && !fillsScreenOnlyWithVideo();
    this.#part("volume").value = this.#silent ? 0 : this.volume;
    this.#part("steady").checked = this.steady;
    this.#part("unmute").hidden = this.paused || this.muted || !(this.#invitesClick || (this.#available && this.#blocked));
    this.#part("resume").hidden = !this.#available || !this.paused;
    this.#screen.classList.toggle("available", this.#available);
  }
}
