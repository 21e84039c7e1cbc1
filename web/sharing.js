// The switch that lets the page upload. It follows the fan's choice in any tab, and the kind of connection.

import { storage } from "./storage.js";

/** @returns {(EventTarget & {saveData?: boolean, type?: string}) | undefined} */
const connection = () => Reflect.get(navigator, "connection");
const isMetered = () => Boolean(connection()?.saveData) || connection()?.type === "cellular";

// A phone or tablet pays for upload with its battery and its data plan, and is cut off in the background.
// Tablets pass for desktops by name: an iPad is a Macintosh, and no real one has a touch screen.
function isHandheld() {
  const { userAgent, maxTouchPoints } = navigator;
  return /Android|iPhone|iPad|Mobile/.test(userAgent) || (/Macintosh/.test(userAgent) && maxTouchPoints > 1) || matchMedia("(pointer: coarse)").matches;
}

/** @returns {{shares: boolean | null, ifMetered: boolean | null}} A yes that was given on a free line does not cover a metered one. */
const storedChoice = () => ({ shares: storage.get("sharing"), ifMetered: storage.get("sharing-metered") });

export class Sharing {
  #choice = storedChoice();
  #switch;
  #onChange;

  /**
   * @param {HTMLInputElement} checkbox
   * @param {() => void} onChange
   */
  constructor(checkbox, onChange) {
    this.#switch = checkbox;
    this.#onChange = onChange;
    checkbox.checked = this.isOn;
    checkbox.addEventListener("change", () => {
      this.choose(checkbox.checked);
      if (!checkbox.matches(":focus-visible")) checkbox.blur(); // After a click, the space bar is meant for the player.
    });
    addEventListener("storage", ({ key }) => key?.includes("sharing") && this.#follow(storedChoice()));
    connection()?.addEventListener("change", () => this.#follow(this.#choice));
  }

  /** A page that can remember nothing does not know whether the fan has said no. */
  get isOn() {
    const { shares, ifMetered } = this.#choice;
    return isMetered() ? Boolean(shares && ifMetered) : (shares ?? (storage.lasts && !isHandheld()));
  }

  /** @param {boolean} shares */
  choose(shares) {
    const ifMetered = shares && isMetered();
    storage.set("sharing-metered", ifMetered);
    storage.set("sharing", shares);
    this.#follow({ shares, ifMetered });
  }

  /** @param {ReturnType<typeof storedChoice>} choice */
  #follow(choice) {
    this.#choice = choice;
    this.#switch.checked = this.isOn;
    this.#onChange();
  }
}
