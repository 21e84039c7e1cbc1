// A Chromium tab that no driver stays attached to. Playwright has the tab's process store every request, and cannot
// collect the garbage of the page's worker. Both would count as the page's growth (journal/soak.md).
import { EventEmitter, once } from "node:events";
import { createRequire } from "node:module";
import { join } from "node:path";

import { until } from "../../tests/product/harness.mjs";

const WebSocket = createRequire(`${process.env.MIXCAST_BUILD}/product/`)("ws");

/**
 * Makes calls of DevTools' protocol on a connection of their own. `workers` has the sessions that it has attached to.
 * @type {<T>(url: string, act: (send: (method: string, params?: object, sessionId?: string) => Promise<any>, workers: string[]) => Promise<T>) => Promise<T>}
 */
async function attached(url, act) {
  const [socket, answers, signal] = [new WebSocket(url), new EventEmitter(), AbortSignal.timeout(30_000)];
  /** @type {string[]} */
  const workers = [];
  let calls = 0;
  socket.on("error", () => {}); // The call that waits then times out.
  socket.on("message", (/** @type {Buffer} */ text) => {
    const { id, method, params, ...answer } = JSON.parse(text.toString());
    if (method === "Target.attachedToTarget") workers.push(params.sessionId);
    if (id) answers.emit(`${id}`, answer);
  });
  try {
    await once(socket, "open", { signal });
    return await act(async (method, params, sessionId) => {
      socket.send(JSON.stringify({ id: ++calls, method, params, sessionId }));
      const [{ result, error }] = await once(answers, `${calls}`, { signal });
      if (error) throw new Error(error.message);
      return result;
    }, workers);
  } finally {
    socket.close();
  }
}

/** @type {(url: string, method: string, params?: object) => Promise<any>} */
const call = (url, method, params) => attached(url, (send) => send(method, params));

/** @type {(page: string) => Promise<number>} Collects the garbage of a page and of its workers, and gives the bytes that are left. */
export const collectGarbage = (page) =>
  attached(page, async (send, workers) => {
    await send("Target.setAutoAttach", { autoAttach: true, waitForDebuggerOnStart: false, flatten: true });
    let bytes = 0;
    for (const session of [undefined, ...workers]) {
      await send("HeapProfiler.collectGarbage", {}, session);
      bytes += (await send("Runtime.getHeapUsage", {}, session)).usedSize;
    }
    return bytes;
  });

/** @param {import("../../tests/product/harness.mjs").Show} show @param {string} url */
export async function openTab(show, url) {
  const flags = "--headless --no-sandbox --disable-gpu --disable-quic --disable-background-networking --disable-component-update --ignore-certificate-errors";
  const viewing = "--autoplay-policy=no-user-gesture-required --mute-audio --window-size=1160,900 --remote-debugging-port=0";
  const chromium = show.run(process.env.CHROMIUM ?? "chromium", [...`${flags} ${viewing}`.split(" "), `--user-data-dir=${join(show.folder, "chromium")}`]);
  const browser = await until("Chromium listens", () => chromium.err.match(/DevTools listening on (\S+)/)?.[1]);
  show.atEnd(() => call(browser, "Browser.close").catch(() => {}).then(() => chromium.exited));
  const page = new URL(`/devtools/page/${(await call(browser, "Target.createTarget", { url })).targetId}`, browser).href;
  const tab = {
    /** @type {(expression: string) => Promise<any>} */
    async evaluate(expression) {
      const { result, exceptionDetails } = await call(page, "Runtime.evaluate", { expression, returnByValue: true });
      if (exceptionDetails) throw new Error(result.description);
      return result.value;
    },
    /** @type {() => Promise<{pid: number, heapBytes: number}>} Just after a collection of garbage. */
    async measure() {
      const heapBytes = await collectGarbage(page);
      /** @type {{processInfo: {type: string, id: number, cpuTime: number}[]}} */
      const { processInfo } = await call(browser, "SystemInfo.getProcessInfo");
      const [busiest] = processInfo.filter(({ type }) => type === "renderer").sort((a, b) => b.cpuTime - a.cpuTime);
      return { pid: busiest.id, heapBytes };
    },
  };
  await until("the page has loaded", () => tab.evaluate(`location.host && document.readyState === "complete"`));
  return tab;
}
