"""Stories with a standby origin. Viewers are killed, paused and cut off all the while."""

import asyncio
import json
from signal import SIGKILL
from time import monotonic as now

from operating_stories import harass
from stories import story
from stream import Stream

SETTING = dict(viewers=21, stream=Stream(timestamps=True))


def both_ways(function):
    story(f"{function.__name__}_own", delay_ms=None, **SETTING)(function)
    return story(**SETTING)(function)


async def open_under_churn(s):
    await s.open(21)
    s.meanwhile(harass(s, s.viewers[:7], 50, 4))


@both_ways
async def standby_killed(s):
    """The acting origin is killed four times, and comes back with a kept, an empty and an old disk, and at once."""
    await open_under_churn(s)
    old = await s.copy_disk_of(s.acting())
    for time, seconds, disk in (14.2, 5, None), (27.5, 3, "empty"), (44.8, 3, old), (62.4, 0, None):
        await s.at(time)
        await s.crash(s.failing(), seconds, disk)
    await s.at(80)


@both_ways
async def standby_frozen(s):
    """The acting origin freezes for about as long as its partner waits, and for far longer."""
    await open_under_churn(s)
    for time, seconds in (14.2, 6), (28.5, 0.45), (37.8, 0.6), (47.1, 1.5), (57.4, 12):
        await s.at(time)
        await s.hurt("pause", [s.failing()], seconds)
    await s.at(82)


@both_ways
async def standby_cut(s):
    """The acting origin is cut off from everything and goes on publishing. Then it loses all but etcd, and then the standby is cut off."""
    await open_under_churn(s)
    for time, seconds in (14.2, 8), (31.5, 0.7):
        await s.at(time)
        await s.isolate(s.failing(), seconds)
    await s.at(41.8)
    await s.hurt("cut", [s.failing()], 6)
    await s.at(57)
    await s.isolate(next(origin for origin in s.origins.values() if origin != s.acting()), 6)
    await s.at(80)


@both_ways
async def standby_handed_over(s):
    """Two handovers and 12 s without etcd, for which nothing is excused. Then the acting origin loses its encoder."""
    await open_under_churn(s)
    for time in 15.3, 23.7:
        await s.at(time)
        before = s.acting()
        await s.hand_over()
        await asyncio.sleep(3)
        assert s.acting() != before, "nobody took over"
    s.kill_etcd()
    await s.at(39)
    s.start_etcd()
    await s.at(54.4)
    s.unfed.add(s.failing())
    await s.at(72)


@both_ways
async def standby_blackout(s):
    """After two takeovers every server dies. etcd, the trackers and one origin come back empty, the other origin 6 s later."""
    await open_under_churn(s)
    for time in 12.2, 22.6:
        await s.at(time)
        await s.crash(s.failing(), 1)
    await s.at(33.4)
    last, began = s.acting(), now()
    other = next(origin for origin in s.origins.values() if origin != last)
    s.kill_etcd()
    await asyncio.gather(s.kill_trackers(2), last.stop(SIGKILL), other.stop(SIGKILL))
    s.start_etcd("new-etcd")
    s.start_trackers()
    s.meanwhile(s.crash(other, 3, "empty"), s.crash(last, 9))
    s.record.excused.append((began - 2, began + 9 + 2))
    s.record.blackouts.append((began - 2, began + 9 + 2))
    await s.at(76)


@both_ways
async def standby_half_filled(s):
    """The acting origin dies 1.5 s after its partner came back with an empty disk. That one must wait, and fill up before it acts."""
    await open_under_churn(s)
    await s.at(30.3)
    await s.crash(s.failing(), 3, "empty")
    await asyncio.sleep(1.5)
    killed = now()
    await s.crash(s.failing(), 6)
    s.record.excused.append((killed - 2, now() + 2))  # No fit server was left, so the contract's rule for a lone origin applies.
    owed = {line["segment"] for life in s.record.origins for time, line in life.lines("published") if time < killed}
    while not any(origin.life.lines("published") for origin in s.origins.values()):
        assert now() < killed + 15, "nobody took over"
        await asyncio.sleep(0.01)
    listing = await asyncio.to_thread(s.run, "archive", "list", "--data", s.acting().life.disk / "data")
    lacking = owed - {json.loads(line)["segment"] for line in listing.splitlines()}
    assert not lacking, f"{s.acting().life.name} acts while it lacks {len(lacking)} of {len(owed)} published segments"
    await s.at(66)
    await s.end_input()
    await s.at(82)
