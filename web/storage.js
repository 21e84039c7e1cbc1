// Remembers a fan's choices. A page in another site's frame may be refused its storage. Inside <mixcast-player> it then
// uses that site's: it reads what is kept from its frame's name, and writes by messages.

/** @returns {Storage | null} */
function ownStorage() {
  try {
    return localStorage;
  } catch {
    return null;
  }
}

/** @returns {Record<string, any> | null} */
function embeddersStorage() {
  try {
    const kept = parent === window ? null : JSON.parse(window.name).mixcastStorage;
    return kept && { ...kept, sharing: kept.sharing === false ? false : null }; // No site can turn a fan's upload on.
  } catch {
    return null;
  }
}

const own = ownStorage();
const lent = own ? null : embeddersStorage();

export const storage = {
  /** Whether anything outlasts the page. */
  lasts: Boolean(own ?? lent),

  isLent: Boolean(lent),

  /** @param {string} name */
  get(name) {
    try {
      return own ? JSON.parse(own.getItem(`mixcast-${name}`) ?? "null") : (lent?.[name] ?? null);
    } catch {
      return null;
    }
  },

  /** @type {(name: string, value: unknown) => void} */
  set(name, value) {
    if (lent) parent.postMessage({ mixcastStore: { [name]: value } }, "*");
    try {
      own?.setItem(`mixcast-${name}`, JSON.stringify(value));
    } catch {
      // It is full. The choice then lasts as long as the page.
    }
  },

  /** @type {<T>(name: string, make: () => T) => T} Takes a value out until the page goes, so that a second tab gets another. */
  borrow(name, make) {
    const value = (lent ? lent.borrowed?.[name] : storage.get(name)) ?? make();
    if (lent) {
      parent.postMessage({ mixcastBorrowed: { [name]: value } }, "*");
    } else {
      storage.set(name, null);
      addEventListener("pagehide", () => storage.set(name, value));
    }
    return value;
  },
};
