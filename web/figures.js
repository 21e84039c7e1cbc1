// How the control room and the event's report write figures.

/** @type {(tag: string, ...children: (Node | string)[]) => HTMLElement} */
export function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/** @type {(value: number | null | undefined, write: (value: number) => string, unmeasured?: string) => string} */
export const figure = (value, write, unmeasured = "–") => (typeof value === "number" ? write(value) : unmeasured);

/** @param {number} number */
export const count = (number) => number.toLocaleString("en");

/** @type {(share: number, digits?: number) => string} Rounded down, so that only all is 100%. */
export const percent = (share, digits = 0) => `${(Math.floor(share * 10 ** (digits + 2) + 1e-6) / 10 ** digits).toFixed(digits)}%`;

/** @param {number} bytes */
export function volume(bytes) {
  const power = Math.min(Math.max(Math.floor(Math.log10(bytes) / 3), 2), 5);
  const value = bytes / 1000 ** power;
  return `${value.toFixed(value > 0 && value < 10 ? 1 : 0)} ${"  MGTP"[power]}B`;
}
