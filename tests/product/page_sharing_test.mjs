// When the page uploads and downloads, and whether the fan can see that.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, launchChromium, says } from "./browser.mjs";
import { Show, until } from "./harness.mjs";
import { isIn } from "./rewind.mjs";
import { broadcastLoop, PHONE, visitSite } from "./sites.mjs";

// The switch, and the limit that the viewer itself reports.
const shares = (page, expected) =>
  until(`sharing is ${expected}`, async () => {
    const actual = await page.evaluate(() => [document.getElementById("sharing").checked, window.peer.status.state, window.peer.status.max_upload_kbps !== 0]);
    return !assert.deepEqual(actual, [expected, "live", expected]);
  }, 20);

function addConnection() {
  const connection = Object.assign(new EventTarget(), { type: "wifi" });
  Object.defineProperty(navigator, "connection", { value: connection });
  window.connectBy = (type) => Object.assign(connection, { type }).dispatchEvent(new Event("change"));
}

// `openWays()` counts the peer connections and HTTP streams by which video could come or go.
function countWays() {
  const [connections, signals, { fetch }] = [[], [], window];
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(options) {
      super(options);
      connections.push(this);
    }
  };
  window.fetch = (url, options) => (/\/stream\//.test(url) && signals.push(options.signal), fetch(url, options));
  window.openWays = () => connections.filter(({ signalingState }) => signalingState !== "closed").length + signals.filter(({ aborted }) => !aborted).length;
}

test("sharing", { skip: !hasWasm }, (t) =>
  Show.of(async (show) => {
    await broadcastLoop(show, "--upload-kbps", 50_000);
    const browser = await launchChromium(show);
    const withFan = (name, options, tell) =>
      t.test(name, async (test) => {
        const context = await browser.newContext(options);
        test.after(() => context.close());
        await tell(async (script) => {
          const page = await context.newPage();
          if (script) await page.addInitScript(script);
          await page.goto(show.page);
          return page;
        });
      });

    await withFan("ends when the connection turns cellular, unless the fan has said yes to that", {}, async (open) => {
      const page = await open(addConnection);
      const connectBy = (type) => page.evaluate((type) => window.connectBy(type), type);
      await shares(page, true);
      await connectBy("cellular").then(() => shares(page, false));
      await connectBy("wifi").then(() => shares(page, true));
      await page.uncheck("#sharing").then(() => page.check("#sharing"));
      await connectBy("cellular").then(() => shares(page, false));
      await page.check("#sharing").then(() => shares(page, true));
    });

    const userAgent = "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.0 Safari/605.1.15";
    await withFan("is off on an iPad, and on on a Mac", { userAgent }, async (open) => {
      await shares(await open(() => Object.defineProperty(navigator, "maxTouchPoints", { value: 5 })), false);
      await shares(await open(), true);
    });

    await withFan("ends in every tab", {}, async (open) => {
      const [first, second] = [await open(), await open()];
      await shares(first, true);
      await second.uncheck("#sharing");
      await shares(first, false);
    });

    await withFan("and the download end in a long pause", PHONE, async (open) => {
      const page = await open(countWays);
      await shares(page, false);
      assert.ok((await page.evaluate(() => window.openWays())) > 0);
      await page.evaluate(() => {
        window.states = new Set();
        new MutationObserver(() => window.states.add(document.body.dataset.state)).observe(document.body, { attributes: true });
      });
      await page.keyboard.press("k");
      await says(page, "#neighbors", /^0$/);
      await until("it has no connection and no stream", () => page.evaluate(() => window.openWays() === 0));
      await isIn(page, "paused");
      await page.keyboard.press("k");
      await isIn(page, "live");
      assert.deepEqual(await page.evaluate(() => [...window.states].filter((state) => !["paused", "buffering", "live"].includes(state))), []);
    });
  }));

test("a frame says what it uploads, also while it shows the past, and stops with the site's other frames", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await broadcastLoop(show, "--rewind-s", 600, "--upload-kbps", 50_000);
    const first = await visitSite(show, `src="${show.page}" muted`);
    const second = await first.openTab();
    await Promise.all([first, second].map(({ frame }) => shares(frame(), true)));
    await until("there is a past", () => first.player(({ duration }) => duration > 5));
    await first.player((element) => (element.currentTime = 0));
    await first.becomes("rewound");
    await until("it says so", async () => /uses your upload: [\d.]+ [kM]bit\/s, \d+ MB so far/.test(await first.frame().innerText("#privacy")));
    assert.equal(await first.frame().$eval("#stats", ({ hidden }) => hidden), false);
    await second.frame().locator("#sharing").press("Space");
    await shares(first.frame(), false);
  }));
