// The page's half of <mixcast-player> (component/). Any site may embed it, so it tells nothing that the frame does not show,
// but for the cues of the video that it shows, and how well that plays.

import { CHOICES } from "./player/menu.js";
import { storage } from "./storage.js";

const isName = (value) => typeof value === "string" && /^[\w-]{1,12}$/.test(value);

// Returns what the component has said of itself. `reception` is null if the link names no event.
export function serveEmbedder(screen, sharing, reception) {
  const embedder = { hasOwnVideo: false };
  const { controls } = screen.player;
  document.body.classList.add("embedded");

  screen.player.cues.onCue = (cue) => parent.postMessage({ mixcastCue: cue }, "*");

  setInterval(() => parent.postMessage({ mixcastStats: reception?.report.meter.stats }, "*"), 1000);

  let place = null; // A `currentTime` that waits for rewind to be on offer.
  let wantsReplay = false; // That is on offer a moment after the end.
  const seek = () => {
    wantsReplay &&= screen.state === "ended";
    if ((place === null && !wantsReplay) || !screen.rewind?.isOffered) return;
    const seconds = place ?? 0;
    [place, wantsReplay] = [null, false];
    screen.rewind.seekTo(seconds);
  };

  let told;
  screen.onUpdate = () => {
    seek();
    const { paused, volume, lists } = controls;
    const muted = controls.muted || controls.soundBlocked;
    const wishes = { muted: controls.muted, quality: controls.quality, language: controls.language, captions: controls.captions };
    const [qualities, languages, captionChannels] = CHOICES.map((choice) => lists[choice]?.offers.map(({ value }) => value) ?? []);
    const quality = qualities.includes(wishes.quality) ? wishes.quality : "auto";
    const captions = captionChannels.includes(wishes.captions) ? wishes.captions : "off";
    const tracks = { wishes, quality, rung: screen.rung, language: lists.language?.chosen ?? controls.language, captions, qualities, languages, captionChannels };
    const report = { state: screen.state, paused, muted, volume, ...tracks, ...screen.rewind?.times, title: screen.event.title ?? "", viewers: screen.event.viewers ?? null, isInShare: reception?.isInShare };
    if (told !== (told = JSON.stringify(report))) parent.postMessage({ mixcast: report }, "*");
  };

  addEventListener("message", ({ source, data }) => {
    if (source !== parent) return;
    const { paused, muted, volume, currentTime, hasOwnVideo } = data?.mixcast ?? {};
    if (typeof hasOwnVideo === "boolean") embedder.hasOwnVideo = hasOwnVideo;
    if (typeof currentTime === "number" && !Number.isNaN(currentTime)) place = currentTime;
    wantsReplay ||= paused === false;
    if (data?.mixcast?.sharing === false && storage.isLent && sharing.isOn) sharing.choose(false);
    seek();
    if (typeof paused === "boolean") controls.set({ paused });
    if (typeof muted === "boolean") controls.set({ muted }, false);
    if (volume >= 0 && volume <= 1) controls.set({ volume: Number(volume) });
    for (const choice of CHOICES) {
      const [preset, value] = [data?.mixcast?.presets?.[choice], data?.mixcast?.[choice]];
      if (isName(preset)) controls.suggest(choice, preset);
      if (isName(value) && value !== controls[choice]) controls.set({ [choice]: value }, false);
    }
  });
  return embedder;
}
