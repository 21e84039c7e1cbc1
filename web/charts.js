const color = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim() || name;

const axis = (more) => ({
  stroke: color("faint"),
  font: "11px Inter, system-ui, sans-serif",
  grid: { stroke: color("edge"), width: 1 },
  ticks: { show: false },
  ...more,
});

const clock = (_, ticks) => ticks.map((s) => new Date(s * 1000).toLocaleTimeString([], { hourCycle: "h23" }));

// Draws `lines`, each a color's name and a function of a sample, over time. Returns a function that takes samples.
export function chart(element, lines) {
  if (!window.uPlot) return () => {}; // Built without npm's libraries.
  const size = () => ({ width: element.clientWidth, height: element.clientHeight });
  const series = lines.map(([name], index) => ({
    stroke: color(name),
    fill: index === 0 && lines.length < 3 ? `${color(name)}1f` : undefined,
    width: 2,
    points: { show: false },
  }));
  const plot = new uPlot(
    {
      ...size(),
      legend: { show: false },
      cursor: { show: false },
      scales: { y: { range: (_, low, high) => [0, Math.max(1, (high ?? 0) * 1.15)] } },
      axes: [axis({ size: 24, space: 90, values: clock, grid: { show: false } }), axis({ size: 46 })],
      series: [{}, ...series],
    },
    [[], ...lines.map(() => [])],
    element,
  );
  new ResizeObserver(() => plot.setSize(size())).observe(element);
  return (samples) => plot.setData([samples.map((s) => s.time_s), ...lines.map(([, read]) => samples.map(read))]);
}
