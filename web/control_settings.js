// The control room's cards for the watch page and for the encoder.

import { follow, order } from "./control_api.js";

const MAX_POSTER_BYTES = 300_000;

const field = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (document.getElementById(id));

/**
 * The fields that the organizer has changed and not saved. Only those are sent, so a script's other changes stay.
 * @type {Set<string>}
 */
const unsaved = new Set();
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
    if (!unsaved.has(id) && field(id).value !== value && document.activeElement !== field(id)) field(id).value = value;
  };
  fill("title", page.title);
  fill("starts-at", page.starts_at ? localTime(page.starts_at) : "");
  field("remove-poster").hidden = !page.poster;
}

const acknowledge = (/** @type {string} */ text) => (field("saved").textContent = text);

for (const id of ["title", "starts-at"]) field(id).addEventListener("input", () => unsaved.add(id));
field("page").addEventListener("input", () => acknowledge(""));
field("page").addEventListener("submit", async (event) => {
  event.preventDefault();
  acknowledge("");
  const sent = new Map(Array.from(unsaved, (id) => [id, field(id).value]));
  const start = sent.get("starts-at");
  const outcome = await order("PATCH", "page", { title: sent.get("title")?.trim(), starts_at: start === "" ? null : start && new Date(start).toISOString() });
  if (!outcome) return;
  acknowledge("Saved.");
  // The field shows what is stored, unless the organizer has typed on.
  for (const [id, value] of sent) {
    if (field(id).value !== value) continue;
    unsaved.delete(id);
    field(id).blur();
  }
});
field("poster").addEventListener("change", async () => {
  const picture = field("poster").files?.[0];
  if (picture && picture.size > MAX_POSTER_BYTES) alert(`That picture has ${Math.ceil(picture.size / 1000)} kB. Choose one of at most ${MAX_POSTER_BYTES / 1000} kB.`);
  else if (picture && (await order("PUT", "poster", picture))) acknowledge("The poster is saved.");
  field("poster").value = "";
});
field("remove-poster").addEventListener("click", async () => (await order("DELETE", "poster")) && acknowledge("The poster is removed."));

field("new-key").addEventListener("click", async () => {
  const key = Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  if (!confirm("Make a new stream key? An encoder that is on air stays on, but needs the new key to reconnect.")) return;
  // The rows with the new key will have buttons of their own.
  const buttons = Array.from(field("addresses").querySelectorAll("button")).filter((each) => each.previousElementSibling?.textContent?.includes("•"));
  for (const button of buttons) button.disabled = true;
  if (await order("PUT", "stream-key", { key })) return;
  for (const button of buttons) button.disabled = false;
});
field("drop").addEventListener("click", () => {
  if (encoder && confirm(`Drop ${encoder.description}? It can reconnect unless the stream key has changed.`)) order("DELETE", `encoders/${encoder.id}`);
});

follow("encoders", (answer) => {
  encoder = answer?.encoders[0];
  field("encoder").textContent = encoder?.description ?? (answer ? "None is connected." : "–");
  field("drop").hidden = !encoder?.can_drop;
});
