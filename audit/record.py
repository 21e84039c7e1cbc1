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
    unclaimed: int = 0  # Output that no `played` line accounts for.
    # An origin's:
    input: bytearray = empty(bytearray)
    due: list = empty()  # (offset, time) for each write
    keyframes: list = empty()  # offsets
    inherited: list = empty()  # `published` lines that its disk should hold from earlier runs
    archive: list = None  # `archive list` after it exited
    export_matches: bool = False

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
    began: float = 0
    input_ended: float = NEVER
    counters: dict = empty(dict)
    stray_sockets: list = empty()
    garbled: list = empty()  # Event lines that were not JSON objects.
    worst_lag: float = 0  # How late the recorder's own timer ever was.
