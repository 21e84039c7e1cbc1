// Puts CEA-608 captions into H.264, as ATSC A/53 carries them.
import { Demuxer } from "../../web/player/demuxer.js";
import { Remuxer } from "../../web/player/remuxer.js";

const withParity = (byte) => byte | ((byte.toString(2).replaceAll("0", "").length + 1) % 2) << 7;
const letters = (text) => text.match(/..?/g).map((pair) => [pair.charCodeAt(0), pair.charCodeAt(1) || 0]);
const twice = (...codes) => codes.flatMap((code) => [code, code]);

// Each is a list of byte pairs, one for each picture.
export const popOn = (upper, lower) => [...twice([0x14, 0x20], [0x14, 0x2e], [0x14, 0x52]), ...letters(upper), ...twice([0x14, 0x72]), ...letters(lower), ...twice([0x14, 0x2f])];
export const rollUpInCc3 = (text) => [...twice([0x15, 0x2c], [0x15, 0x25], [0x15, 0x2d], [0x14, 0x70]), ...letters(text)];

export function seiWith([first = [0, 0], second = [0, 0]]) {
  const payload = [0xb5, 0, 0x31, ...Buffer.from("GA94"), 3, 0x42, 0xff, 0xfc, ...first.map(withParity), 0xfd, ...second.map(withParity), 0xff];
  return Buffer.of(6, 4, payload.length, ...payload, 0x80);
}

// `ts` has only video. `fields` are the pairs of field 1 and of field 2, in the order of display.
export function withCaptions(ts, fields) {
  const [demuxer, remuxer] = [new Demuxer(), new Remuxer()];
  const pictures = [...demuxer.push(ts), ...demuxer.flush()];
  const times = pictures.map(({ pts }) => pts).sort((a, b) => a - b);
  const DELIMITER_BYTES = 6;
  const captioned = pictures.map(({ data, ...picture }) => {
    const sei = seiWith(fields.map((pairs) => pairs[times.indexOf(picture.pts)]));
    return remuxer.frame({ ...picture, data: Buffer.concat([data.subarray(0, DELIMITER_BYTES), Buffer.of(0, 0, 0, 1), sei, data.subarray(DELIMITER_BYTES)]) });
  });
  return Buffer.concat([remuxer.tables(demuxer.program.video), ...captioned]);
}
