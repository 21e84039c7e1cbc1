// The page's half of <mixcast-player> (component/). Any site may embed it, so it tells nothing that the frame does not show,
// but for the cues of the video that it shows.

import { CHOICES } from "./player/menu.js";

export function serveEmbedder(screen) {
  const { controls } = screen.player;
  document.body.classList.add("embedded");

  screen.player.cues.onCue = (cue) => parent.postMessage({ mixcastCue: cue }, "*");

  let told;
  screen.onUpdate = () => {
    const { paused, muted, volume, quality, captions, lists } = controls;
    const [qualities, languages, captionChannels] = CHOICES.map((choice) => lists[choice]?.offers.map(({ value }) => value) ?? []);
    const tracks = { quality, rung: screen.rung, language: lists.language?.chosen ?? controls.language, captions, qualities, languages, captionChannels };
    const report = { state: screen.state, paused, muted, volume, ...tracks, ...screen.rewind?.times, title: screen.event.title ?? "", viewers: screen.event.viewers ?? null };
    if (told !== (told = JSON.stringify(report))) parent.postMessage({ mixcast: report }, "*");
  };

  addEventListener("message", ({ source, data }) => {
    if (source !== parent) return;
    const { paused, muted, volume, currentTime } = data?.mixcast ?? {};
    if (typeof currentTime === "number" && !Number.isNaN(currentTime)) screen.rewind?.seekTo(currentTime);
    if (typeof paused === "boolean") controls.set({ paused });
    if (typeof muted === "boolean") controls.set({ muted });
    if (volume >= 0 && volume <= 1) controls.set({ volume: Number(volume) });
    for (const choice of CHOICES) {
      const value = data?.mixcast?.[choice];
      if (typeof value === "string" && /^[\w-]{1,12}$/.test(value)) controls.set({ [choice]: value });
    }
  });
}
