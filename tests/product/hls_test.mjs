// A relay serves those who cannot join the mesh: plain HLS, and in an event with tickets, only to their holders.
import assert from "node:assert/strict";
import { test } from "node:test";
import { hasWasm, openPage, says } from "./browser.mjs";
import { Show, sleep, until } from "./harness.mjs";

function startRelay(show, site, ...flags) {
  return show.mixcast("relay", show.link, "--upload-kbps", 20000, "--listen", site, "--web", site, ...flags);
}

const isListed = (url) => until("there is a playlist", async () => /#EXTINF/.test(await (await fetch(url)).text()));

async function assertPlays(show, url) {
  const [source, got] = [await show.decode("clip.ts"), await show.decode(`${url} -frames:v 90`)];
  const first = source.video.indexOf(got.video[0]);
  assert.deepEqual(got.video, source.video.slice(first, first + 90));
  assert.equal(got.video.length, 90);
  assert.ok(got.audio.length > 0);
}

// The page of a browser that lacks something.
async function openWithout(show, feature, url) {
  const page = await openPage(show, "about:blank");
  await page.addInitScript(`delete globalThis.${feature}`);
  await page.goto(url);
  return page;
}

const isLive = (page) => until("the page plays", async () => (await page.getAttribute("body", "data-state")) === "live");

test("FFmpeg plays a relay's HLS and broadcast's, picture for picture", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    await show.broadcast("--input", "clip.ts");
    const site = `${show.newHost()}:8080`;
    startRelay(show, site);
    await isListed(`http://${site}/live.m3u8`);
    await assertPlays(show, `http://${site}/live.m3u8`);

    const own = `http://${show.origin}:7700/hls/${show.link.split("/").at(-1)}/live.m3u8`;
    await isListed(own);
    await assertPlays(show, own);
    assert.equal((await fetch(`http://${show.origin}:7700/live.m3u8`)).status, 404, "it takes the link");
  }));

test("HLS and the tunnel need the event's ticket", { skip: !hasWasm }, () =>
  Show.of(async (show) => {
    const site = `${show.newHost()}:8080`;
    await show.makeClip("clip.ts", 90);
    const origin = await show.broadcast("--input", "clip.ts", "--tickets", "--fallback", `http://${site}`);
    startRelay(show, site, "--ticket", await show.ticket("--relay"));

    const playlist = `http://${site}/live.m3u8`;
    const ticket = await show.ticket();
    await isListed(`${playlist}?ticket=${ticket}`);
    const chunk = (await (await fetch(`${playlist}?ticket=${ticket}`)).text()).trim().split("\n").at(-1);
    for (const url of [playlist, `http://${site}/${chunk}`, `${playlist}?ticket=${await show.ticket("--valid-hours", 0)}`])
      assert.equal((await fetch(url)).status, 403, url);
    await assertPlays(show, `${playlist}?ticket=${ticket}`);
    const own = `http://${show.origin}:7700/hls/${show.link.split("/").at(-1)}/live.m3u8`;
    const second = await show.ticket();
    await isListed(`${own}?ticket=${second}`);
    assert.equal((await fetch(own)).status, 403);

    await isLive(await openWithout(show, "RTCPeerConnection", await show.ticket("--link", show.page)));
    const stranger = await openWithout(show, "RTCPeerConnection", show.page);
    await until("the page asks for a ticket", async () => /needs a ticket/.test(await stranger.textContent("#detail")));

    const verified = await openWithout(show, "WebAssembly", await show.ticket("--link", show.page));
    await isLive(verified);
    assert.ok(await verified.isHidden("#plain"));
    await verified.close();

    // Behind a proxy that passes no endless answer.
    const old = await openWithout(show, "WebAssembly", "about:blank");
    await old.route("**/stream/*", (request) => request.abort());
    await old.goto(await show.ticket("--link", show.page));
    await until("the page plays HLS", () => old.evaluate(() => document.querySelector("#hls")?.getVideoPlaybackQuality().totalVideoFrames > 30));
    assert.ok(await old.isVisible("#plain"));
    assert.ok(await old.isHidden("#sharing"));
    await says(old, "#badge", /Live/);
    await origin.stop("SIGKILL");
    await says(old, "#headline", /right back/);
  }));

test("a player that is some chunks behind gets the event's last picture", () =>
  Show.of(async (show) => {
    await show.makeClip("clip.ts", 60);
    await show.broadcast("--input", "clip.ts");
    const site = `${show.newHost()}:8080`;
    const relay = startRelay(show, site);
    const playlist = async () => (await fetch(`http://${site}/live.m3u8`)).text();
    await until("eight chunks are listed", async () => (await playlist()).match(/#EXTINF/g)?.length === 8);
    await show.endEvent();
    const last = await until("the playlist ends", async () => (await playlist()).match(/(\S+)\n#EXT-X-ENDLIST/)?.[1]);
    await sleep(2000);
    assert.equal((await fetch(`http://${site}/${last}`)).status, 200);
    assert.equal(await relay.exited, 0);
  }));
