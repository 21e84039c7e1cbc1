// The control room's picture: what the origin publishes, straight from the origin. It needs no ticket, and is no viewer.

import { byId } from "./page.js";
import { LivePlayer } from "./player/player.js";
import { fetchSegments } from "./player/segments.js";

export function showPreview() {
  const player = new LivePlayer(byId("preview"), () => fetchSegments("preview.ts"), { muted: true });
  setInterval(() => {
    if (document.body.dataset.state !== "offline") player.steer();
    // A frozen picture would say that all is well.
    player.controls.available = byId("no-preview").hidden = player.controls.paused || player.showing;
  }, 100);
}
