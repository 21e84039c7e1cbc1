"""The promises of the contract and of docs/standby.md, for a record with two origins."""

import bisect
import hashlib

from promises import Judge, Segment
from record import NEVER
from stream import PACKET


def brief(line):
    return line["segment"], line["bytes"], line["sha256"]


class PairJudge(Judge):
    def __init__(self, record):
        super().__init__(record)
        self.places, self.elected = {}, {}  # A number's place is its (from, to) in the source.
        self.offsets, self.times = zip(*record.source.due)

    def complaints(self):
        return super().complaints() + list(self.recording())

    def numbers(self):
        lines = sorted((time, line["segment"], line["sha256"], life.name)
                       for life in self.record.origins for time, line in life.lines("published"))
        versions, last, highest = {}, {}, -1
        for _, number, sha256, name in lines:
            if number <= last.get(name, highest):  # One that is cut off may go on below its successor.
                yield "numbers", f"{name} published {number} after {last.get(name, highest)}"
            if versions.setdefault(number, sha256) != sha256:
                yield "versions", f"{number} was published in two versions"
            last[name], highest = number, max(highest, number)
        if not lines:
            yield "numbers", "nothing was published"

    def input_is_published(self, life):
        source, at = self.record.source, 0
        data, keyframes = memoryview(source.input), set(source.keyframes)
        for time, line in life.lines("published"):
            size, number = line["bytes"], line["segment"]
            fits = lambda at: hashlib.sha256(data[at : at + size]).hexdigest() == line["sha256"]
            if not fits(at):
                written = self.offsets[bisect.bisect_right(self.times, time) - 1]
                at = next(filter(fits, range(written + 100 * PACKET, -1, -PACKET)), None)
            if at is None:
                yield "complete", f"published {number}, which is not a run of the encoder's packets"
                return
            self.segments[number] = Segment(self.born(at), time, size, line["sha256"], at in keyframes)
            self.places[number] = at, (at := at + size)

    def born(self, offset):
        return self.times[bisect.bisect_right(self.offsets, offset) - 1]

    def origin_outages(self):
        return []

    def show(self):
        """Where two terms cover one moment, the later counts."""
        if not self.elected:
            limit, numbers = NEVER, []
            for number in sorted(self.places, reverse=True):
                if self.places[number][0] < limit:
                    limit = self.places[number][0]
                    numbers.append(number)
            self.elected = {number: self.segments[number] for number in reversed(numbers)}
        return self.elected

    def on_time(self, plays):
        """A moment counts as played under whichever term's number."""
        numbers = super().on_time(plays)
        places = {self.places[number] for number in numbers}
        return numbers | {number for number in self.show() if self.places[number] in places}

    def exact(self, life):
        yield from super().exact(life)
        numbers = [number for number, _, _ in self.plays(life)]
        for a, b in zip(numbers, numbers[1:]):
            if self.places[b][0] < self.places[a][1]:
                yield "twice", f"played {b} after {a}, and so a moment twice"

    def archive(self, life):
        """Its own lines, and at the end all of both servers' but those that a lost disk had no second to pass on."""
        kept = {other.disk for other in self.record.origins if other.name in self.record.exports}
        owed = set()
        for other in self.record.origins:
            own = other.disk == life.disk and other.started <= life.started
            until = min(life.stopped, life.exited, NEVER if other.disk in kept else other.stopped) - 1
            owed |= {brief(line) for time, line in other.lines("published") if own or (life.name in self.record.exports and time < until)}
        if missing := sorted(owed - set(map(brief, life.archive))):
            yield "archive", f"left a disk that lacks {len(missing)} published segments, {missing[0][0]} to {missing[-1][0]}"

    def recording(self):
        """Each export is the encoder's stream, with every frame once, but for what nobody was up to take."""
        source, places = self.record.source.input, [self.places[number] for number in self.show()]
        gaps = [(a[1], b[0]) for a, b in zip(places, places[1:]) if a[1] < b[0]]
        for since, until in gaps:
            if not any(a <= self.born(since) and self.born(until) <= b for a, b in self.record.blackouts):
                yield "complete", f"nobody published the input from {self.clock(self.born(since))} to {self.clock(self.born(until))}"
        if not places or self.born(places[-1][1]) < self.times[-1] - 2:
            yield "complete", "nobody published the end of the input"
            return
        edges = [places[0][0], *(edge for gap in gaps for edge in gap), len(source)]  # The last may be stored and not yet published.
        whole = b"".join(source[a:b] for a, b in zip(edges[::2], edges[1::2]))
        tail = len(source) - self.offsets[bisect.bisect_left(self.times, self.times[-1] - 2)]
        for name, export in self.record.exports.items():
            if not whole.startswith(export) or len(export) < len(whole) - tail:
                yield "recording", f"{name} exports {len(export)} bytes, which are not the {len(whole)} of the show"

    def wire(self):
        return (complaint for complaint in super().wire() if complaint[0] != "ports")  # A pair uses TCP.
