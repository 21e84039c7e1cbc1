// Viewers of MediaMTX that take the video as a player does, and do not decode it.
import { Agent, get } from "node:https";

import { launchChromium } from "../../tests/product/browser.mjs";
import { sleep } from "../../tests/product/harness.mjs";

/**
 * Starts GROUP viewers. The function that it resolves to tells how many seconds of video each has got.
 * @typedef {(show: import("../../tests/product/harness.mjs").Show, ip: string) => Promise<() => Promise<number[]>>} Group
 */

export const GROUP = 25;

/** @param {number} count Runs in the page. */
async function watchByWhep(count) {
  window.seconds = Array(count).fill(0);
  window.peers = [];
  for (let viewer = 0; viewer < count; ++viewer) {
    const peer = (window.peers[viewer] = new RTCPeerConnection({ encodedInsertableStreams: true }));
    const { readable } = peer.addTransceiver("video", { direction: "recvonly" }).receiver.createEncodedStreams();
    readable.pipeTo(new WritableStream({ write: () => void (window.seconds[viewer] += 1 / 30) }));
    await peer.setLocalDescription();
    const answer = await fetch("whep", { method: "POST", headers: { "Content-Type": "application/sdp" }, body: peer.localDescription.sdp });
    await peer.setRemoteDescription({ type: "answer", sdp: await answer.text() });
  }
}

/** @type {Group} */
async function webRtcGroup(show, ip) {
  const page = await (await launchChromium(show)).newPage();
  await page.goto(`http://${ip}:8889/live/reader.js`);
  await page.evaluate(watchByWhep, GROUP);
  return () => page.evaluate(() => window.seconds);
}

/**
 * Waits for each next playlist of one track, and fetches the part that is new in it.
 * @type {(read: (name: string) => Promise<Buffer[]>, playlist: string, onPart: (seconds: number) => void) => Promise<never>}
 */
async function followParts(read, playlist, onPart) {
  for (let [query, last] = ["", null]; ; ) {
    const text = (await read(playlist + query)).join("");
    const parts = [...text.matchAll(/^#EXT-X-PART:DURATION=([\d.]+),URI="(.+?)"/gm)];
    for (const [, seconds, name] of parts.slice(last ? parts.findIndex((part) => part[2] === last) + 1 : -1)) {
      await read((last = name));
      onPart(Number(seconds));
    }
    const segments = text.split("#EXTINF");
    const open = Number(text.match(/MEDIA-SEQUENCE:(\d+)/)[1]) + segments.length - 1;
    query = `${playlist.includes("?") ? "&" : "?"}_HLS_msn=${open}&_HLS_part=${segments.at(-1).split("#EXT-X-PART:").length - 1}`;
  }
}

/** @type {Group} */
async function hlsGroup(show, ip) {
  const seconds = Array(GROUP).fill(0);
  for (const viewer of seconds.keys()) {
    const agent = new Agent({ keepAlive: true, rejectUnauthorized: false });
    const ask = (name) => new Promise((resolve, reject) => get(`https://${ip}:8888/live/${name}`, { agent }, resolve).on("error", reject));
    const read = async (name) => (await ask(name)).toArray();
    const watch = async () => {
      const [audio, video] = (await read("index.m3u8")).join("").match(/\w+\.m3u8[^"\n]*/g);
      await Promise.all([followParts(read, audio, () => {}), followParts(read, video, (more) => (seconds[viewer] += more))]);
    };
    watch().catch(() => {}); // It gets no more, and so counts as not served.
    await sleep(20);
  }
  return async () => [...seconds];
}

/** @type {Record<string, Group>} */
export const GROUPS = { "mediamtx-webrtc": webRtcGroup, "mediamtx-ll-hls": hlsGroup };
