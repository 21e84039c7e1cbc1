// What this browser's Media Source can play, and mpegts.js, which is fetched only by a page that needs it.

/** @type {Record<string, string[]>} By the formats of tables.js. */
const AUDIO_TYPES = {
  aac: ["audio/mp4;codecs=mp4a.40.2"],
  latm: ["audio/mp4;codecs=mp4a.40.2"],
  mp3: ["audio/mpeg", "audio/mp4;codecs=mp3"],
};
const RETRY_MS = 1000;

/** @returns {typeof MediaSource | undefined} An iPhone has only the managed kind. */
const mediaSource = () => globalThis.MediaSource ?? Reflect.get(globalThis, "ManagedMediaSource");

export const playsVideo = () => Boolean(mediaSource()?.isTypeSupported("video/mp4;codecs=avc1.42E01E"));

/** @param {string} format */
export const playsAudio = (format) => (AUDIO_TYPES[format] ?? [`audio/mp4;codecs=${format}`]).some((type) => mediaSource()?.isTypeSupported(type));

let loading = false;

/** Whether mpegts.js is there. If not, it is fetched. */
export function loadMpegts() {
  if ("mpegts" in globalThis) return true;
  const onerror = () => setTimeout(() => (loading = false), RETRY_MS);
  if (!loading) document.head.append(Object.assign(document.createElement("script"), { src: "mpegts.js", onerror }));
  loading = true;
  return false;
}
