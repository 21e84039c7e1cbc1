// When the watch page says that the event has ended: its own script, with a made-up viewer, site, screen and clock.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";

const SCRIPT = readFileSync(new URL("../../web/index.js", import.meta.url), "utf8").replace(/^import .*/gm, "");
const OPEN = { open: true, ended: false, fallbacks: ["https://relay.example.org/"] };
const ENDED = { ...OPEN, open: false, ended: true };

class Page {
  state; // What the screen was last given.
  viewer = null; // While there is one.
  hls = null;
  #now = 0;
  #hearSite;
  #tick;

  constructor({ trackers = ["origin", "standby"], canRun = true } = {}) {
    const page = this;
    const nothing = () => {};
    runInNewContext(SCRIPT, {
      URL,
      window: { get parent() { return this; } },
      location: "https://standby.example.org/",
      performance: { now: () => this.#now },
      addEventListener: nothing,
      setInterval: (tick) => (this.#tick = tick),
      byId: () => ({ addEventListener: nothing }),
      storage: { get: () => true },
      canRun: () => canRun,
      parseLink: () => ({ trackers, options: new URLSearchParams() }),
      followEvent: (_, onEvent) => (this.#hearSite = onEvent),
      Screen: class {
        event = {};
        player = { use: (player = null) => (page.hls = player), steer: nothing, reopen: nothing };
        showWay = nothing;
        describe = (event) => (this.event = event);
        update = ({ state }) => (page.state = state);
      },
      // No edge has a stream for it.
      Supply: class {
        isRefused = true;
        hasNoHeadStart = true;
        steer = (status) => status;
        trackers = [];
        follow = nothing;
        addEdges = nothing;
        close = nothing;
      },
      Peer: class {
        constructor() { page.viewer = this; }
        addEventListener = (_, hear) => (this.onStatus = (status) => hear((this.status = status)));
        wishFor = nothing;
        leave = () => (page.viewer = null);
      },
      maxHeightFor: () => 0,
      HlsPlayer: class {
        static available = () => true;
      },
    });
  }

  // For `seconds`, the site answers `event` every 5 s, and any viewer is in `state`. Returns the states that were shown.
  pass(seconds, event, state) {
    const shown = new Set();
    for (const until = this.#now + seconds * 1000; this.#now < until; this.#now += 100) {
      if (this.#now % 5000 === 0) this.#hearSite(event);
      shown.add(this.state);
      if (this.hls) this.hls.status = { state };
      this.viewer?.onStatus({ state, connected: state !== "broken" });
      this.#tick();
    }
    return [...shown];
  }
}

for (const [way, canRun] of [["a viewer", true], ["HLS", false]]) {
  test(`${way} plays the last seconds, though the page's own server is done`, () => {
    const page = new Page({ canRun });
    page.pass(10, OPEN, "live");
    assert.deepEqual(page.pass(4.9, ENDED, "live"), ["live"]);
    assert.deepEqual(page.pass(0.5, ENDED, "paused"), ["live", "paused"]);
    page.pass(0.1, ENDED, "ended");
    assert.deepEqual(page.pass(60, ENDED, "retrying"), ["ended"]);
  });
}

test("a viewer that could not be loaded is tried again", () => {
  const page = new Page();
  for (let failures = 0; failures < 2; ++failures) {
    const broken = page.viewer;
    page.pass(0.1, OPEN, "broken");
    page.pass(1.1, OPEN, "joining");
    assert.notEqual(page.viewer, broken);
  }
});

test("last pictures that follow a long pause are played too", () => {
  const page = new Page();
  page.pass(10, OPEN, "live");
  page.pass(10, OPEN, "retrying");
  page.pass(2, ENDED, "retrying");
  page.pass(1, ENDED, "live");
  assert.equal(page.state, "live");
});

test("a viewer that has missed the end is told by the site", () => {
  const page = new Page();
  page.pass(10, OPEN, "live");
  page.pass(3, ENDED, "live");
  page.pass(10, ENDED, "retrying");
  assert.equal(page.state, "ended");
});

test("a server that knows only of the last event hides neither the next, nor a pause in it", () => {
  const page = new Page();
  page.pass(30, ENDED, "ended");
  assert.deepEqual(page.pass(30, ENDED, "ended"), ["ended"]);
  page.pass(10, ENDED, "live");
  assert.deepEqual(page.pass(30, ENDED, "live"), ["live"]);
  assert.deepEqual(page.pass(30, ENDED, "retrying"), ["live", "retrying"]);
  page.pass(1, ENDED, "ended");
  assert.equal(page.state, "ended");
});

test("a lone server that says so is not called again", () => {
  const page = new Page({ trackers: ["origin"] });
  page.pass(1, ENDED, "ended");
  page.pass(60, ENDED, "retrying");
  assert.deepEqual([page.state, page.viewer], ["ended", null]);
});
