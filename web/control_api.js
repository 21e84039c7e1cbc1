// The control room's calls to the API. The secret folder of its page is also the token.

const headers = { Authorization: `Bearer ${location.pathname.split("/").at(-2)}` };
const NO_ANSWER = "“mixcast broadcast” did not confirm that. Check that it is running, and try again.";
const NOT_YET = "That is not complete yet. Keep this server and its standby running, and see the warnings on this page.";

let answeredOrders = 0;

/**
 * Resolves to the answer, or to null if there is none.
 * @param {string} path
 * @returns {Promise<any>}
 */
export function read(path, patienceMs = 3000) {
  return fetch(`../api/v1/${path}`, { headers, signal: AbortSignal.timeout(patienceMs) })
    .then((answer) => (answer.ok ? answer.json() : null))
    .catch(() => null);
}

/**
 * Calls `render` about once a second with what `read` gives.
 * @param {string} path
 * @param {(answer: any) => void} render
 */
export async function follow(path, render) {
  for (;;) {
    const before = answeredOrders;
    const answer = await read(path);
    if (answeredOrders !== before) continue; // It may be older than that change.
    render(answer);
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

/**
 * Resolves to whether it was done, or to null if that is not known. The organizer is told of all but success.
 * @param {string} method
 * @param {string} path
 * @param {object} [content] A file, or else JSON.
 */
export async function order(method, path, content) {
  const body = content instanceof Blob ? content : JSON.stringify(content);
  try {
    const answer = await fetch(`../api/v1/${path}`, { method, headers, body, signal: AbortSignal.timeout(20_000) });
    if (answer.status === 202) alert(NOT_YET);
    if (!answer.ok) alert(`That was not ${answer.status === 503 ? "confirmed" : "done"}: ${(await answer.json()).error.message}`);
    return [202, 503].includes(answer.status) ? null : answer.ok;
  } catch {
    alert(NO_ANSWER);
    return null;
  } finally {
    answeredOrders++;
  }
}
