// The control room sends and shows only what the organizer meant, and a fan's keys upload nothing unasked.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Api, PNG } from "./api.mjs";
import { hasWasm, openPage } from "./browser.mjs";
import { Show, until } from "./harness.mjs";

const inRoom = (story) =>
  Show.of(async (show) => {
    await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--no-port-mapping", "--title", "Stored", "--starts-at", "2099-06-01T19:00Z");
    const room = await openPage(show, show.control);
    const dialogs = [];
    room.on("dialog", (dialog) => dialogs.push(dialog.defaultValue() || dialog.message()) && dialog.accept());
    await until("the form is filled", async () => (await room.inputValue("#title")) === "Stored");
    await story(room, new Api(show.control), dialogs);
  });

test("a year of five digits changes no start", () =>
  inRoom(async (room, api) => {
    const before = await api.get("page");
    const sent = [];
    room.on("request", (request) => request.method() === "PATCH" && sent.push(request.postDataJSON()));
    await room.fill("#starts-at", "2098-06-01T19:00");
    await room.fill("#starts-at", "20981-06-01T19:00");
    await room.click("#save-page");
    assert.notEqual(await room.$eval("#starts-at", (input) => input.validationMessage), "");
    assert.deepEqual([sent, await api.get("page")], [[], before]);
  }));

test("what is typed during a slow Save is kept, and so is what a refused Save held, until a Save is confirmed", () =>
  inRoom(async (room, api, dialogs) => {
    await room.route("**/api/v1/page", (route) => room.fill("#title", "Second").then(() => route.continue()), { times: 1 });
    await room.fill("#title", "First");
    await Promise.all([room.waitForResponse("**/api/v1/page"), room.click("#save-page")]);
    await room.click("#save-page");
    await until("the later text is stored", async () => (await api.get("page")).title === "Second");

    await room.fill("#title", "x".repeat(201));
    await room.fill("#starts-at", "2098-06-01T19:00");
    await room.press("#title", "Enter");
    await until("the organizer is told", () => dialogs.length === 1);
    await room.focus("#save-page");
    for (let polls = 0; polls < 2; polls++) await room.waitForResponse("**/api/v1/status*");
    assert.deepEqual([await room.inputValue("#title"), await room.inputValue("#starts-at"), await room.textContent("#saved")], ["x".repeat(201), "2098-06-01T19:00", ""]);
    assert.equal((await api.get("page")).title, "Second");
    await room.fill("#title", "Third");
    await room.click("#save-page");
    await until("it is confirmed", async () => (await room.textContent("#saved")) === "Saved.");
    assert.match((await api.get("page")).starts_at, /^2098/);
    await room.setInputFiles("#poster", { name: "poster.png", mimeType: "image/png", buffer: PNG });
    await until("so is a poster", async () => (await room.textContent("#saved")) === "The poster is saved.");
  }));

test("a Save that got no answer keeps its text for the next try, and the link then drops the old title", () =>
  inRoom(async (room, api, dialogs) => {
    const link = async () => (await api.get("status")).addresses.find(({ label }) => label === "Link to share").text;
    const before = await link();
    await room.route("**/api/v1/page", (route) => route.abort(), { times: 1 });
    await room.fill("#title", "The final");
    await room.click("#save-page");
    await until("the organizer is told", () => dialogs.length === 1);
    for (let polls = 0; polls < 2; polls++) await room.waitForResponse("**/api/v1/status*");
    assert.equal(await room.inputValue("#title"), "The final");
    await room.click("#save-page");
    await until("the link has no title", async () => `${await link()}?title=Stored` === before);
  }));

test("an End that is answered with 202 does not pass for done", () =>
  inRoom(async (room, api, dialogs) => {
    await room.route("**/end", (route) => route.fulfill({ status: 202, json: { id: 1, state: "ended", recording: 1 } }));
    await room.click("#end");
    await until("the organizer is told", () => /not complete/.test(dialogs[1]));
  }));

test("Copy never gives a replaced key, and needs no clipboard", () =>
  inRoom(async (room, api, dialogs) => {
    const old = await api.get("stream-key");
    await room.evaluate(() => Object.defineProperty(navigator, "clipboard", { value: undefined }));
    await room.click("#new-key");
    await room.click("#addresses .copy:has-text('OBS stream key') button");
    await until("the key is offered", () => dialogs.length === 2);
    assert.notEqual(dialogs[1], old.key);
    assert.deepEqual(await api.get("stream-key"), { key: dialogs[1] });
  }));

test("the space bar does not turn sharing back on after a click, but does for the keyboard", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await show.broadcast("--input", `rtmp://${show.origin}:1935`, "--no-port-mapping");
    const page = await openPage(show, show.page);
    await until("it shares by default", () => page.isChecked("#sharing"));
    await page.uncheck("#sharing");
    await page.keyboard.press("Space");
    assert.equal(await page.isChecked("#sharing"), false);
    await page.press("#sharing", "Space");
    await page.keyboard.press("Space");
    await page.keyboard.press("Space");
    assert.equal(await page.isChecked("#sharing"), true);
    assert.equal(await page.evaluate(() => document.activeElement.id), "sharing");
  }));

test("a poster that is too large or of another kind is refused in an organizer's words, and spaces are no title", () =>
  inRoom(async (room, api, dialogs) => {
    await room.setInputFiles("#poster", { name: "photo.jpg", mimeType: "image/jpeg", buffer: Buffer.alloc(900_000) });
    await until("the size is refused", () => dialogs.length === 1);
    await room.setInputFiles("#poster", { name: "logo.gif", mimeType: "image/gif", buffer: Buffer.from("GIF89a") });
    await until("the kind is refused", () => dialogs.length === 2);
    assert.deepEqual(dialogs, ["That picture has 900 kB. Choose one of at most 300 kB.", "That was not done: give a JPEG, PNG or WebP"]);

    await room.fill("#title", "   ");
    const [request] = await Promise.all([room.waitForRequest("**/api/v1/page"), room.click("#save-page")]);
    assert.deepEqual(request.postDataJSON(), { title: "" });
  }));

test("a drained edge that has stopped is shown as gone", () =>
  inRoom(async (room, api) => {
    const status = await api.get("status?samples=1");
    const idle = { drained: true, viewers: 0, http_viewers: 0, on_time: null, load: 0, room: 0, busy: 0, sending_kbps: 0 };
    status.distribution.edges = [{ ...idle, name: "east", connected: true }, { ...idle, name: "west", connected: false }];
    await room.route("**/api/v1/status*", (route) => route.fulfill({ json: status }));
    await room.waitForSelector("#edges tr");
    assert.deepEqual(await room.locator("#edges td:nth-child(2)").allTextContents(), ["0", "gone"]);
  }));
