// A clock in ms that runs on while the machine sleeps. performance.now() does so only on Windows.

const LEAST_SLEEP_MS = 1000;
const QUICK_READING_MS = 50;

// `lead` is the wall clock's over performance.now(). rewind.js has a copy of this module, which must tell the same time.
const clock = (globalThis[Symbol.for("mixcast.uptime")] ??= { sleptMs: 0, lead: Infinity });

// A wall clock that is set forward looks like a sleep too. That costs a moment of video, and shows nothing wrong.
export function uptime() {
  const [before, wall, now] = [performance.now(), Date.now(), performance.now()];
  if (now - before < QUICK_READING_MS) {
    if (wall - now - clock.lead > LEAST_SLEEP_MS) clock.sleptMs += wall - now - clock.lead;
    clock.lead = wall - now;
  }
  return now + clock.sleptMs;
}

// The sum of uptime()'s leaps. No offset from it to another machine's clock outlasts a change of this.
export function sleptMs() {
  uptime();
  return clock.sleptMs;
}
