// An event with one edge on the internet, and an office behind a real NAT.
import { readFileSync } from "node:fs";
import { join } from "node:path";

import { launchChromium } from "./browser.mjs";
import { credentialFor } from "./edges.mjs";
import { getJson, MIXCAST, sleep } from "./harness.mjs";
import { Internet } from "./internet.mjs";
import { recordEvents } from "./promises.mjs";

/** @typedef {{enter: string[], ip: string}} Host */

export class OfficeDay {
  #show;
  #viewers = 0;

  /** @param {import("./harness.mjs").Show} show */
  constructor(show) {
    this.#show = show;
    this.internet = new Internet(show, { roundTripMs: 80, loss: 0 });
    this.origin = recordEvents(show, "origin");
    show.origin = Internet.OWN_IP;
  }

  /** @type {(clip: {seconds: number, kbps?: number}, ...flags: unknown[]) => Promise<void>} */
  async begin({ seconds, kbps = 400 }, ...flags) {
    await this.#show.makeClip("clip.ts", seconds, 30, `-b:v ${kbps}k`);
    await this.#show.broadcast("--input", "clip.ts", "--upload-kbps", 20_000, "--events", this.origin.path, "--no-port-mapping", ...flags);
  }

  /** @type {(host: Host, program: string, ...args: unknown[]) => import("./harness.mjs").Program} */
  run({ enter: [command, ...rest] }, program, ...args) {
    return this.#show.run(command, [...rest, program, ...args]);
  }

  /** @type {(name: string, host: Host, ...flags: unknown[]) => Promise<import("./harness.mjs").Program>} */
  async edge(name, host, ...flags) {
    const credential = await credentialFor(this.#show, name);
    const edge = this.run(host, MIXCAST, "edge", this.#show.link, "--credential", credential, "--upload-kbps", 200_000, "--web", "0.0.0.0:8080", "--rewind-cache", this.#show.folder, ...flags);
    await edge.says(/serving viewers/);
    return edge;
  }

  /** @type {(desk: Host, ...flags: unknown[]) => ReturnType<typeof recordEvents>} */
  view(desk, ...flags) {
    const record = recordEvents(this.#show, `viewer-${++this.#viewers}`);
    const [tracker, channel] = this.#show.link.split("/").slice(2);
    const output = join(this.#show.folder, `${record.name}.ts`);
    return Object.assign(record, { output, program: this.run(desk, MIXCAST, "view", "--channel", channel, "--tracker", tracker, "--listen", "0.0.0.0:0", "--output", output, "--events", record.path, ...flags) });
  }

  /** @param {Host} desk Its browser takes the page for one by HTTPS. By default it has the policy that the guide asks for. */
  async browse(desk, setting = "granted") {
    const { origin } = new URL(this.#show.page);
    const browser = await launchChromium(this.#show, desk, { args: [`--unsafely-treat-insecure-origin-as-secure=${origin}`] });
    const page = Object.assign(await browser.newPage({ viewport: { width: 320, height: 240 } }), { streamedFrom: "" });
    const session = await page.context().newCDPSession(page);
    const { browserContextId } = (await session.send("Target.getTargetInfo")).targetInfo;
    await (await browser.newBrowserCDPSession()).send("Browser.setPermission", { permission: { name: "local-network" }, setting, origin, browserContextId });
    page.on("response", (response) => response.ok() && response.url().includes("/stream/") && (page.streamedFrom = new URL(response.url()).hostname));
    await page.goto(this.#show.page);
    return page;
  }

  /** @type {(office: {receivedBytes(): number, sentBytes(): number}, ms: number) => Promise<{copiesIn: number, copiesOut: number}>} What crosses its line from now on. */
  async measure(office, ms) {
    const read = () => [office.receivedBytes(), office.sentBytes(), this.origin.of("published").reduce((sum, { bytes }) => sum + bytes, 0)];
    const before = read();
    await sleep(ms);
    const [received, sent, published] = read().map((bytes, i) => bytes - before[i]);
    return { copiesIn: received / published, copiesOut: sent / published };
  }

  async report() {
    const token = readFileSync(join(this.#show.data, "addresses.txt"), "utf8").match(/API token +(\S+)/)?.[1];
    return getJson(new Request(new URL("/api/v1/events/1/report", this.#show.control), { headers: { Authorization: `Bearer ${token}` } }));
  }
}
