// The page's half of <mixcast-player> (component/). Any site may embed it, so it tells nothing that the frame does not show,
// but for the cues of the video that it shows.

import { CHOICES } from "./player/menu.js";

export function serveEmbedder(screen) {
  const { controls } = screen.player;
  document.body.classList.add("embedded");

  screen.player.cues.onCue = (cue) => parent.postMessage({ mixcastCue: cue }, "*");

  let place = null; // A `currentTime` that waits for rewind to be on offer.
  const seek = () => {
    if (place === null || !screen.rewind?.isOffered) return;
    const seconds = place;
    place = null;
    screen.rewind.seekTo(seconds);
  };

  let told;
  screen.onUpdate = () => {
    seek();
    const { paused, muted, volume, lists } = controls;
    const wishes = { quality: controls.quality, language: controls.language, captions: controls.captions };
    const [qualities, languages, captionChannels] = CHOICES.map((choice) => lists[choice]?.offers.map(({ value }) => value) ?? []);
    const quality = qualities.includes(wishes.quality) ? wishes.quality : "auto";
    const captions = captionChannels.includes(wishes.captions) ? wishes.captions : "off";
    const tracks = { wishes, quality, rung: screen.rung, language: lists.language?.chosen ?? controls.language, captions, qualities, languages, captionChannels };
    const report = { state: screen.state, paused, muted, volume, ...tracks, ...screen.rewind?.times, title: screen.event.title ?? "", viewers: screen.event.viewers ?? null };
    if (told !== (told = JSON.stringify(report))) parent.postMessage({ mixcast: report }, "*");
  };

  addEventListener("message", ({ source, data }) => {
    if (source !== parent) return;
    const { paused, muted, volume, currentTime } = data?.mixcast ?? {};
    if (typeof currentTime === "number" && !Number.isNaN(currentTime)) place = currentTime;
    seek();
    if (typeof paused === "boolean") controls.set({ paused });
    if (typeof muted === "boolean") controls.set({ muted }, false);
    if (volume >= 0 && volume <= 1) controls.set({ volume: Number(volume) });
    for (const choice of CHOICES) {
      const value = data?.mixcast?.[choice];
      if (typeof value === "string" && /^[\w-]{1,12}$/.test(value)) controls.set({ [choice]: value }, false);
    }
  });
}
