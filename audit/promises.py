"""Checks a record against the contract. Each check yields (promise, complaint); journal/audit.md lists the promises."""

import bisect
import hashlib
from collections import namedtuple
from signal import SIGTERM

from glitches import time_lost
from record import NEVER
from stream import PACKET

Segment = namedtuple("Segment", "born published bytes sha256 keyframe")
READ_SKEW = 0.05  # Two pipes are not read at the same instant.


class Judge:
    def __init__(self, record):
        self.record, self.segments, self.stretches, self.ages, self.losses = record, {}, [], [], []

    def complaints(self):
        found = list(self.numbers()) + list(self.wire())
        for life in self.record.origins:
            found += self.about(life, self.input_is_published, self.archive, self.exit)
        for life in self.record.viewers:
            owed = [self.gets_nothing] if life.barred else [self.exact, self.live, self.smooth, self.starts, self.settles, self.ends]
            found += self.about(life, *owed, self.speaks, self.exit)
        for life in self.record.trackers:
            found += self.about(life, self.exit)
        return found

    def about(self, life, *checks):
        return [(promise, f"{life.name} {text}") for check in checks for promise, text in check(life)]

    def clock(self, time):
        return f"{time - self.record.began:.2f} s"

    # The origin.

    def numbers(self):
        numbers = [line["segment"] for life in self.record.origins for _, line in life.lines("published")]
        if not numbers or any(a >= b for a, b in zip(numbers, numbers[1:])):
            yield "numbers", "published numbers do not strictly increase, or there are none"

    def input_is_published(self, life):
        lines, data = life.lines("published"), memoryview(life.input)
        offsets, keyframes = [offset for offset, _ in life.due], set(life.keyframes)
        due = lambda offset: life.due[bisect.bisect_right(offsets, offset) - 1][1]
        fits = lambda at, line: hashlib.sha256(data[at : at + line["bytes"]]).hexdigest() == line["sha256"]
        at = owed = min(life.keyframes, default=len(data))  # It may wait for a keyframe, and leave out nothing else.
        if lines:
            starts = life.keyframes + [at for at in range(min(len(data), 1 << 21)) if data[at] == 0x47]
            at = next((at for at in starts if fits(at, lines[0][1])), 0)
            if at > owed:
                yield "complete", f"left out its input from {self.clock(due(owed))} to {self.clock(due(at))}"
        for time, line in lines:
            size, number = line["bytes"], line["segment"]
            if not size or size % PACKET or not fits(at, line):
                yield "complete", f"published {number}, which is not the next whole packets of its input"
                return
            if due(at + size - 1) - due(at) > 1 or any(at < key < at + size for key in life.keyframes):
                yield "cutting", f"published {number}, which spans over 1 s, or has a keyframe's PAT inside"
            if time < due(at + size - 1) + self.record.sync_delay:
                yield "synced", f"published {number} before a sync could have returned"
            self.segments[number] = Segment(due(at), time, size, line["sha256"], at in keyframes)
            at += size
        ended = life.started < self.record.input_ended < life.stopped
        if len(data) - at >= PACKET and (ended or due(at) < min(life.stopped, life.exited) - 2):
            yield "complete", f"never published its input from {self.clock(due(at))} on"

    def archive(self, life):
        brief = lambda line: (line["segment"], line["bytes"], line["sha256"])
        owed = life.inherited + [line for _, line in life.lines("published")]
        if missing := set(map(brief, owed)) - set(map(brief, life.archive)):
            yield "archive", f"left a disk that lacks {len(missing)} published segments"
        if not life.export_matches:
            yield "archive", "left a disk whose export is not what it lists"

    # A viewer.

    def plays(self, life):
        """(number, when its line was read, when both line and bytes were), for published segments."""
        return [(line["segment"], time, max(time, written))
                for (time, line), (written, _) in zip(life.lines("played"), life.writes) if line["segment"] in self.segments]

    def exact(self, life):
        played = [line for _, line in life.lines("played")]
        for line, (_, sha256) in zip(played, life.writes):
            if line["segment"] not in self.segments or self.segments[line["segment"]].sha256 != sha256:
                yield "exact", f"played {line['segment']}, which is not what was published"
        if life.code == 0 and (life.unclaimed or len(played) > len(life.writes)) and not self.stuck_at_exit(life):
            yield "output", "exited with `played` lines and output that do not add up"
        if played and played[0]["segment"] in self.segments and not self.segments[played[0]["segment"]].keyframe:
            yield "cutting", "did not start with a keyframe"
        yield from self.accounts_for_all(life)

    def stuck_at_exit(self, life):
        return any(kind == "stuck" and to > life.stopped for kind, _, to in life.faults)

    def accounts_for_all(self, life):
        numbers, last, skips, decoded = sorted(self.segments), None, [], set()
        for time, line in life.lines("played", "skipped", "decoded"):
            if line["event"] == "skipped":
                skips.append((line["from"], line["to"]))
                if line["from"] > line["to"] or (last is not None and line["from"] <= last):
                    yield "skips", f"reported {line} after playing {last}"
                continue
            number = line["segment"]
            if line["event"] == "decoded":
                if number in decoded or number not in self.segments:
                    yield "decoded", f"decoded {number} twice, or it was never published"
                elif time < self.segments[number].published - READ_SKEW - self.record.worst_lag:
                    yield "synced", f"decoded {number} before it was published"
                decoded.add(number)
                continue
            if number not in decoded:
                yield "decoded", f"played {number} without `decoded`"
            if any(high >= number for _, high in skips):
                yield "skips", f"played {number} after reporting it as skipped"
            if last is not None:
                if number <= last:
                    yield "order", f"played {number} after {last}"
                between = numbers[bisect.bisect_right(numbers, last) : bisect.bisect_left(numbers, number)]
                if any(not any(low <= n <= high for low, high in skips) for n in between):
                    yield "skips", f"passed over segments between {last} and {number} in silence"
            last, skips = number, []

    def live(self, life):
        plays, excused = self.plays(life), set()
        for kind, start, end in life.faults:
            if kind == "pause":  # Only a write that had begun, by its line or by its bytes.
                excused |= {number for (number, told, done), (written, _) in zip(plays, life.writes)
                            if min(told, written) < end - READ_SKEW and done > start}
        for number, told, done in plays:
            # What lies in the pipe of a stuck player is out of the viewer's hands.
            stuck = any(kind == "stuck" and told < end and done > start for kind, start, end in life.faults)
            age = (told if stuck else done) - self.segments[number].born
            if number not in excused:
                self.ages.append(age)
                if age > 6:
                    yield "live", f"played {number} at an age of {age:.2f} s, at {self.clock(done)}"
                if age < self.settled_delay(life, plays[0][2], done) - 0.25:
                    yield "paced", f"played {number} early, at an age of {age:.2f} s, at {self.clock(done)}"

    def settled_delay(self, life, first_played, time):
        """A viewer starts near the live edge. Two seconds on, it must be nearing the event's delay by 5% or faster."""
        if not self.record.in_step:
            return 0
        since = max([first_played] + [end for _, _, end in life.faults if end <= time])
        return min(self.record.delay, 0.05 * (time - since - 2))

    def free_times(self, life):
        start, end = life.started, min(life.stopped, life.exited)
        for _, since, until in sorted(life.faults, key=lambda fault: fault[1]):
            yield start, min(since, end)
            start = max(start, until)
        yield start, end

    def on_time(self, plays):
        return {number for number, _, done in plays
                if done - self.segments[number].born <= self.record.delay + 0.25 or done <= plays[0][2] + 2}

    def origin_outages(self):
        origins = self.record.origins
        return [(min(a.stopped, a.exited) - 2, b.started + 2) for a, b in zip(origins, origins[1:])]

    def show(self):
        """The segments that viewers are owed, in order."""
        return self.segments

    def smooth(self, life):
        plays = self.plays(life)
        on_time = self.on_time(plays)
        outages = self.origin_outages() + self.record.excused
        outages += [(since - self.record.delay, until + 15) for since, until in self.record.overloads]
        for start, end in self.free_times(life):
            first_born = start
            if start == life.started:
                if not plays:
                    continue
                start, first_born = plays[0][2], self.segments[plays[0][0]].born
            due = [number for number, segment in self.show().items()
                   if first_born <= segment.born <= end - 6 and not any(a <= segment.born <= b for a, b in outages)]
            if end - start >= 30 and due:
                missed = [self.segments[number].born for number in due if number not in on_time]
                self.stretches.append(1 - len(missed) / len(due))
                if len(missed) > 0.01 * len(due):
                    yield "smooth", (f"missed {len(missed)} of {len(due)} in its stretch from {self.clock(start)}, "
                                     f"born {self.clock(missed[0])} to {self.clock(missed[-1])}")
                if not self.record.in_step:
                    # A write that began before the fault ended lay in the pipe, out of the viewer's hands.
                    played = {number: done for number, told, done in plays if first_born < start or told >= start - READ_SKEW}
                    self.losses.append(lost := time_lost(self.show(), set(due), played, after_fault=first_born == start))
                    if lost > 0.01 * (end - start) + 3:
                        yield "frozen", f"lost {lost:.2f} s in its stretch from {self.clock(start)} to {self.clock(end)}"

    def gets_nothing(self, life):
        if life.lines("decoded", "played") or life.unclaimed:
            yield "tickets", "got video without a valid ticket"
        if not any("ticket" in line["reason"] for _, line in life.lines("retry_later")):
            yield "tickets", "was never told that its ticket is the reason"

    def starts(self, life):
        first = min((done for _, _, done in self.plays(life)), default=NEVER)
        up = lambda lives, time: any(other.started <= time < min(other.stopped, other.exited) for other in lives)
        for start, end in self.free_times(life):
            time, waited = start, 0
            while time < min(end, first, self.record.input_ended) and waited <= 15:
                waited = waited + 0.1 if up(self.record.origins, time) and up(self.record.trackers, time) else 0
                time += 0.1
            if waited > 15:
                yield "starts", f"had not played by {self.clock(time)}"

    def settles(self, life):
        if plays := self.plays(life):
            first, on_time = self.segments[plays[0][0]].born, self.on_time(plays)
            missed = [number for number, segment in self.segments.items()
                      if first <= segment.born < first + life.flawless_s and number not in on_time]
            if missed:
                yield "settles", f"began with {plays[0][0]} at {self.clock(plays[0][2])}, and missed {len(missed)} from {missed[0]} on"

    def speaks(self, life):
        last, allowed = life.started, 4
        end = min(life.stopped, life.exited)
        has_played = False
        for time, line in life.lines("played", "skipped", "retry_later") + [(end, {})]:
            has_played |= line.get("event") == "played"
            if line.get("event") == "skipped" and not has_played:
                continue
            still = sum(max(0, min(time, to) - max(last, since)) for kind, since, to in life.faults if kind in ("pause", "stuck"))
            if time - last - still > allowed:
                yield "speaks", f"said nothing from {self.clock(last)} to {self.clock(time)}"
            if line.get("event") == "retry_later" and not (0 <= line["after_ms"] <= 5000 and line["reason"]):
                yield "retry", f"said {line}"
            last, allowed = time, 4 + line.get("after_ms", 0) / 1000

    def ends(self, life):
        ended = self.record.input_ended
        if not life.started < ended < life.stopped:
            return
        free = max([ended] + [to for _, _, to in life.faults])
        if min(life.stopped, life.exited) > free + self.record.delay + 10:
            yield "ends", "went on long after the end of the event"
        last = max((n for n, segment in self.segments.items() if segment.born <= ended), default=None)
        if free == ended and last not in [number for number, _, _ in self.plays(life)]:
            yield "ends", "did not play the event's last segment"

    # Everyone.

    def exit(self, life):
        if life.signal == SIGTERM and life.exited - life.stopped > 2:
            yield "sigterm", f"took {life.exited - life.stopped:.1f} s to stop"
        over = life.exited > self.record.input_ended and life.code == 0 and life not in self.record.trackers
        if life.stopped == NEVER and not over:
            yield "stays", f"exited by itself with {life.code} at {self.clock(life.exited)}"
        if life.signal == SIGTERM and life.code not in (0, -SIGTERM):
            yield "sigterm", f"exited with {life.code}"

    def wire(self):
        counters = self.record.counters
        if counters["other_ports"] or self.record.stray_sockets:
            yield "ports", f"{counters['other_ports']} bytes from other ports; sockets {self.record.stray_sockets}"
        if counters["oversize"]:
            yield "mtu", "a datagram did not fit 1,500 bytes"
        seconds = sum(life.exited - life.started for life in self.record.trackers)
        if counters["from_trackers"] * 8 / seconds > 100_000:
            yield "trackers", "trackers sent enough to carry media"
        if self.record.garbled:
            yield "events", f"not an event: {self.record.garbled[0]}"
