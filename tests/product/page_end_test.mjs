// When the watch page says that the event has ended, and when it starts afresh: its own script, with a made-up viewer, site, screen and clock.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";

import { Strain } from "../../web/strain.js";
import { Watchdog } from "../../web/watchdog.js";

const read = (name) => readFileSync(new URL(`../../web/${name}`, import.meta.url), "utf8");
const SCRIPT = `${read("reception.js")}${read("index.js")}`.replace(/^import .*|^export /gm, "");
const OPEN = { open: true, ended: false, fallbacks: ["https://relay.example.org/"] };
const ENDED = { ...OPEN, open: false, ended: true };

class Page {
  state; // What the screen was last given.
  viewer = null; // While there is one.
  hls = null;
  screen;
  supplies = [];
  reopenings = 0;
  viewers = 0; // So far.
  #now = 0;
  #hearSite;
  #tick;

  constructor({ trackers = ["origin", "standby"], canRun = true } = {}) {
    const page = this;
    const nothing = () => {};
    runInNewContext(SCRIPT, {
      URL,
      Strain,
      Watchdog,
      document: {},
      window: { get parent() { return this; } },
      location: { href: "https://standby.example.org/" },
      performance: { now: () => this.#now },
      uptime: () => this.#now,
      addEventListener: nothing,
      setInterval: (tick) => (this.#tick = tick),
      byId: nothing,
      Sharing: class {
        isOn = true;
      },
      HlsSearch: class {
        review = (_, sites) => void (page.searched = sites);
      },
      canRun: () => canRun,
      parseLink: () => ({ trackers, options: new URLSearchParams() }),
      followEvent: (_, onEvent) => (this.#hearSite = onEvent),
      Report: class {
        note = nothing;
      },
      Screen: class {
        constructor() { page.screen = this; }
        event = {};
        live = {};
        player = { exists: true, use: (player = null) => (page.hls = player), steer: nothing, reopen: () => ++page.reopenings };
        showWay = (way) => (page.way = way);
        rest = nothing;
        describe = (event) => (this.event = event);
        update = ({ state }) => (page.state = this.state = state);
      },
      // No edge has a stream for it.
      Supply: class {
        constructor() { page.supplies.push(this); }
        arrivals = { segments: 0, keyframes: 0 };
        sites = [];
        isRefused = true;
        hasNoHeadStart = true;
        steer = (status) => status;
        trackers = [];
        follow = nothing;
        addEdges = (edges = [], others = []) => this.sites.push(...edges, ...others);
        close = nothing;
      },
      Peer: class {
        constructor() { [page.viewer, page.viewers] = [this, page.viewers + 1]; }
        addEventListener = (_, hear) => (this.onStatus = (status) => hear((this.status = status)));
        wishFor = nothing;
        setReportsElsewhere = nothing;
        allowRtp = nothing;
        limitUpload = nothing;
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

test("a viewer that always breaks is tried ever less often, and the network is not blamed", () => {
  const page = new Page();
  page.pass(120, OPEN, "broken");
  assert.ok(page.viewers > 5 && page.viewers < 12, `${page.viewers} viewers`);
  assert.equal(page.way, "alone");
  page.pass(31, OPEN, "live");
  assert.equal(page.way, "mesh");
});

test("a paused page leaves the mesh after ten seconds, and comes back when it plays", () => {
  const page = new Page();
  page.pass(9, OPEN, "paused");
  assert.ok(page.viewer);
  page.pass(60, OPEN, "paused");
  assert.deepEqual([page.viewer, page.supplies.length], [null, 1]);
  page.screen.state = "buffering";
  page.pass(0.1, OPEN, "live");
  assert.ok(page.viewer);
});

test("HLS is looked for at the page's own site only by a page that no server has answered", () => {
  const page = new Page();
  page.pass(1, { open: true }, "broken");
  assert.deepEqual([...page.searched], ["https://standby.example.org/"]);
  page.supplies[0].steer = (status) => ({ ...status, edgesAreFull: true });
  page.pass(1, { open: true }, "broken");
  assert.deepEqual([...page.searched], []);
});

test("a page whose ticket is refused does not try it on HLS, where it could take another fan's place", () => {
  const page = new Page();
  page.supplies[0].steer = () => ({ state: "refused" });
  page.pass(1, OPEN, "broken");
  assert.deepEqual([...page.searched], []);
});

test("a page that has played looks for its fallback, but not in the encoder's break", () => {
  const page = new Page();
  page.pass(10, OPEN, "live");
  page.pass(10, { ...OPEN, interrupted: true }, "interrupted");
  assert.deepEqual([...page.searched], []);
  page.pass(10, OPEN, "interrupted");
  assert.deepEqual([...page.searched], OPEN.fallbacks);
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

// For `seconds`, video arrives, with a keyframe each `gopS`.
function deliver(page, seconds, gopS = 1, state = "live") {
  for (let second = 1; second <= seconds; ++second) {
    const { arrivals } = page.supplies.at(-1);
    ++arrivals.segments;
    if (second % gopS === 0) ++arrivals.keyframes;
    page.pass(1, OPEN, page.state === "paused" ? "paused" : state);
  }
}

test("a page that gets video and shows none starts afresh, and less often each time that does not help", () => {
  const page = new Page();
  const first = page.viewer;
  deliver(page, 8);
  assert.ok(page.supplies.length === 2 && page.viewer && page.viewer !== first);
  deliver(page, 60);
  assert.equal(page.supplies.length, 4);
});

test("a page that gets no video starts afresh only while the event is on the air", () => {
  const page = new Page();
  page.pass(60, OPEN, "retrying");
  assert.equal(page.supplies.length, 1);
  page.pass(16, { ...OPEN, on_air: true }, "retrying");
  assert.equal(page.supplies.length, 2);
});

test("a page does not start afresh while it shows video, waits for a keyframe, has a break or is paused", () => {
  const page = new Page();
  deliver(page, 10, 9);
  page.screen.player.showing = true;
  deliver(page, 30);
  page.screen.player.showing = false;
  deliver(page, 1);
  page.pass(30, OPEN, "retrying");
  deliver(page, 4);
  page.pass(0.1, OPEN, "paused");
  deliver(page, 30);
  assert.equal(page.supplies.length, 1);
});

test("a page that returns from the rung without video has time for a rare keyframe and its delay, but not for ever", () => {
  const page = new Page();
  page.screen.player.audioOnly = true;
  deliver(page, 20, Infinity, "buffering");
  assert.equal(page.supplies.length, 1);
  deliver(page, 6, Infinity, "buffering");
  assert.equal(page.supplies.length, 2);
});

test("a page whose pictures have stopped keeps its audio, unless its site says that there is video", () => {
  const page = new Page();
  deliver(page, 2, Infinity, "buffering");
  page.screen.player.picturesStopped = true;
  deliver(page, 120, Infinity, "buffering");
  assert.equal(page.supplies.length, 1);
  page.pass(20, { ...OPEN, on_air: true }, "buffering");
  assert.equal(page.supplies.length, 2);
});

for (const absence of ["audioOnly", "picturesStopped"]) {
  test(`the first picture after ${absence} has time to be shown`, () => {
    const page = new Page();
    page.screen.player[absence] = true;
    deliver(page, 20, Infinity, "buffering");
    page.screen.player[absence] = false;
    deliver(page, 3, 1, "buffering");
    assert.equal(page.supplies.length, 1);
  });
}

test("a page that returns to live knows the edges at once", () => {
  const page = new Page();
  page.pass(1, { ...OPEN, edges: ["https://named/"] }, "live");
  Object.assign(page.supplies[0], { isConfined: true, sites: ["https://learned/"] });
  page.screen.rewind = { awayMs: 14_000 };
  page.pass(1, OPEN, "live");
  page.screen.rewind.awayMs = 0;
  page.pass(0.1, OPEN, "live");
  assert.deepEqual(page.supplies[1].sites, ["https://named/", "https://learned/"]);
});

test("a replay from a pair is not disturbed by the search for the next event", () => {
  const page = new Page();
  page.screen.player.playsPast = true;
  page.pass(60, ENDED, "ended");
  assert.deepEqual([page.supplies.length > 3, page.reopenings], [true, 0]);
});

test("a browser without WebRTC is not blamed for a server that is down", () => {
  const page = new Page();
  page.pass(1, { open: true }, "unsupported");
  assert.equal(page.state, "unsupported");
  page.supplies[0].isOutage = true;
  page.pass(1, {}, "unsupported");
  assert.equal(page.state, "retrying");
});
