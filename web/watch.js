// The page of `mixcast watch`.

import { poll, show } from "./page.js";
import { Screen } from "./screen.js";

const screen = new Screen(async () => (await fetch("unbroken.ts")).body, {
  offline: () => ["Offline", "mixcast is not running", "Start “mixcast watch” again, and this page picks up."],
  unplayable: () => ["No player", "This page cannot play video here", "Open the address below in VLC, mpv or ffplay."],
});

show({ address: new URL("live.ts", location).href });
fetch("title").then(async (response) => {
  const title = decodeURIComponent(await response.text());
  if (title) show({ title: (document.title = title) });
});
poll("status.json", 100, (status) => {
  screen.update(status ?? { state: document.body.dataset.state === "ended" ? "ended" : "offline" });
});
