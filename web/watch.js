// Runs index.html for `mixcast watch`, which serves it in place of index.js.

import { byId, poll, show } from "./page.js";
import { fetchSegments } from "./player/segments.js";
import { Screen } from "./screen.js";

const screen = new Screen(() => fetchSegments("unbroken.ts"));

screen.showWay("native");
byId("other-players").hidden = false;
show({ address: new URL("live.ts", location).href });
fetch("title").then(async (response) => screen.describe({ title: decodeURIComponent(await response.text()) }));

// The program keeps the choice of a rung, which may be that of `--rung`, of another tab, or from before a reload.
const { player } = screen;
let shown = player.controls.quality;
let unsettled = 0; // For so many more answers, the program may not have heard of the fan's choice.
function followWish(wish) {
  if (player.controls.quality === shown && --unsettled < 0 && wish !== shown) player.controls.set({ quality: (shown = wish) });
  const rung = player.wish.name || "auto";
  if (player.controls.quality === shown && (rung === wish || unsettled >= 0)) return;
  [shown, unsettled] = [player.controls.quality, Infinity];
  fetch(`wish?rung=${rung}`, { method: "POST" }).catch(() => {}).then(() => (unsettled = 1));
}

// After the end the program exits.
let last = {};
poll("status.json", 100, (status) => {
  if (status) followWish(status.wish);
  screen.update((last = status ?? { state: last.state === "ended" ? "ended" : "offline" }));
});
