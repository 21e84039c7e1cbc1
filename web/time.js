// A clock in ms that runs on while the machine sleeps. performance.now() does so only on Windows.

const LEAST_SLEEP_MS = 1000;
const QUICK_READING_MS = 50;

let sleptMs = 0;
let lastLead = Infinity; // Of the wall clock over performance.now().

// A wall clock that is set forward looks like a sleep too. That costs a moment of video, and shows nothing wrong.
export function uptime() {
  const [before, wall, now] = [performance.now(), Date.now(), performance.now()];
  if (now - before < QUICK_READING_MS) {
    if (wall - now - lastLead > LEAST_SLEEP_MS) sleptMs += wall - now - lastLead;
    lastLead = wall - now;
  }
  return now + sleptMs;
}
