"""Shows that the checker can fail: spoils the record of `same_instant` in one way at a time."""

import pickle
import sys
from pathlib import Path
from signal import SIGTERM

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

unnoticed = []
for promise, spoil in SPOILERS:
    record = pickle.loads(Path(sys.argv[2], "../same_instant/record.pickle").read_bytes())
    before = Judge(record).complaints()
    spoil(record.viewers[0], record.origins[0])
    if promise not in dict(set(Judge(record).complaints()) - set(before)):
        unnoticed.append(promise)
print(f"{len(SPOILERS) - len(unnoticed)} of {len(SPOILERS)} noticed", *unnoticed)
sys.exit(bool(unnoticed))
