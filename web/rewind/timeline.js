// The timeline and its buttons, and their keys: the arrows or J and L for 10 s, Home, and End for live.

/**
 * @typedef {object} View Its times are on the event's clock.
 * @property {"hidden" | "live" | "rewound" | "replay" | "ended"} mode
 * @property {boolean} [isBreak] There is no live video.
 * @property {number} beganMs
 * @property {number} fromMs
 * @property {number} toMs
 * @property {number} positionMs
 */

const STEP_MS = 10_000;
const KEY_REST_MS = 200; // A key that is held down moves the thumb, and seeks once.

/** @type {(id: string, label: string, arrow: string) => string} */
const stepButton = (id, label, arrow) =>
  `<button id="${id}" class="past" title="${label}" aria-label="${label}"><svg viewBox="0 0 24 24" aria-hidden="true"><path d="${arrow}"/><text x="12" y="16">10</text></svg></button>`;
const BUTTONS = stepButton("back", "Back 10 seconds (J)", "M5.5 7A8.5 8.5 0 1 1 3.5 13M5 2.5V7.5H10") + stepButton("forward", "Forward 10 seconds (L)", "M18.5 7A8.5 8.5 0 1 0 20.5 13M19 2.5V7.5H14");
const BAR = `
  <div id="bar" class="past"><input type="range" id="timeline" aria-label="Timeline" step="any"><output id="aim" hidden></output></div>
  <span id="position" class="past"></span><button id="go-live" class="past"></button>`;
const STYLE = `
  [data-past="hidden"] .past, [data-past="ended"] .past, [data-past="replay"] #go-live, [data-past="live"] #not-live, [data-state="interrupted"] #not-live, .screen:not([data-past="ended"]) #replay { display: none; }
  #bar { position: absolute; inset: 18px calc(1cqw + 10px) auto; }
  #timeline { display: block; width: 100%; height: 28px; margin: 0; appearance: none; cursor: pointer; touch-action: none;
    background: linear-gradient(90deg, var(--played) var(--share), #fff5 0) center / 100% 4px no-repeat; }
  #timeline::-webkit-slider-thumb { width: 14px; height: 14px; appearance: none; border-radius: 50%; background: var(--played); }
  /* A click on the thumb would not seek, and in a long event it covers minutes. A finger may need it to drag. */
  @media (pointer: fine) { #timeline::-webkit-slider-thumb { pointer-events: none; } }
  #timeline::-moz-range-thumb { width: 14px; height: 14px; border: 0; border-radius: 50%; background: var(--played); }
  .screen { --played: #fff; }
  [data-past="live"] { --played: #e5273c; }
  #aim, #not-live { position: absolute; padding: 2px 10px; border-radius: 6px; background: #000d; color: #fff; font-size: 13px; white-space: nowrap; pointer-events: none; }
  #aim { bottom: 26px; left: clamp(24px, var(--at), 100% - 24px); translate: -50%; }
  #not-live { top: 10px; left: 10px; color: var(--amber); font-weight: 600; }
  .embedded .screen:not(.idle) #not-live { top: 72px; }
  [data-past="replay"] #not-live { color: var(--blue); }
  [data-state="replay"] .badge { --tone: var(--blue); }
  [data-past="replay"] + .about .sharing { display: none; }
  .past text { fill: currentColor; stroke: none; font-size: 9px; font-weight: 700; text-anchor: middle; }
  [data-past="live"] #forward { opacity: 0.4; }
  #position { padding: 0 8px; color: #fff; font-size: 13px; white-space: nowrap; }
  .controls #go-live { padding: 5px 12px; border-radius: 99px; font-weight: 600; }
  [data-past="rewound"] .controls #go-live { background: #e5273c; }
  [data-past="live"] #go-live::before { content: "●"; margin-right: 6px; color: #e5273c; }
  body:not([data-state="live"], [data-state="listening"]) #go-live::before { color: var(--faint); }
  #replay { padding: 9px 20px; border: 0; border-radius: 99px; background: #fff; color: var(--page); font-size: 15px; font-weight: 600; }
  .screen.available:not([data-past="hidden"]) { --above-controls: 80px; }
  .screen:not([data-past="hidden"], .idle) #caption-rows { bottom: max(0px, 72px - 10cqh); }
  @container (max-width: 520px) { .controls button { padding-inline: 7px; } [data-past="rewound"] #position, #volume { display: none; } #position { padding: 0 2px; font-size: 12px; } }
  @container (max-width: 370px) { #forward { display: none; } }
  @container (max-width: 319px) { #back, #position { display: none; } .controls button { padding-inline: 4px; } .controls #go-live { padding-inline: 6px; font-size: 12px; } }`;

/** @param {number} ms */
export function clockText(ms) {
  const s = Math.max(0, Math.floor(ms / 1000));
  const [minutes, seconds] = [Math.floor(s / 60) % 60, s % 60].map((part) => String(part).padStart(2, "0"));
  return s >= 3600 ? `${Math.floor(s / 3600)}:${minutes}:${seconds}` : `${Number(minutes)}:${seconds}`;
}

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(id: string, text: string) => void} */
const say = (id, text) => void (part(id).textContent !== text && (part(id).textContent = text));

export class Timeline {
  /** @type {View} */
  #view = { mode: "hidden", beganMs: 0, fromMs: 0, toMs: 0, positionMs: 0 };
  #screen;
  #slider;
  #onSeek;
  /** @type {number | null} Where the fan is moving the thumb to. */
  #aimMs = null;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #keyTimer;

  /**
   * @param {HTMLElement} screen It has the player's controls.
   * @param {(ms: number, stepsBack: boolean) => void} onSeek Infinity stands for live.
   */
  constructor(screen, onSeek) {
    this.#screen = screen;
    this.#onSeek = onSeek;
    screen.dataset.past = "hidden";
    document.head.append(Object.assign(document.createElement("style"), { textContent: STYLE }));
    part("pause").insertAdjacentHTML("afterend", BUTTONS);
    part("volume").insertAdjacentHTML("afterend", BAR);
    part("detail").insertAdjacentHTML("afterend", `<button id="replay">Watch the replay</button>`);
    screen.insertAdjacentHTML("beforeend", `<span id="not-live" class="past"></span>`);
    part("resume").ariaLabel = "Play";
    this.#slider = /** @type {HTMLInputElement} */ (part("timeline"));
    this.#wire();
  }

  /** @param {View} view */
  show(view) {
    const { mode, beganMs, fromMs, toMs } = (this.#view = view);
    if (this.#screen.dataset.past !== mode) this.#screen.dataset.past = mode;
    if (mode === "hidden") return;
    const atMs = this.#aimMs ?? view.positionMs;
    const time = clockText(atMs - beganMs) + (mode === "replay" ? ` / ${clockText(toMs - beganMs)}` : "");
    const live = view.isBreak ? "Waiting" : "Live";
    const [min, max, value] = [fromMs, toMs, atMs].map((ms) => (ms - beganMs) / 1000);
    Object.assign(this.#slider, { min, max, ariaValueText: mode === "live" ? live : time }, !this.#slider.matches(":active") && { value });
    this.#slider.style.setProperty("--share", this.#shareOf(atMs));
    say("position", time);
    say("go-live", mode === "live" ? live : "Back to live");
    say("not-live", mode === "replay" ? "Replay" : `Not live · ${clockText(toMs - view.positionMs)} behind`);
  }

  /** @param {number} ms */
  #shareOf(ms) {
    const { fromMs, toMs } = this.#view;
    return `${(100 * (ms - fromMs)) / Math.max(toMs - fromMs, 1)}%`;
  }

  #wire() {
    const slider = this.#slider;
    slider.oninput = () => this.#aimAt(this.#view.beganMs + 1000 * slider.valueAsNumber);
    slider.onchange = slider.onpointerup = () => void (this.#aimMs !== null && this.#seek(this.#aimMs));
    slider.onpointermove = ({ offsetX, buttons }) => buttons || this.#showAim(this.#view.fromMs + ((this.#view.toMs - this.#view.fromMs) * (offsetX - 7)) / (slider.clientWidth - 14));
    slider.onpointerleave = () => (part("aim").hidden = true);
    part("back").onclick = () => this.#seek(this.#view.positionMs - STEP_MS, true);
    part("forward").onclick = () => this.#seek(this.#view.positionMs + STEP_MS);
    part("go-live").onclick = () => this.#seek(Infinity);
    part("replay").onclick = () => this.#seek(this.#view.fromMs);
    document.addEventListener("keydown", (event) => this.#handleKey(event));
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const { mode, fromMs, positionMs } = this.#view;
    const target = /** @type {HTMLElement} */ (event.target);
    if (mode === "hidden" || mode === "ended" || event.ctrlKey || event.metaKey || event.altKey || target.matches("select, #volume")) return;
    const [back, forward] = [-STEP_MS, STEP_MS].map((step) => (this.#aimMs ?? positionMs) + step);
    const aims = { arrowleft: back, j: back, arrowright: forward, l: forward, ...(this.#screen.contains(target) && { home: fromMs, end: Infinity }) };
    const aimMs = new Map(Object.entries(aims)).get(event.key.toLowerCase());
    if (aimMs === undefined) return;
    event.preventDefault();
    clearTimeout(this.#keyTimer);
    if (!event.repeat) return this.#seek(aimMs, aimMs === back);
    this.#aimAt(aimMs);
    this.#keyTimer = setTimeout(() => this.#seek(aimMs, aimMs === back), KEY_REST_MS);
  }

  /** @param {number} ms */
  #clamp(ms) {
    return Math.max(this.#view.fromMs, Math.min(ms, this.#view.toMs));
  }

  /** @param {number} ms */
  #aimAt(ms) {
    this.#showAim((this.#aimMs = this.#clamp(ms)));
    this.show(this.#view);
  }

  /** @param {number} ms */
  #showAim(ms) {
    Object.assign(part("aim"), { hidden: false, textContent: clockText(this.#clamp(ms) - this.#view.beganMs) }).style.setProperty("--at", this.#shareOf(ms));
  }

  /** @param {number} ms */
  #seek(ms, stepsBack = false) {
    this.#aimMs = null;
    part("aim").hidden = true;
    this.#onSeek(ms, stepsBack);
  }
}
