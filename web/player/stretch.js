// Makes a piece of sound a few ms shorter or longer without changing its pitch, as NetEq does: it finds the
// shift at which the wave best repeats itself, and cross-fades to the shifted wave.

const MIN_SHIFT_S = 0.0025;
const MAX_SHIFT_S = 0.0125; // One period at 80 Hz.
const FADE_S = 0.005;

// By normalized cross-correlation.
function bestShift(wave, least, most, fade) {
  let [best, bestScore] = [least, -Infinity];
  for (let shift = least; shift <= most; ++shift) {
    let [product, energy] = [0, 1e-9];
    for (let i = 0; i < fade; ++i) {
      product += wave[i] * wave[i + shift];
      energy += wave[i + shift] ** 2;
    }
    const score = product / Math.sqrt(energy);
    if (score > bestScore) [best, bestScore] = [shift, score];
  }
  return best;
}

// The wave up to `from`, and on from `to`.
function splice(wave, from, to, fade) {
  const out = new Float32Array(from + wave.length - to);
  out.set(wave.subarray(0, from));
  out.set(wave.subarray(to), from);
  for (let i = 0; i < fade; ++i) out[from + i] = wave[from + i] + ((wave[to + i] - wave[from + i]) * i) / fade;
  return out;
}

// `channels` are Float32Arrays of one length. Both ends stay as they are, so pieces still join without a click.
export function stretch(channels, sampleRate, longer) {
  const [least, most, fade] = [MIN_SHIFT_S, MAX_SHIFT_S, FADE_S].map((seconds) => Math.round(seconds * sampleRate));
  const room = channels[0].length - fade;
  if (room < least) return channels;
  const shift = bestShift(channels[0], least, Math.min(most, room), fade);
  return channels.map((wave) => (longer ? splice(wave, shift, 0, fade) : splice(wave, 0, shift, fade)));
}
