// The page's half of the fast path between browsers: an audio track whose payloads are our datagrams, so that no window
// holds them back. No sound is ever sent or played. peer/rtp_pipe.js is the worker's half.

/** Only Chromium can make the blank frames. Whoever has the standard transform can receive. */
const Generator = Reflect.get(globalThis, "MediaStreamTrackGenerator");

/**
 * A browser that refuses any step keeps to the data channel.
 * @param {RTCPeerConnection} connection
 * @param {number} id
 * @param {Worker} worker
 */
export function addTrack(connection, id, worker) {
  if (!("RTCRtpScriptTransform" in globalThis)) return;
  try {
    const track = Generator && new Generator({ kind: "audio" });
    const { sender, receiver } = connection.addTransceiver(track ?? "audio", { direction: track ? "sendrecv" : "recvonly" });
    receiver.transform = new RTCRtpScriptTransform(worker, { id });
    if (track) sender.transform = new RTCRtpScriptTransform(worker, { id, blanks: track.writable }, [track.writable]);
  } catch {
    // Our knocks are then not heard.
  }
}

/**
 * The viewer makes up an answer for a data channel alone. This gives it the sections of our offer, in their order.
 * It claims a track even if the other side has none: such a browser drops our few knocks.
 * @param {string} answer
 * @param {string} offer
 */
export function answerWithTrack(answer, offer) {
  if (!/^m=audio/m.test(offer)) return answer;
  const lines = answer.trim().split("\r\n");
  const pick = (/** @type {RegExp} */ pattern) => lines.filter((line) => pattern.test(line));
  const sections = [...offer.matchAll(/^m=(\w+)[^]*?^a=mid:(\S+)/gm)];
  const audio = ["m=audio 9 UDP/TLS/RTP/SAVPF 0", "c=IN IP4 0.0.0.0", "a=rtcp-mux", "a=rtpmap:0 PCMU/8000", /^a=recvonly/m.test(offer) ? "a=sendonly" : "a=sendrecv"];
  const body = sections.flatMap(([, kind, mid], i) => [
    ...(kind === "audio" ? audio : pick(/^(m=|c=|a=sctp)/)),
    `a=mid:${mid}`,
    ...pick(i === 0 ? /^a=(ice-|fingerprint|setup|candidate)/ : /^a=(ice-|fingerprint|setup)/),
  ]);
  return [...pick(/^[vost]=/), `a=group:BUNDLE ${sections.map(([, , mid]) => mid).join(" ")}`, ...body, ""].join("\r\n");
}
