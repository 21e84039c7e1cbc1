// The page's first bytes. They connect to one of the link's edges while the rest of the page is on its way.

const edges = new URLSearchParams(location.hash.split("?")[1]).getAll("edge");
if (edges.length > 0 && !edges.some((edge) => edge.startsWith(location.origin))) {
  const href = edges[Math.floor(Math.random() * edges.length)];
  document.head.append(Object.assign(document.createElement("link"), { id: "first-edge", rel: "preconnect", crossOrigin: "anonymous", href }));
}
