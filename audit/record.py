"""What went in and what came out. Times are the recorder's steady clock, in seconds."""

from dataclasses import dataclass, field

NEVER = float("inf")


def empty(kind=list):
    return field(default_factory=kind)


@dataclass
class Life:
    """One process, from start to exit."""

    name: str
    started: float
    events: list = empty()  # (time, object)
    stopped: float = NEVER  # When we sent `signal`.
    signal: int = 0
    exited: float = NEVER
    code: int = None
    faults: list = empty()  # [kind, from, to]
    # A viewer's:
    writes: list = empty()  # (time of the last byte, SHA-256) for each `played` line
    flawless_s: float = 0  # For so long from its first segment, it may miss none.
    barred: bool = False  # It has no valid ticket, so it is owed a reason and no video.
    unclaimed: int = 0  # Output that no `played` line accounts for.
    # An origin's:
    input: bytearray = empty(bytearray)
    due: list = empty()  # (offset, time) for each write
    keyframes: list = empty()  # offsets
    inherited: list = empty()  # `published` lines that its disk should hold from earlier runs
    archive: list = None  # `archive list` after it exited
    export_matches: bool = False
    disk: str = ""  # With a standby: the folder that it ran on.

    def note_input(self, due, data, keyframe):
        self.due.append((len(self.input), due))
        self.keyframes += [len(self.input)] * keyframe
        self.input += data

    def lines(self, *kinds):
        return [(time, line) for time, line in self.events if line["event"] in kinds]


@dataclass
class Record:
    delay: float
    sync_delay: float
    in_step: bool
    origins: list = empty()
    trackers: list = empty()
    viewers: list = empty()
    overloads: list = empty()  # (from, to)
    excused: list = empty()  # (from, to), by birth: the source was late, or an origin with a standby failed.
    blackouts: list = empty()  # With a standby: (from, to) while both were down, and the wait for a keyframe after.
    source: Life = None  # With a standby: all that the one encoder wrote.
    exports: dict = empty(dict)  # With a standby: each last disk's `archive export`.
    began: float = 0
    input_ended: float = NEVER
    counters: dict = empty(dict)
    stray_sockets: list = empty()
    garbled: list = empty()  # Event lines that were not JSON objects.
    worst_lag: float = 0  # How late the recorder's own timer ever was.
