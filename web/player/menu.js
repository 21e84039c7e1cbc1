// The lists in the settings menu. They are the browser's own <select>, which suits keyboards, screen readers and phones.

/**
 * @typedef {"quality" | "language" | "captions"} Choice
 * @typedef {{value: string, label: string}} Offer
 */

/** @type {Choice[]} */
export const CHOICES = ["quality", "language", "captions"];
export const LISTS = ["Quality", "Audio", "Captions"].map((label, i) => `<label hidden>${label}<select id="${CHOICES[i]}"></select></label>`).join("");

/** @type {(rungs: {name: string, height: number}[], playing?: string) => Offer[]} */
export function qualityOffers(rungs, playing) {
  // An organizer who names no rungs gets r0, r1 and so on.
  const offers = rungs.map(({ name, height }) => ({ value: name, label: name === "audio" ? "Audio only" : /^r\d$/.test(name) && height ? `${height}p` : name }));
  const now = offers.find(({ value }) => value === playing);
  return offers.length ? [{ value: "auto", label: now ? `Auto (${now.label})` : "Auto" }, ...offers] : [];
}

/** @param {string} code */
function languageName(code) {
  try {
    return new Intl.DisplayNames([code, "en"], { type: "language", fallback: "none" }).of(code)?.replace(/^./, (letter) => letter.toUpperCase());
  } catch {
    return undefined;
  }
}

/** @type {(languages: string[]) => Offer[]} They are as the Demuxer names them. Each is shown in its own language. */
export function languageOffers(languages) {
  const offers = languages.map((value, i) => ({ value, label: value.startsWith("und") ? `Track ${i + 1}` : (languageName(value.slice(0, 3)) ?? value.slice(0, 3)) + value.slice(3).replace("-", " ") }));
  return offers.length > 1 ? offers : [];
}

/** @type {(channels: string[]) => Offer[]} */
export const captionOffers = (channels) => (channels.length ? [{ value: "off", label: "Off" }, ...channels.map((value) => ({ value, label: channels.length > 1 ? value : "On" }))] : []);

/** @type {(list: HTMLSelectElement, offers: Offer[], chosen: string) => void} It changes only what differs, so an open list stays open. */
export function showList(list, offers, chosen) {
  list.length = offers.length;
  offers.forEach(({ value, label }, i) => (list.options[i].value !== value || list.options[i].text !== label) && Object.assign(list.options[i], { value, text: label }));
  list.selectedIndex = Math.max(0, offers.findIndex(({ value }) => value === chosen));
  list.parentElement?.toggleAttribute("hidden", offers.length === 0);
}
