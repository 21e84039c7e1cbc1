// A real x264 ladder with two languages.
import assert from "node:assert/strict";

export const RUNGS = [
  { name: "large", width: 640, height: 360, kbps: 1200 },
  { name: "medium", width: 426, height: 240, kbps: 500 },
  { name: "small", width: 256, height: 144, kbps: 150 },
];
export const LANGUAGES = [
  { code: "eng", hz: 440 },
  { code: "fra", hz: 880 },
];
// For `broadcast` and `origin`.
export const RUNG_FLAGS = RUNGS.flatMap(({ name }) => ["--rung", name]);
// The top eighth of each picture shows its number in this many black or white cells, lowest bit first.
export const NUMBER_BITS = 16;

// 30 pictures a second with B-frames, and a keyframe each second. Each language is a steady tone.
// `options` are FFmpeg's for the output, and override these.
export async function makeLadder(show, { name = "ladder.ts", seconds = 40, rungs = RUNGS, options = "" } = {}) {
  const tones = LANGUAGES.map(({ hz }) => `-f lavfi -i sine=${hz}:r=48000`);
  const [{ width, height }] = rungs;
  const graph = [
    `color=s=${NUMBER_BITS}x2:r=30,geq=lum='255*mod(floor(N/pow(2,X)),2)':cb=128:cr=128,scale=${width}:${height / 8}:flags=neighbor[number]`,
    `testsrc2=s=${width}x${height}:r=30[scene]`,
    `[scene][number]overlay,split=${rungs.length}${rungs.map((_, i) => `[in${i}]`).join("")}`,
    ...rungs.map((rung, i) => `[in${i}]scale=${rung.width}:${rung.height},setsar=1[out${i}]`),
  ];
  const sound = LANGUAGES.map((_, i) => `:st=${rungs.length + i}`).join("");
  const words = [
    ...tones,
    `-filter_complex ${graph.join(";")} -t ${seconds}`,
    ...rungs.map(({ kbps }, i) => `-map [out${i}] -b:v:${i} ${kbps}k -maxrate:v:${i} ${kbps}k -bufsize:v:${i} ${kbps}k`),
    ...LANGUAGES.map(({ code }, i) => `-map ${i} -metadata:s:a:${i} language=${code}`),
    "-c:v libx264 -preset superfast -force_key_frames expr:gte(t,n_forced) -sc_threshold 0 -c:a aac -b:a 48k -aac_pns 0",
    ...rungs.map((_, i) => `-program st=${i}${sound}`),
    options,
    name,
  ];
  const encoder = show.ffmpeg(words.filter(Boolean).join(" "));
  assert.equal(await encoder.exited, 0, encoder.err);
}

// The number that a picture shows. It stands alone, so a page can run it: `addInitScript(`globalThis.numberOf = ${numberOf}`)`.
export function numberOf(picture) {
  const canvas = new globalThis.OffscreenCanvas(64, 64).getContext("2d", { willReadFrequently: true });
  canvas.drawImage(picture, 0, 0, 64, 64);
  const { data } = canvas.getImageData(0, 3, 64, 1);
  let number = 0;
  for (let bit = 0; bit < 16; ++bit) if (data[16 * bit + 8] > 127) number += 2 ** bit;
  return number;
}
