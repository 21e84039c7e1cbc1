// Headless Chromium, and what a person would see in it.
import { execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { createServer } from "node:net";
import { join } from "node:path";

import { until } from "./harness.mjs";
import { installProbe, pictureAge } from "./probe.mjs";

export { pictureAge };

// `make` builds the viewer for browsers, but a plain CMake build does not.
export const hasWasm = existsSync(join(process.env.MIXCAST_BUILD, "watch-page/viewer.wasm"));

const require = createRequire(`${process.env.MIXCAST_BUILD}/product/`);
const { chromium } = require("playwright-core");

const pathOf = (program) => execSync(`command -v ${program}`).toString().trim();

// A program that runs the one at `path` in `home`.
function installAt(show, home, path) {
  const script = join(show.folder, `browser-${home.ip}`);
  writeFileSync(script, `#!/bin/sh\nexec ${home.enter.join(" ")} ${path} "$@"\n`, { mode: 0o755 });
  return script;
}

// A port on our loopback address that leads to the same port on `home`'s.
async function portInto(show, home) {
  const server = createServer((socket) => {
    const pipe = `process.stdin.pipe(net.connect(${server.address().port}, "127.0.0.1")).pipe(process.stdout)`;
    const { stdin, stdout } = spawn("env", [...home.enter, "node", "-e", pipe], { stdio: ["pipe", "pipe", "ignore"] });
    for (const stream of [socket, stdin]) stream.on("error", () => {}); // The browser has closed.
    stdout.pipe(socket).pipe(stdin);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  show.atEnd(() => server.close());
  return server.address().port;
}

// `home`, from internet.mjs, is where it runs. Other options are those of Playwright's launch().
export async function launchChromium(show, home, { args = ["--ignore-certificate-errors"], ...options } = {}) {
  let executablePath = process.env.CHROMIUM ?? pathOf("chromium");
  if (home) executablePath = installAt(show, home, executablePath);
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", ...args], ...options });
  show.atEnd(() => browser.close());
  return browser;
}

// Playwright drives only a Firefox of its own making. This page has the same evaluate() and textContent().
// `script` runs before the page's own, and `prefs` are those of about:config.
export async function openInFirefox(show, url, home, { script, prefs } = {}) {
  const release = Number(execSync("firefox-esr --version").toString().match(/\d+/));
  if (release < 144) throw new Error(`Firefox ${release} cannot join the mesh: install Debian's security updates`);
  const browser = await require("puppeteer-core").launch({
    product: "firefox",
    extraPrefsFirefox: prefs,
    protocol: "webDriverBiDi",
    executablePath: home ? installAt(show, home, pathOf("firefox-esr")) : pathOf("firefox-esr"),
    debuggingPort: home && (await portInto(show, home)),
  });
  show.atEnd(() => browser.close());
  const page = await browser.newPage();
  await installProbe({ addInitScript: page.evaluateOnNewDocument.bind(page) });
  if (script) await page.evaluateOnNewDocument(script);
  await page.goto(url);
  return Object.assign(page, { textContent: (selector) => page.$eval(selector, (element) => element.textContent) });
}

// `page.troubles` gathers script errors, and requests to anywhere but the page's own address.
// Other options are those of Playwright's newPage().
export async function openPage(show, url, { home, webCodecs = true, ...options } = {}) {
  const browser = await launchChromium(show, home);
  const page = await browser.newPage({ viewport: { width: 1160, height: 900 }, ...options });
  await installProbe(page);
  if (!webCodecs) await page.addInitScript(() => delete window.VideoDecoder);
  page.troubles = [];
  page.on("pageerror", (error) => page.troubles.push(error.message));
  page.on("requestfailed", (request) => {
    if (request.resourceType() === "script") console.error(`${request.url()}: ${request.failure().errorText}`);
  });
  page.on("request", (request) => {
    if (!request.url().includes(new URL(url).host) && !request.url().startsWith("data:")) page.troubles.push(request.url());
  });
  await page.goto(url);
  return page;
}

export const says = (page, selector, text) =>
  until(`${selector} says ${text}`, async () => {
    const said = await page.textContent(selector);
    if (!text.test(said)) throw new Error(`it says "${said}"`);
    return true;
  });

export async function chooseFewerGlitches(page) {
  await page.click("#settings");
  await page.check("#steady");
}

// As a person would, it first clicks if the browser wants that.
export function untilHeard(page) {
  return until("there is sound", async () => {
    if (await page.isVisible("#unmute")) await page.click("#unmute", { timeout: 1000 });
    return page.evaluate(() => window.heard.samples > 0 || document.querySelector("video")?.webkitAudioDecodedByteCount > 0);
  });
}

// Waits until the page shows pictures that were made from now on, no later than it should, and says so.
export async function untilLive(page, delayMs) {
  const from = Date.now();
  await until("the page shows fresh pictures on time", async () => {
    const age = await pictureAge(page);
    if (age === null || age > delayMs + 1000) throw new Error(`the picture's age is ${age}, and the page is ${await page.evaluate(() => document.body.dataset.state)}`);
    return Date.now() - age > from && (await page.textContent("#badge")) === "Live";
  });
}
