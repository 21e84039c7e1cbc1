"""Shows that the checker can fail: spoils the records of `same_instant` and `standby_killed` in one way at a time."""

import pickle
import sys
from pathlib import Path
from signal import SIGTERM

from pair_promises import PairJudge
from promises import Judge


def delay(viewer, plays, seconds):
    viewer.writes[plays] = [(time + seconds, sha256) for time, sha256 in viewer.writes[plays]]


def unplay(viewer, plays):
    lines = viewer.lines("played")[plays]
    viewer.events = [event for event in viewer.events if event not in lines]
    del viewer.writes[plays]


SPOILERS = [
    ("exact", lambda v, o: v.writes.insert(50, v.writes.pop(51))),
    ("skips", lambda v, o: unplay(v, slice(50, 51))),
    ("cutting", lambda v, o: unplay(v, slice(0, 1))),
    ("order", lambda v, o: v.events.append(v.lines("played")[9])),
    ("live", lambda v, o: delay(v, slice(750, 751), 4.6)),  # By then it has settled at the event's delay.
    ("paced", lambda v, o: [o.due.append((offset, time + 1)) for offset, time in (o.due.pop(0) for _ in list(o.due))]),
    ("smooth", lambda v, o: delay(v, slice(750, 762), 0.3)),
    ("frozen", lambda v, o: [unplay(v, slice(n, n + 1)) for n in range(751, 300, -90)]),  # Under 1%, but each breaks the picture.
    ("starts", lambda v, o: unplay(v, slice(0, 600))),
    ("settles", lambda v, o: [setattr(v, "flawless_s", 4), unplay(v, slice(5, 6))]),
    ("speaks", lambda v, o: unplay(v, slice(50, 180))),
    ("ends", lambda v, o: unplay(v, slice(-1, None))),
    ("stays", lambda v, o: setattr(v, "code", 1)),
    ("sigterm", lambda v, o: vars(v).update(signal=SIGTERM, stopped=v.exited - 2.1)),
    ("complete", lambda v, o: o.events.remove(o.lines("published")[99])),
    ("numbers", lambda v, o: o.events.append(o.lines("published")[9])),
    ("archive", lambda v, o: o.archive.pop()),
]
PAIR_SPOILERS = [
    ("versions", lambda r: r.origins[-1].events.append((0, {**max(r.origins, key=count).lines("published")[0][1], "sha256": ""}))),
    ("numbers", lambda r: r.origins[-1].events.append((r.origins[-1].started, max(r.origins[:2], key=count).lines("published")[0][1]))),
    ("twice", lambda r: r.viewers[9].events.insert(0, r.viewers[9].lines("played")[5])),
    ("complete", lambda r: (o := max(r.origins, key=count)).events.remove(o.lines("published")[99])),
    ("archive", lambda r: r.origins[-1].archive.pop(0)),
    ("recording", lambda r: r.exports.update(spoiled=min(r.exports.values())[188:])),
    ("smooth", lambda r: delay(r.viewers[9], slice(1500, 1530), 0.3)),
]


def count(origin):
    return len(origin.lines("published"))


def noticed(story, Court, promise, spoil):
    record = pickle.loads(Path(sys.argv[2], "..", story, "record.pickle").read_bytes())
    record.in_step = promise != "frozen"
    before = Court(record).complaints()
    spoil(record)
    return promise in dict(set(Court(record).complaints()) - set(before))


trials = [("same_instant", Judge, promise, lambda r, spoil=spoil: spoil(r.viewers[0], r.origins[0])) for promise, spoil in SPOILERS]
trials += [("standby_killed", PairJudge, *spoiler) for spoiler in PAIR_SPOILERS]
unnoticed = [trial[2] for trial in trials if not noticed(*trial)]
print(f"{len(trials) - len(unnoticed)} of {len(trials)} noticed", *unnoticed)
sys.exit(bool(unnoticed))
