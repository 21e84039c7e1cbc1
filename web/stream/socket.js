// A browser has six connections for HTTP/1.1 to a server, and each stream holds one. With many pages of one site open, the
// next could not even load. So those pages count each other, and in a crowd take their streams by WebSocket, which has no such limit.
// Otherwise they keep to fetch(), which reuses the page's connection and passes more proxies.

const CROWD = 5; // Pages. Four streams leave two connections for everything else.

class RollCall extends EventTarget {
  #others = new Set();

  // Pages hear each other just where they share connections: within one top-level site.
  constructor() {
    super();
    if (!globalThis.BroadcastChannel || !globalThis.parent) return;
    const [channel, id] = [new BroadcastChannel("streams"), Math.random()];
    channel.onmessage = ({ data }) => {
      if (data.leaves) return void this.#others.delete(data.id);
      if (data.joins) channel.postMessage({ id });
      this.#others.add(data.id);
      if (this.isCrowded) this.dispatchEvent(new Event("crowded"));
    };
    channel.postMessage({ id, joins: true });
    addEventListener("pageshow", () => channel.postMessage({ id, joins: true }));
    addEventListener("pagehide", () => (this.#others.clear(), channel.postMessage({ id, leaves: true })));
  }

  get isCrowded() {
    return this.#others.size + 1 >= CROWD;
  }
}

const roll = new RollCall();

/** @type {(url: string, signal: AbortSignal) => Promise<Response | null>} Null if it does not open. It cannot tell why. */
function bySocket(url, signal) {
  const socket = Object.assign(new WebSocket(url.replace(/^http/i, "ws")), { binaryType: "arraybuffer" });
  signal.addEventListener("abort", () => socket.close());
  return new Promise((resolve) => {
    const body = new ReadableStream({
      start(chunks) {
        socket.onopen = () => resolve(new Response(body));
        socket.onmessage = ({ data }) => chunks.enqueue(new Uint8Array(data));
        socket.onclose = () => (resolve(null), chunks.close());
      },
    });
  });
}

/** @type {(url: string, signal: AbortSignal) => Promise<Response>} An answer that has come by fetch() breaks off when a crowd forms. */
export async function openStream(url, signal) {
  const request = new AbortController();
  signal.addEventListener("abort", () => request.abort());
  if (roll.isCrowded) {
    const answer = await bySocket(url, signal);
    if (answer) return answer;
  } else {
    roll.addEventListener("crowded", () => request.abort(), { signal });
  }
  return fetch(url, { cache: "no-store", priority: "high", signal: request.signal });
}
