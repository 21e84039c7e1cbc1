// Media Source shows a picture only once further ones have come, or its stream has ended. So while pictures are rare, as
// in slides, the <video> plays only the audio, and gets each as its poster. A short clip of its own decodes that.

import { join } from "./bytes.js";
import { playerOf } from "./mpegts_player.js";
import { Remuxer } from "./remuxer.js";

/**
 * @typedef {import("./video_frames.js").Picture} Picture
 * @typedef {import("./tables.js").Track} Track
 */

const STEP_MS = 100; // WebKitGTK shows no picture for longer.
// Copies of the keyframe. In Safari mpegts.js allows no seek into the first second, and it holds its last pictures back.
const PADDING = { before: 10, after: 2 };
const DECODING_MS = 200;
const SETTLING_MS = 400;
const PATIENCE_MS = 3000;

/** @type {(track: Track, pictures: Picture[]) => {clip: Uint8Array, lastS: number}} From a keyframe on, at an even pace. `lastS` is in the last of them. */
function clipOf(track, pictures) {
  const remuxer = new Remuxer();
  const times = pictures.map(({ pts }) => pts).sort((a, b) => a - b);
  const all = [...Array(PADDING.before).fill(pictures[0]), ...pictures, ...Array(PADDING.after).fill(pictures[0])];
  const places = all.map(({ pts }, i) => (pictures[i - PADDING.before] ? PADDING.before + times.indexOf(pts) : i));
  const reordered = Math.max(...places.map((place, i) => i - place));
  const packed = all.map((picture, i) => remuxer.frame({ ...picture, dts: STEP_MS * i, pts: STEP_MS * (places[i] + reordered) }));
  return { clip: join([remuxer.tables(track), ...packed]), lastS: (STEP_MS * (places[PADDING.before + pictures.length - 1] + reordered + 0.5)) / 1000 };
}

/** @type {(track: Track, pictures: Picture[]) => Promise<HTMLImageElement | null>} */
async function imageOfLast(track, pictures) {
  const { clip, lastS } = clipOf(track, pictures);
  const video = Object.assign(document.createElement("video"), { muted: true, playsInline: true, preload: "auto" });
  const source = playerOf(async () => new ReadableStream({ start: (stream) => (stream.enqueue(clip), stream.close()) }), { remux: (bytes) => bytes });
  const isThere = await new Promise((resolve) => {
    video.ondurationchange = video.onloadeddata = () => Number.isFinite(video.duration) && video.readyState >= video.HAVE_CURRENT_DATA && (video.currentTime = lastS);
    // A seek can end before its picture is there, and not every browser tells when it is.
    const look = () => video.requestVideoFrameCallback?.((_, { mediaTime }) => (Math.abs(mediaTime - lastS) < STEP_MS / 1000 ? resolve(true) : look()));
    look();
    video.onseeked = () => setTimeout(resolve, SETTLING_MS, true);
    video.onerror = () => resolve(false);
    setTimeout(resolve, PATIENCE_MS, false);
    source.attachMediaElement(video);
    source.load();
  });
  const canvas = Object.assign(document.createElement("canvas"), { width: video.videoWidth, height: video.videoHeight });
  if (isThere) canvas.getContext("2d")?.drawImage(video, 0, 0);
  source.destroy();
  if (!isThere) return null;
  const image = Object.assign(new Image(), { src: canvas.toDataURL("image/jpeg") });
  await image.decode(); // Or the screen is black between two posters.
  return image;
}

export class Still {
  /** @type {number[] | null} While the poster has a picture. */
  size = null;
  shownAt = -Infinity;
  #video;
  /** @type {Picture | undefined} The last that was asked for. */
  #wanted;
  #isBusy = false;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
  }

  /** @type {(track: Track, pictures: Picture[], pts: number) => Promise<void>} Call several times a second, with the time of the audio. */
  async show(track, pictures, pts) {
    const duePts = Math.max(...pictures.map((picture) => picture.pts).filter((each) => each <= pts + DECODING_MS));
    const needed = pictures.slice(0, pictures.findIndex((picture) => picture.pts === duePts) + 1);
    if (this.#isBusy || needed.length === 0 || needed.at(-1) === this.#wanted) return;
    [this.#isBusy, this.#wanted] = [true, needed.at(-1)];
    const image = await imageOfLast(track, needed.slice(needed.findLastIndex(({ key }) => key))).catch(() => null);
    this.#isBusy = false;
    if (image && this.#wanted) [this.#video.poster, this.size, this.shownAt] = [image.src, [image.width, image.height], performance.now()];
  }

  clear() {
    if (this.size) this.#video.removeAttribute("poster");
    [this.size, this.#wanted] = [null, undefined];
  }
}
