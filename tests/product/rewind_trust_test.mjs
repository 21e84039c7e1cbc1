// Who gets the past, and what a page accepts of it.
import assert from "node:assert/strict";
import { test } from "node:test";

import { hasWasm, says } from "./browser.mjs";
import { startEdge } from "./edges.mjs";
import { getJson, Show, until } from "./harness.mjs";
import { clickAt, FPS, isIn, near, openFan, PAST_S, press, recordDecoded, resumeEvent, shows, SLICE } from "./rewind.mjs";

const folderAt = (show, site) => `${site}${show.link.split("/").at(-1)}/`;
const bytesAt = async (url) => Buffer.from(await (await fetch(url)).arrayBuffer());

const FORGERIES = {
  "an altered picture": async (url) => {
    const file = await bytesAt(url);
    file[4 + file.readUInt32LE(0) + 64 + 1000] ^= 1;
    return file;
  },
  "another moment": (url) => bytesAt(url.replace(/\d+$/, (slot) => slot - 5)),
  "another rung": (url) => bytesAt(url.replace(/large|small/, (rung) => (rung === "large" ? "small" : "large"))),
};

test("the past needs a ticket, and a page decodes nothing that the origin has not signed under that name", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    show.atEventEnd = [];
    await resumeEvent(show, "--rewind-s", 3600, "--tickets");
    const edge = await startEdge(show, "edge", "--ticket", await show.ticket("--relay"));
    const page = await openFan(show, await show.ticket("--link", show.page));
    await isIn(page, "live");
    const decoded = await recordDecoded(page);
    for (const [what, forge] of Object.entries(FORGERIES)) {
      let served = 0;
      await page.route(SLICE, async (route) => {
        await route.fulfill({ body: await forge(route.request().url()), headers: { "Access-Control-Allow-Origin": "*" } });
        ++served;
      });
      await clickAt(page, 30);
      await until(`the page has asked again after ${what}`, () => served >= 2);
      assert.deepEqual((await decoded()).filter((number) => number < PAST_S * FPS), [], what);
      await press(page, "#go-live");
      await page.unrouteAll({ behavior: "ignoreErrors" });
    }
    const asked = page.waitForRequest(SLICE);
    await shows(page, "second 30", near(30), () => clickAt(page, 30));

    const [, secret, name] = (await asked).url().match(/past\/(\w{32})\/(.*)/);
    for (const folder of [`http://${show.origin}:7700/`, edge.url].map((site) => `${folderAt(show, site)}past/`)) {
      const slice = await until("the slice is served", () => fetch(`${folder}${secret}/${name}`).then((answer) => answer.ok && answer));
      assert.equal(slice.headers.get("Cache-Control"), "public, max-age=600, immutable");
      for (const path of ["head", "head?ticket=a.b.c", name, `${"0".repeat(32)}/${name}`]) assert.equal((await fetch(folder + path)).status, 403, path);
    }

    await show.endEvent();
    await page.goto(show.page);
    await says(page, "#detail", /replay needs a ticket/);
  }));

test("without --rewind-s there is no past", () =>
  Show.of(async (show) => {
    await show.broadcast("--input", "test", "--no-port-mapping");
    const folder = folderAt(show, `http://${show.origin}:7700/`);
    assert.equal((await getJson(`${folder}event.json`)).rewind, undefined);
    assert.equal((await fetch(`${folder}past/head`)).status, 404);
  }));
