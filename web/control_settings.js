// The control room's cards for the watch page and for the encoder.

import { follow, order } from "./control_api.js";

const field = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (document.getElementById(id));

/**
 * What the organizer has typed and not saved. Only that is sent, so a script's other changes stay.
 * @type {{title?: string, starts_at?: string | null}}
 */
let unsaved = {};
/** @type {{id: string, description: string, can_drop: boolean} | undefined} */
let encoder;

/** @param {string} moment */
function localTime(moment) {
  const time = new Date(moment);
  return new Date(time.getTime() - time.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
}

/** @param {{title: string, starts_at: string | null, poster: object | null}} page */
export function showPage(page) {
  const fill = (/** @type {string} */ id, /** @type {string} */ value) => {
    if (field(id).value !== value && document.activeElement !== field(id)) field(id).value = value;
  };
  if (!("title" in unsaved)) fill("title", page.title);
  if (!("starts_at" in unsaved)) fill("starts-at", page.starts_at ? localTime(page.starts_at) : "");
  field("remove-poster").hidden = !page.poster;
}

field("title").addEventListener("input", () => (unsaved.title = field("title").value));
field("starts-at").addEventListener("input", () => {
  const { value } = field("starts-at");
  unsaved.starts_at = value ? new Date(value).toISOString() : null;
});
field("page").addEventListener("submit", async (event) => {
  event.preventDefault();
  if (await order("PATCH", "page", unsaved)) unsaved = {};
});
field("poster").addEventListener("change", async () => {
  const picture = field("poster").files?.[0];
  if (picture) await order("PUT", "poster", picture);
  field("poster").value = "";
});
field("remove-poster").addEventListener("click", () => order("DELETE", "poster"));

field("new-key").addEventListener("click", () => {
  const key = Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  if (confirm("Make a new stream key? An encoder that is on air stays on, but needs the new key to reconnect.")) order("PUT", "stream-key", { key });
});
field("drop").addEventListener("click", () => {
  if (encoder && confirm(`Drop ${encoder.description}? It can reconnect unless the stream key has changed.`)) order("DELETE", `encoders/${encoder.id}`);
});

follow("encoders", (answer) => {
  encoder = answer?.encoders[0];
  field("encoder").textContent = encoder?.description ?? (answer ? "None is connected." : "–");
  field("drop").hidden = !encoder?.can_drop;
});
