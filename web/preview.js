// The control room's picture: what the origin publishes, straight from the origin. It needs no ticket, and is no viewer.

import { byId } from "./page.js";
import { LivePlayer } from "./player/player.js";

const LONGEST_SILENCE_MS = 2000;

export function showPreview() {
  let cameAt = -Infinity;
  const noteArrival = (chunk, next) => {
    cameAt = performance.now();
    next.enqueue(chunk);
  };
  const open = async () => (await fetch("preview.ts")).body.pipeThrough(new TransformStream({ transform: noteArrival }));
  const player = new LivePlayer(byId("preview"), open, { muted: true });
  setInterval(() => {
    if (document.body.dataset.state !== "offline") player.steer();
    // A frozen picture would say that all is well.
    const shown = player.controls.paused || (player.showing && performance.now() - cameAt < LONGEST_SILENCE_MS);
    player.controls.available = byId("no-preview").hidden = shown;
  }, 100);
}
