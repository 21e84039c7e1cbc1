// What <mixcast-player> tells its site and its fan is true.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";
import { broadcastLoop, PHONE, serve, visitSite } from "./sites.mjs";

const story = (name, tell) => test(name, { skip: !hasWasm }, () => Show.of(tell));

// A browser that nobody has clicked. Playwright's own calls would count as clicks.
function withoutClick() {
  let isClicked = false;
  addEventListener("click", () => (isClicked = true), true);
  Object.defineProperty(navigator, "userActivation", { get: () => ({ hasBeenActive: isClicked }) });
  const { play } = HTMLMediaElement.prototype;
  HTMLMediaElement.prototype.play = function () {
    return isClicked || this.muted ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError"));
  };
  delete window.VideoDecoder;
}

// `states()` gives those that the component has had since the last call.
async function recordStates(player) {
  await player((element) => ((window.states = []), element.addEventListener("statechange", () => window.states.push(element.state))));
  return () => player(() => window.states.splice(0).filter((state) => !["buffering", "skipping", "joining"].includes(state)).filter((state, i, all) => state !== all[i - 1]));
}

async function assertButtonCoversNothing(frame) {
  const [button, ...texts] = await Promise.all(["#unmute", "#headline", "#detail", "#privacy"].map((id) => frame.locator(id).boundingBox()));
  for (const text of texts.filter(Boolean)) assert.ok(text.y + text.height <= button.y, JSON.stringify({ text, button }));
}

story("it has words while its server is down, follows a redirect, and knows when the sound is blocked", async (show) => {
  await (await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping")).stop();
  const oldName = await serve(show, (_, answer) => answer.writeHead(302, { Location: show.page.split("#")[0] }).end());
  const { page, player, becomes, frame } = await visitSite(show, `src="${oldName}${new URL(show.page).hash}"`, { ...PHONE, script: withoutClick });
  await becomes("unreachable");
  assert.ok(await page.getByText("Can’t reach the stream").isVisible());

  const origin = await broadcastLoop(show, "--rewind-s", 600);
  await becomes("live");
  assert.ok(await page.locator("mixcast-player p").isHidden());
  await until("it is muted", () => player(({ muted }) => muted));
  await until("there is a past", () => player(({ duration }) => duration > 0));
  await origin.encoder.stop("SIGKILL");
  await becomes("interrupted");
  await assertButtonCoversNothing(frame());
  origin.encode();
  await becomes("live");
  await frame().click("#unmute");
  await until("it is not muted", () => player(({ muted }) => !muted));

  await player((element) => (element.ticket = null));
  assert.deepEqual(await player((element) => [element.ticket, element.state]), ["", "live"]);
});

story("it does not call a frame live that has fallen silent, and loads it again as the fan had it", async (show) => {
  await broadcastLoop(show);
  const { page, player, becomes } = await visitSite(show, `src="${show.page}" muted`);
  await becomes("live");
  await player((element) => (element.volume = 0.5));
  await until("it has that volume", () => player(({ volume }) => volume === 0.5));
  await player((element) => ((window.states = []), element.addEventListener("statechange", () => window.states.push(element.state))));
  await page.frames()[1].goto("about:blank"); // As silent as a crashed one, whichever process it has.
  await until("it has given the frame up", () => player(() => window.states.includes("joining")));
  await becomes("live");
  assert.deepEqual(await player(({ volume, muted }) => [window.states[0], volume, muted]), ["buffering", 0.5, true]);
});

story("the waiting screen invites a click, and the fan's pick outlasts the site's attributes", async (show) => {
  await show.broadcast("--input", `udp://${show.origin}:5000`, "--no-port-mapping");
  const { page, becomes, frame } = await visitSite(show, `src="${show.page}" language="fra" captions="CC1"`, { ...PHONE, script: withoutClick });
  await becomes("waiting");
  await assertButtonCoversNothing(frame());
  await frame().click("#unmute");
  await until("the button has gone", () => frame().isHidden("#unmute"));

  const wishes = (expected) => until("the page has its wishes", async () => !assert.deepEqual(await page.evaluate(() => window.wishes), { muted: false, quality: "auto", ...expected }));
  await page.addInitScript(() => addEventListener("message", ({ data }) => (window.wishes = data.mixcast?.wishes ?? window.wishes)));
  await page.reload();
  await wishes({ language: "fra", captions: "CC1" });
  await frame().$eval("#captions", (list) => (list.add(new Option("Off", "off")), list.dispatchEvent(new Event("change"))));
  await wishes({ language: "fra", captions: "off" });
  await page.reload();
  await becomes("waiting");
  await wishes({ language: "fra", captions: "off" });
});

story("it passes through no state that is not true, and play() begins the replay", async (show) => {
  show.atEventEnd = [];
  const { encoder } = await broadcastLoop(show, "--tickets", "--rewind-s", 600);
  await sleep(3000);
  const { player, becomes } = await visitSite(show, "muted");
  const states = await recordStates(player);
  const passes = async (act, value, ...expected) => {
    await player(act, value);
    await becomes(expected.at(-1));
    await sleep(1000);
    assert.deepEqual(await states(), expected, String(act));
  };
  await passes((element, [src, ticket]) => Object.assign(element, { src, ticket }), [show.page, await show.ticket()], "live");
  await until("there is a past", () => player(({ duration }) => duration > 8));
  await passes((element) => element.pause(), null, "paused");
  await passes((element) => (element.currentTime = Infinity), null, "live");
  await passes((element) => (element.currentTime = 0), null, "rewound");
  await passes((element) => (element.currentTime = Infinity), null, "live");
  await show.endEvent();
  await encoder.stop();
  await passes(() => {}, null, "ended");
  await passes((element) => element.play(), null, "replay");
  await sleep(4000); // Until then, a page that joins plays the last seconds.
  await player((element, ticket) => (element.ticket = ticket), await show.ticket());
  await becomes("replay");
  assert.deepEqual((await states()).filter((state) => state !== "ended"), ["replay"]);
  await passes((element) => (element.currentTime = Infinity), null, "ended");
});
