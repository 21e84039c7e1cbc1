// Finds a way to the event: the mesh, then each relay's WebSocket, then that of the page's own site, and round again.
//
// A mesh that has not answered yet is left running beside a tunnel, and takes over if it ever does. So a fan whose
// start was merely slow does not keep one of a server's few places.

const MESH_HEAD_START_MS = 2000; // A tracker answers within six round trips.
const TUNNEL_LIMIT_MS = 3000; // For a WebSocket to open.
const NEIGHBOR_LIMIT_MS = 8000; // Alone for this long, we are behind a NAT that no neighbor can pass.
const NO_VIDEO_LIMIT_MS = 8000; // A relay may be cut off from the mesh. It doubles, since the event may only have paused,
const NO_VIDEO_MOST_MS = 64_000; // up to this.
const LEAST_STAY_MS = 500; // During a takeover every server may send us away.
const RETRY_MS = 1000; // After a viewer has broken, as when its files could not be fetched.

export class Route {
  hasConnected = false; // By any way.
  peer;
  relay; // Undefined for the mesh.
  #relays;
  #owner;
  #siteTunnel = null;
  #mesh = null;
  #meshUnsupported = false;
  #since = null;
  #movedAt;
  #videoAt = null;
  #videoLimit = NO_VIDEO_LIMIT_MS;

  // `owner` has openPeer(relay) and needsNoTunnel(), and is called back: onMove(route), onStatus(status) and onNoAnswer().
  constructor(relays, owner) {
    const first = Math.floor(Math.random() * relays.length); // The audience spreads over them.
    this.#relays = [...relays.slice(first), ...relays.slice(0, first)];
    this.#owner = owner;
    this.#move(undefined);
  }

  // The URL of the page's own site while it has a place in its tunnels, or else null.
  setSiteTunnel(url) {
    this.#siteTunnel = url;
    if (this.peer.status.state === "unsupported") this.#handleStatus(this.peer);
  }

  limitMeshUpload(kbps) {
    this.#mesh?.limitUpload(kbps);
  }

  leave() {
    for (const peer of new Set([this.peer, this.#mesh])) peer?.leave();
    this.peer = this.#mesh = null;
  }

  #handleStatus(peer) {
    const { state, connected, neighbors, sentAway } = peer.status;
    if (!this.peer) return;
    this.hasConnected ||= Boolean(connected);
    if (state === "broken") return this.#replace(peer);
    if (peer === this.#mesh && this.relay && connected) this.#move(undefined);
    if (peer !== this.peer) return;
    const now = performance.now();
    const settled = ["live", "ended", "refused"].includes(state);
    if (this.#since === null || settled) this.#videoAt = now;
    if (this.#since === null || settled || neighbors > 0) this.#since = now;
    if (settled) this.#videoLimit = NO_VIDEO_LIMIT_MS;
    this.#meshUnsupported ||= state === "unsupported";
    const limit = connected ? NEIGHBOR_LIMIT_MS : this.relay ? TUNNEL_LIMIT_MS : MESH_HEAD_START_MS;
    const givenUp = state === "unsupported" || now - this.#since > limit;
    const barren = this.relay && now - this.#videoAt > this.#videoLimit;
    if (barren) this.#videoLimit = Math.min(2 * this.#videoLimit, NO_VIDEO_MOST_MS);
    const leaves = barren || (sentAway && now - this.#movedAt > LEAST_STAY_MS);
    const next = givenUp ? this.#nextWay() : leaves ? this.#nextWay([]) : this.relay;
    if (givenUp && this.relay && !connected) {
      this.#since = now;
      this.#owner.onNoAnswer();
    }
    if (next === this.relay) return this.#owner.onStatus(peer.status);
    this.#move(next);
  }

  // It will send no more statuses.
  #replace(peer) {
    if (peer === this.#mesh) this.#mesh = null;
    if (peer !== this.peer) return;
    this.#owner.onStatus(peer.status);
    this.#owner.onNoAnswer();
    setTimeout(() => peer === this.peer && this.#move(this.#nextWay()), RETRY_MS);
  }

  // Whoever reaches a tracker can reach the origin too, and needs no tunnel to it.
  #nextWay(mesh = this.#meshUnsupported ? [] : [undefined]) {
    if (this.#owner.needsNoTunnel?.()) return mesh.length ? undefined : this.relay;
    const site = this.#siteTunnel && !this.#mesh?.status.connected ? [this.#siteTunnel] : [];
    const ways = [...new Set([...mesh, ...this.#relays, ...site])];
    return ways.length ? ways[(ways.indexOf(this.relay) + 1) % ways.length] : this.relay;
  }

  #move(relay) {
    if (this.relay || this.peer?.status.connected) this.peer.leave();
    if (!this.relay && this.#mesh?.status.connected) this.#mesh = null;
    this.peer = relay ? this.#open(relay) : (this.#mesh ??= this.#open());
    this.relay = relay;
    this.#since = null;
    this.#movedAt = performance.now();
    this.#owner.onMove(this);
  }

  #open(relay) {
    const peer = this.#owner.openPeer(relay);
    peer.addEventListener("status", () => this.#handleStatus(peer));
    return peer;
  }
}
