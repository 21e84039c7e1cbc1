// A ladder on the air behind real edges, 80 ms from a home with a real Chromium. Call isolate() first.
import { execSync } from "node:child_process";
import { copyFileSync } from "node:fs";
import { join } from "node:path";

import { launchChromium } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { until } from "./harness.mjs";
import { Internet } from "./internet.mjs";
import { RUNG_FLAGS } from "./ladder.mjs";
import { CHROMIUM, openLadderPage, prepareLadder, sendLadder } from "./ladder_page.mjs";
import { Pair } from "./pair.mjs";

export const WIDE_KBPS = 20_000;
export const NARROW_KBPS = 700; // Only the smallest rung fits.
const ORIGIN_FLAGS = ["--no-port-mapping", "--upload-kbps", 100_000, ...RUNG_FLAGS];

export class Stage {
  /** The hashes of the true pictures, for judge(). */
  reference;
  #show;
  #internet;

  constructor(show) {
    this.#show = show;
    this.#internet = new Internet(show, { roundTripMs: 80, loss: 0 });
    let hosts = 10;
    show.origin = Internet.OWN_IP;
    show.newHost = () => {
      execSync(`PATH=$PATH:/usr/sbin ip address add 198.18.0.${++hosts}/24 dev own`);
      return `198.18.0.${hosts}`;
    };
  }

  async broadcast(...flags) {
    const show = this.#show;
    this.reference = await prepareLadder(show);
    const origin = await show.broadcast("--input", `udp://${show.origin}:5000`, ...ORIGIN_FLAGS, ...flags);
    return { origin, encoder: sendLadder(show, [show.origin]) };
  }

  // The same from two servers, of which one stands by.
  async broadcastInPair() {
    const pair = new Pair(this.#show);
    pair.startEtcd();
    this.reference = await prepareLadder(this.#show);
    for (const index of pair.hosts.keys()) await pair.start(index, ...ORIGIN_FLAGS);
    copyFileSync(join(this.#show.folder, "key"), join((this.#show.data = this.#show.folder), "event.key")); // For the edges' credentials.
    sendLadder(this.#show, pair.hosts);
    return pair;
  }

  async edge(name) {
    const show = this.#show;
    const [{ ip, enter }, { newHost }] = [await this.#internet.home({ nat: "none" }), show];
    const edge = await startEdge(Object.assign(show, { enter, newHost: () => ip }), name);
    Object.assign(show, { enter: [], newHost });
    await until("the edge has room", async () => (await edge.metric("room_viewers")) > 0);
    return Object.assign(edge, { page: edge.url + new URL(show.page).hash });
  }

  async home(options) {
    const home = await this.#internet.home(options);
    home.setDownlink(WIDE_KBPS);
    return home;
  }

  // The page comes from `edge`, and has what an HTTPS page has.
  async fan(edge, { udp, lacks } = {}) {
    const home = await this.home({ udp });
    const browser = await launchChromium(this.#show, home, { args: [...CHROMIUM.args, `--unsafely-treat-insecure-origin-as-secure=${new URL(edge.url).origin}`] });
    return Object.assign(await openLadderPage(browser, edge.page, { lacks }), { home });
  }
}
