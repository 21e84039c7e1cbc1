// Promises 1 to 4 of docs/contract.md and its main figures, from the events of viewers that were neither paused
// nor cut off. A segment is born when the origin dates it, on the clock that all share here.

const NEVER_MS = 6000;

export const percentile = (numbers, share) =>
  [...numbers].sort((a, b) => a - b)[Math.min(Math.floor(numbers.length * share), numbers.length - 1)];

const ofKind = (events, kind) => events.filter(({ event }) => event === kind);
const timesOf = (events, kind) => new Map(ofKind(events, kind).map(({ segment, at_ms }) => [segment, at_ms]));

function stalls({ events, openedAt, endedAt }) {
  let due = openedAt + 4000;
  for (const { event, at_ms, after_ms = 0 } of events) {
    if (at_ms > due) return true;
    if (["played", "skipped", "retry_later"].includes(event)) due = at_ms + 4000 + after_ms;
  }
  return endedAt > due;
}

// Time without a moving picture, where the age of playback rose.
function timeLost(played) {
  let lost = 0;
  let least = Infinity; // Of the ages since the last glitch, each raised by a tenth of the time since.
  played.forEach(({ at_ms, born_ms }, i) => {
    least += i > 0 ? (born_ms - played[i - 1].born_ms) / 10 : 0;
    const rise = at_ms - born_ms - least;
    if (rise > 100) lost += rise;
    if (rise > 100 || rise < 0) least = at_ms - born_ms;
  });
  return lost;
}

// The page is handed no segment between a break and the next keyframe, so what it got need only be among those played.
function isExact({ events, handed }, segments) {
  const played = ofKind(events, "played");
  const prints = new Set(played.map(({ segment }) => segments.get(segment)?.fingerprint));
  const numbers = new Set(played.map(({ segment }) => segment));
  const skips = ofKind(events, "skipped");
  const between = [...segments.keys()].filter((segment) => segment > played[0]?.segment && segment < played.at(-1).segment);
  return (
    played.every(({ segment, bytes }) => segments.get(segment)?.bytes === bytes) &&
    handed.every((print) => prints.has(print)) &&
    between.every((segment) => numbers.has(segment) || skips.some(({ from, to }) => from <= segment && segment <= to))
  );
}

function judgeLife(life, segments, births, delayMs) {
  const played = ofKind(life.events, "played");
  const [first] = played;
  const broken = {
    exact: !isExact(life, segments),
    order: played.some(({ segment, at_ms, born_ms }, i) => at_ms - born_ms > NEVER_MS || segment <= played[i - 1]?.segment),
    smooth: (first?.at_ms ?? life.endedAt) - life.openedAt > 15_000,
    stall: stalls(life),
  };
  // One that never plays has missed all that was born while it waited.
  const isDue = ([segment, born]) => (first ? segment >= first.segment : born >= life.openedAt) && born <= life.endedAt - NEVER_MS;
  const firstAt = first?.at_ms ?? -Infinity;

  const playedAt = timesOf(life.events, "played");
  const decodedAt = timesOf(life.events, "decoded");
  const due = [...births]
    .filter(isDue)
    .map(([segment, born]) => ({
      playMs: playedAt.get(segment) - born || NEVER_MS,
      decodeMs: decodedAt.get(segment) - born || NEVER_MS,
      onTime: playedAt.get(segment) <= Math.max(born + delayMs + 250, firstAt + 2000),
      backlog: born < firstAt && born < life.openedAt + 1000,
    }));
  if (!first) return { broken, startMs: due.length > 0 ? [60_000] : [], due, neverPlayed: due.length > 0 };

  const stretchMs = life.endedAt - first.at_ms;
  const missed = due.filter(({ onTime }) => !onTime).length;
  broken.smooth ||= stretchMs >= 30_000 && (missed > due.length / 100 || timeLost(played) > stretchMs / 100 + 3000);
  return { broken, startMs: [first.at_ms - life.openedAt], due };
}

export function judge(lives, segments, delayMs) {
  const births = new Map(lives.flatMap(({ events }) => ofKind(events, "played")).map(({ segment, born_ms }) => [segment, born_ms]));
  // Within a run, numbers rise by one. One that nobody played was born no sooner than the one before.
  for (let segment = Math.min(...births.keys()), last = Math.max(...births.keys()); segment < last; ++segment) {
    if (!births.has(segment)) births.set(segment, births.get(segment - 1));
  }
  const verdicts = lives.map((life) => judgeLife(life, segments, births, delayMs));
  const due = verdicts.flatMap((verdict) => verdict.due);
  const live = due.filter(({ backlog }) => !backlog);
  const count = (promise) => verdicts.filter(({ broken }) => broken[promise]).length;
  const total = (of) => lives.reduce((sum, life) => sum + of(life), 0);
  const at = (share, key) => percentile(live.map((segment) => segment[key]), share);
  const ownDelayMs = ({ due }) => percentile(due.filter(({ backlog }) => !backlog).map(({ playMs }) => playMs), 0.5) ?? 0;
  return {
    violations: { exact: count("exact"), order: count("order"), smooth: count("smooth"), stall: count("stall") },
    never_played: verdicts.filter(({ neverPlayed }) => neverPlayed).length,
    told_to_retry: lives.filter(({ events }) => ofKind(events, "retry_later").length > 0).length,
    bytes_checked_share: Number((total(({ handed }) => new Set(handed).size) / total(({ events }) => ofKind(events, "played").length)).toFixed(3)),
    on_time: Number((due.filter(({ onTime }) => onTime).length / due.length).toFixed(4)),
    decode_p50_ms: at(0.5, "decodeMs"),
    decode_p99_ms: at(0.99, "decodeMs"),
    play_p50_ms: at(0.5, "playMs"),
    worst_play_p50_ms: Math.max(...verdicts.map(ownDelayMs)),
    first_play_p50_ms: percentile(verdicts.flatMap(({ startMs }) => startMs), 0.5),
  };
}
