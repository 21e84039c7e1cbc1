// A site's own HLS: FFmpeg as its packager, and nginx as its CDN.
import { createHash } from "node:crypto";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { until } from "./harness.mjs";
import { succeeds } from "./pair.mjs";
import { serve } from "./sites.mjs";

export const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");

// Serves the folder hls/ of the show. `places` are further lines of its server block.
export async function startNginx(show, places = "") {
  const [folder, host] = [mkdtempSync(join(show.folder, "nginx-")), show.newHost()];
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`);
  writeFileSync(join(folder, "nginx.conf"), `
    daemon off; master_process off; pid pid;
    events {}
    http {
      ${temporary.join(" ")}
      types { application/vnd.apple.mpegurl m3u8; video/mp2t ts; video/mp4 mp4 m4s; }
      access_log off; log_not_found off;
      server { listen ${host}:8000; root ${show.folder}/hls; add_header Access-Control-Allow-Origin * always; add_header Cache-Control no-store; ${places} }
    }`);
  show.run("env", [...show.enter, "/usr/sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"]);
  await until("nginx has started", () => readFileSync(join(folder, "pid")));
  return { url: `http://${host}:8000/` };
}

// Two qualities with a keyframe each second, and audio.
export async function makeLadderClip(show, name, seconds, { picture = "testsrc2", options = "-b:v:0 500k" } = {}) {
  const sources = `-f lavfi -i ${picture}=size=480x270:rate=30 -f lavfi -i anoisesrc=r=48000:a=0.1 -map 0:v -map 0:v -map 1:a -s:v:1 320x180`;
  const encoder = show.ffmpeg(`${sources} -t ${seconds} -pix_fmt yuv420p -c:v libx264 -preset veryfast -threads 1 -g 30 -sc_threshold 0 -b:v:1 200k -c:a aac -b:a 48k ${options} ${name}`);
  if ((await encoder.exited) !== 0) throw new Error(encoder.err);
}

// Writes hls/FOLDER/master.m3u8 and its variants v0 and v1 from such a clip. With `isAudioApart`, v2 is their audio.
export function pack(show, input, { folder = "live", seconds = 2, listed = 8, isAudioApart = false, flags = "temp_file", options = "" } = {}) {
  mkdirSync(join(show.folder, "hls", folder), { recursive: true });
  const [maps, variants] = isAudioApart ? ["", "v:0,agroup:all v:1,agroup:all a:0,agroup:all,language:spa,default:yes"] : ["-map 0:a", "v:0,a:0 v:1,a:1"];
  const words = `-nostdin -v error ${input} -map 0 ${maps} -c copy -f hls -hls_time ${seconds} -hls_list_size ${listed} -hls_flags ${flags} -master_pl_name master.m3u8 ${options}`;
  return show.run("ffmpeg", [...words.split(/ +/).filter(Boolean), "-var_stream_map", variants, `hls/${folder}/v%v/index.m3u8`]);
}

// The options with which pack() encrypts.
export function underAes(show) {
  mkdirSync(join(show.folder, "hls"), { recursive: true });
  writeFileSync(join(show.folder, "hls/key"), "sixteen key byte");
  writeFileSync(join(show.folder, "key-info"), "/key\nhls/key\n");
  return "-hls_key_info_file key-info";
}

export const hasPacked = (show, count, folder = "live") =>
  until(`the packager has ${count} segments`, () => existsSync(join(show.folder, "hls", folder, "master.m3u8")) && segmentsPacked(show, folder) >= count, 60);

export function segmentsPacked(show, folder = "live") {
  const playlist = readFileSync(join(show.folder, "hls", folder, "v0/index.m3u8"), "utf8");
  return Number(playlist.match(/MEDIA-SEQUENCE:(\d+)/)[1]) + playlist.match(/#EXTINF/g).length;
}

// Resolves to a master playlist's address, and its packager.
export async function simpleHls(show) {
  await makeLadderClip(show, "own.mp4", 2);
  const packager = pack(show, "-re -stream_loop -1 -i own.mp4", { seconds: 1, listed: 5 });
  const [cdn] = await Promise.all([startNginx(show), hasPacked(show, 4)]);
  return { url: `${cdn.url}live/master.m3u8`, packager };
}

/**
 * Packs the clips PART.mp4, which it makes, and lists them one after the other by the clock, from the first request on.
 * A test may set `countOf`, for how many of the `due` segments a track lists, and `refuses`, for the requests that get a 503.
 * @type {(show: import("./harness.mjs").Show, total: number, options?: {parts?: string[], seconds?: number, isAudioApart?: boolean}) => Promise<any>}
 */
export async function listLive(show, total, { parts = ["show"], seconds = 1, isAudioApart = false } = {}) {
  for (const [index, part] of parts.entries()) {
    await makeLadderClip(show, `${part}.mp4`, total / parts.length, { options: "-b:v:0 300k -preset ultrafast" });
    await succeeds(pack(show, `-i ${part}.mp4`, { folder: part, seconds, listed: 0, isAudioApart, options: `-output_ts_offset ${index * 5000}` }));
  }
  const read = (path) => readFileSync(join(show.folder, "hls", path));
  const entriesOf = (track) => parts.flatMap((part, index) =>
    [...String(read(`${part}/${track}/index.m3u8`)).matchAll(/(#EXTINF.*)\n(.*)/g)].map(([, length, name], at) => `${index > 0 && at === 0 ? "#EXT-X-DISCONTINUITY\n" : ""}${length}\n/${part}/${track}/${name}\n`));
  let began;
  const live = { countOf: (_, due) => due, refuses: (_) => false, fetched: [], due: () => Math.floor((performance.now() - (began ?? Infinity)) / 1000 / seconds) };
  const site = await serve(show, ({ url }, answer) => {
    if (live.refuses(url)) return answer.writeHead(503).end();
    if (!url.endsWith("index.m3u8")) return answer.end(read(url), () => live.fetched.push(url));
    began ??= performance.now();
    const [entries, count] = [entriesOf(url.split("/").at(-2)), live.countOf(url.split("/").at(-2), live.due())];
    answer.end(`#EXTM3U\n#EXT-X-TARGETDURATION:${seconds}\n${entries.slice(0, count).join("")}${count >= entries.length ? "#EXT-X-ENDLIST\n" : ""}`);
  });
  return Object.assign(live, { url: `${site}${parts[0]}/master.m3u8` });
}

// The checksums of one track's decoded frames.
export async function framesOf(show, file, track) {
  const decoder = show.ffmpeg(`-threads 1 -i ${file} -map 0:${track} -fps_mode passthrough -f framemd5 -`);
  return [...(await succeeds(decoder)).matchAll(/ (\w{32})/g)].map(([, sum]) => sum);
}
