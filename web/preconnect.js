// The page's first bytes. They connect to one of the link's edges while the rest of the page is on its way. They also
// see to it that the fan is told something within 4 s of the click, even if that rest never comes.

const SLOW_MS = 3500;

setTimeout(() => (document.body.dataset.state ?? "joining") === "joining" && document.getElementById("slow")?.removeAttribute("hidden"), SLOW_MS - performance.now());

const edges = new URLSearchParams(location.hash.split("?")[1]).getAll("edge");
if (edges.length > 0 && !edges.some((edge) => edge.startsWith(location.origin))) {
  const href = edges[Math.floor(Math.random() * edges.length)];
  document.head.append(Object.assign(document.createElement("link"), { id: "first-edge", rel: "preconnect", crossOrigin: "anonymous", href }));
}
