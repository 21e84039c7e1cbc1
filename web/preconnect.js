// The page's first bytes. They race the link's edges while the rest of the page is on its way. They also
// see to it that the fan is told something within 4 s of the click, even if that rest never comes.

const SLOW_MS = 3500;
const MOST_RACED = 8; // Each costs its edge a TLS handshake.
// Each answer counts as later by a random part of these, so that edges that are about as near share the audience.
const HANDICAP = { share: 0.5, ms: 40 };

setTimeout(() => (document.body.dataset.state ?? "joining") === "joining" && document.getElementById("slow")?.removeAttribute("hidden"), SLOW_MS - performance.now());

const edges = new URLSearchParams(location.hash.split("?")[1]).getAll("edge").filter((edge) => /^https?:\/\//i.test(edge));
const hasOwn = edges.some((edge) => edge.startsWith(location.origin));
if (edges.length === 1 && !hasOwn) document.head.append(Object.assign(document.createElement("link"), { rel: "preconnect", crossOrigin: "anonymous", href: edges[0] }));
// A mesh of viewers who are near each other carries more. The stream then takes the winner's connection.
if (edges.length > 1 && !hasOwn) {
  /** @type {{edge: string, ms: number}[]} */
  const answered = [];
  const beganAt = performance.now();
  /** @param {string} edge */
  const note = (edge) => {
    const ms = performance.now() - beganAt;
    answered.push({ edge, ms: ms + Math.random() * (ms * HANDICAP.share + HANDICAP.ms) });
    answered.sort((a, b) => a.ms - b.ms);
  };
  const drawn = edges.map((edge) => ({ edge, place: Math.random() })).sort((a, b) => a.place - b.place).slice(0, MOST_RACED);
  const answers = drawn.map(({ edge }) => fetch(edge, { method: "HEAD", mode: "no-cors", credentials: "omit", cache: "no-store" }).then(() => note(edge)));
  Object.assign(window, { edgeRace: { answered, won: Promise.any(answers).catch(() => 0) } });
}
