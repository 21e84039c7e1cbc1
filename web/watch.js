// Runs index.html for `mixcast watch`, which serves it in place of index.js.

import { byId, poll, show } from "./page.js";
import { fetchSegments } from "./player/segments.js";
import { Screen } from "./screen.js";

const screen = new Screen(() => fetchSegments("unbroken.ts"));

screen.showWay("native");
byId("other-players").hidden = false;
show({ address: new URL("live.ts", location).href });
fetch("title").then(async (response) => screen.describe({ title: decodeURIComponent(await response.text()) }));
let told = "auto";
screen.onUpdate = () => {
  const rung = screen.player.wish.name || "auto";
  if (told !== (told = rung)) fetch(`wish?rung=${rung}`, { method: "POST" }).catch(() => (told = null));
};
// After the end the program exits.
let last = {};
poll("status.json", 100, (status) => screen.update((last = status ?? { state: last.state === "ended" ? "ended" : "offline" })));
