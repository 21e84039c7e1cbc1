// What all pages need.

export const byId = (id) => document.getElementById(id);

// Sets the text of each element named by a key.
export function show(texts) {
  for (const [id, text] of Object.entries(texts)) {
    if (byId(id).textContent !== String(text)) byId(id).textContent = text;
  }
}

export const seconds = (ms) => `${(ms / 1000).toFixed(2)} s`;

export function rate(kbps) {
  const [value, unit] = kbps >= 1e6 ? [kbps / 1e6, "G"] : kbps >= 1000 ? [kbps / 1000, "M"] : [kbps, "k"];
  return `${value.toFixed(value > 0 && value < 10 ? 1 : 0)} ${unit}bit/s`;
}

// Calls `render` with each answer, and with null while mixcast does not answer.
export async function poll(url, intervalMs, render) {
  for (;;) {
    const answer = fetch(url, { signal: AbortSignal.timeout(3000) }).then((response) => response.json());
    render(await answer.catch(() => null));
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

document.addEventListener("click", async ({ target }) => {
  if (!target.matches(".copy button")) return;
  const code = target.previousElementSibling;
  const text = code.dataset.secret ?? code.textContent;
  try {
    await navigator.clipboard.writeText(text);
  } catch {
    return void prompt("The browser gives this page no clipboard. Copy it from here:", text);
  }
  target.textContent = "Copied";
  setTimeout(() => (target.textContent = "Copy"), 1500);
});
