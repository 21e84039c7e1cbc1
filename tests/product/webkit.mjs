// WebKitGTK under Xvfb, by WebDriver. It has Safari's engine, with GStreamer for its media, and no WebRTC.
import { until } from "./harness.mjs";

const PATIENCE_MS = 20_000; // The driver would wait for ever for a page that hangs.

// Resolves to a page with evaluate(), textContent() and click(), as Playwright has them.
export async function openInWebKit(show, url) {
  const display = show.run("Xvfb", "-displayfd 1 -nolisten tcp -screen 0 1160x900x24".split(" "));
  show.atEnd(() => display.stop());
  const number = await until("there is a display", () => display.out.trim());
  const [host, port] = [show.newHost(), 4444];
  const folders = Object.fromEntries(["HOME", "XDG_RUNTIME_DIR"].map((name) => [name, show.folder]));
  const env = { ...process.env, ...folders, DISPLAY: `:${number}`, WEBKIT_DISABLE_COMPOSITING_MODE: "1", NO_AT_BRIDGE: "1" };
  const driver = show.run("WebKitWebDriver", [`--host=${host}`, `--port=${port}`], { env, detached: true });
  show.atEnd(() => process.kill(-driver.child.pid, "SIGKILL")); // With the browser's processes.

  async function ask(path, body) {
    const { value } = await (await fetch(`http://${host}:${port}/session${path}`, { signal: AbortSignal.timeout(PATIENCE_MS), ...(body && { method: "POST", body: JSON.stringify(body) }) })).json();
    if (value?.error) throw new Error(`${value.error}: ${value.message}`);
    return value;
  }
  const { sessionId } = await until("WebKit has started", () => ask("", { capabilities: {} }));
  const evaluate = (script, ...args) => ask(`/${sessionId}/execute/sync`, { script: `return (${script})(...arguments)`, args });
  await ask(`/${sessionId}/url`, { url });
  return {
    evaluate,
    textContent: (selector) => evaluate((selector) => document.querySelector(selector).textContent, selector),
    async click(selector) {
      const [element] = Object.values(await ask(`/${sessionId}/element`, { using: "css selector", value: selector }));
      await ask(`/${sessionId}/element/${element}/click`, {});
    },
  };
}
