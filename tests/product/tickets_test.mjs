// A login service, played by the stock library jose, lets viewers into an event.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { test } from "node:test";
import { hasWasm, openPage } from "./browser.mjs";
import { Show, until } from "./harness.mjs";

const jose = createRequire(join(process.env.MIXCAST_BUILD, "product/"))("jose");

async function watchWith(show, ticket) {
  const events = join(show.folder, `${show.newHost()}.events`);
  writeFileSync(events, ""); // The viewer prints its address before it opens this.
  const viewer = await show.watch("--events", events, ...(ticket ? ["--ticket", ticket] : []));
  const lines = () => readFileSync(events, "utf8").split("\n").slice(0, -1).map((line) => JSON.parse(line));
  return Object.assign(viewer, { events: (kind) => lines().filter(({ event }) => event === kind) });
}

const plays = (viewer) => {
  const before = viewer.events("played").length;
  return until("it plays", () => viewer.events("played").length > before + 30);
};

async function isRefused(viewer, reason) {
  await viewer.says(reason);
  await until(`it retries with ${reason}`, () => viewer.events("retry_later").some((retry) => reason.test(retry.reason)));
}

test("only a good ticket, used once, gets video", () =>
  Show.of(async (show) => {
    const { publicKey, privateKey } = await jose.generateKeyPair("EdDSA");
    writeFileSync(join(show.folder, "login.pem"), await jose.exportSPKI(publicKey));
    await show.makeClip("clip.ts", 90);
    await show.broadcast("--input", "clip.ts", "--ticket-key", "login.pem");
    const issue = (subject, expires = "1h", key = privateKey, audience = show.link.slice(-64)) =>
      new jose.SignJWT({ name: "A fan" })
        .setProtectedHeader({ alg: "EdDSA" })
        .setSubject(subject)
        .setAudience(audience)
        .setExpirationTime(expires)
        .sign(key);

    const ticket = await issue("ada");
    const ada = await watchWith(show, ticket);
    await plays(ada);
    const doctor = show.mixcast("doctor", `${show.link}?ticket=${await issue("doc")}`);
    assert.equal(await doctor.exited, 0, doctor.out);
    const refused = [
      [await watchWith(show), /needs a ticket/],
      [await watchWith(show, await issue("bob", "-1min")), /has expired/],
      [await watchWith(show, await issue("eve", "1h", (await jose.generateKeyPair("EdDSA")).privateKey)), /not signed by/],
      [await watchWith(show, await issue("kim", "1h", privateKey, "another")), /another event/],
      [await watchWith(show, ticket), /in use by another viewer/],
    ];
    for (const [viewer, reason] of refused) await isRefused(viewer, reason);
    await plays(ada);
    for (const [viewer] of refused) assert.deepEqual(viewer.events("decoded"), []);

    await ada.stop();
    await plays(refused.at(-1)[0]);

    const brief = await watchWith(show, await issue("joe", "10s"));
    await plays(brief);
    await isRefused(brief, /has expired/);
    const played = brief.events("played").length;
    await plays(refused.at(-1)[0]);
    assert.equal(brief.events("played").length, played);
  }));

test("mixcast ticket puts one in a link, for the page and the command alike", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    await show.broadcast("--input", "clip.ts", "--tickets", "--title", "Final");
    const office = show.mixcast("ticket", "--key", join(show.data, "event.key"), "--count", 2, "--link", show.page);
    assert.equal(await office.exited, 0, office.err);
    const links = office.out.trim().split("\n");
    assert.equal(jose.decodeJwt(links[0].split("ticket=")[1]).aud, show.link.slice(-64));

    show.link = links[0];
    await plays(await watchWith(show));
    const page = await openPage(show, show.page);
    await until("the page asks for a ticket", async () => /needs a ticket/.test(await page.textContent("#detail")));
    await page.goto(links[1]);
    await until("the page plays", async () => (await page.getAttribute("body", "data-state")) === "live");
  }));
