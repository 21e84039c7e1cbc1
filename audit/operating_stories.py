"""Stories in which viewers choose their own delays, and of what goes wrong around an event: encoder, log, addresses, tickets."""

import asyncio
import random
from signal import SIGKILL, SIGTERM

from record import NEVER
from stories import STORIES, story
from stream import Stream

for name in """churn restarts tracker_loss same_instant early_birds longest_delay large_keyframes cut_off_servers
        trackerless_restarts slow_stream slow_beheading paused_joiners waiting_joiners stuck_players unnamed_relay""".split():
    function, setting = STORIES[name]
    story(f"{name}_own", **{**setting, "delay_ms": None})(function)


async def harass(s, victims, until, gap):
    """Every `gap` seconds one of the victims is killed and replaced, paused or cut off."""
    chance, victims = random.Random(11), list(victims)
    for step in range(int(until / gap)):
        await asyncio.sleep(gap)
        victim = chance.choice([v for v in victims if all(to < NEVER for _, _, to in v.life.faults)])
        if kind := ("", "pause", "cut")[step % 3]:
            s.meanwhile(s.hurt(kind, [victim], chance.choice([0.3, 0.9, 1.5, 2.5, 4, 7])))
        else:
            await victim.stop(SIGKILL)
            victims[victims.index(victim)] = s.join(host=victim.host)[0]


@story("harassed_own_60fps", viewers=30, delay_ms=None, stream=Stream(fps=60, keyframe_s=2, keyframe_weight=10, timestamps=True))
@story("harassed_own", viewers=30, delay_ms=None, stream=Stream(timestamps=True))
async def harassed(s):
    """A fault every second, at first for anyone and then for a third. So most stretches begin with a fault."""
    await s.open(30)
    await harass(s, s.viewers, 24, 1)
    await s.at(40)
    await harass(s, [v for v in s.viewers if v.life.stopped == NEVER][::3], 24, 1.5)
    await s.at(76)


@story("stalled_encoder_bare", viewers=20, delay_ms=None)
@story("stalled_encoder_own", viewers=20, delay_ms=None, stream=Stream(timestamps=True))
@story(viewers=20, stream=Stream(timestamps=True))
async def stalled_encoder(s):
    """The encoder stalls for 0.6, 2, 4 and 10 s, and each time catches up at once. A bare stream has no timestamps."""
    await s.open(20)
    for time, seconds in (12.3, 0.6), (19.6, 2), (29.1, 4), (42.45, 10):
        await s.at(time)
        s.stall_source(seconds)
    await s.at(70)


@story("second_address", viewers=14, delay_ms=None, second_address=True)
@story("full_stderr", viewers=14, delay_ms=None, full_stderr=True)
async def eventful(s):
    """Much that is worth a line in the log, or needs a new handshake with a server. Then the event ends."""
    await s.open(12)
    await s.at(8)
    s.meanwhile(s.viewers[0].stop(SIGKILL), s.hurt("cut", [s.viewers[2]], 6), s.viewers[1].stop(SIGTERM))
    await s.kill_trackers(1)
    await s.at(16.4)
    await s.restart_origin(1, "empty")
    s.start_trackers()
    s.join(2)
    await s.at(28.2)
    s.stall_source(2)
    await s.at(50)
    await s.end_input()
    await s.at(66)


@story("choked_downlinks_own", viewers=30, delay_ms=None)
@story(viewers=30)
async def choked_downlinks(s):
    """Three of the best uploaders get downlinks of 1.5 Mbit/s. The other 27 have upload enough, and must not suffer."""
    await s.open(30)
    await s.at(15)
    for n in 0, 7, 14:
        await s.choke(s.viewers[n], 1500)
    await s.at(95)


@story(viewers=6, delay_ms=None, stream=Stream(kbps=8000, timestamps=True))
async def crash_loop(s):
    """The origin is killed twenty times at odd moments, also while it starts. Each time its archive is listed and exported."""
    await s.open(6)
    chance = random.Random(5)
    for _ in range(20):
        await asyncio.sleep(chance.choice([0.02, 0.1, 1.3, 1.7, 2.2]) + chance.random() / 10)
        await s.restart_origin(0)
    await asyncio.sleep(15)


@story(viewers=22, delay_ms=None, tickets=True)
async def tickets(s):
    """Five without a valid ticket try all along. Both trackers die and forget, the origin loses its disk, and a seat changes hands."""
    await s.open(14)
    s.run("keygen", "--out", s.folder / "other-key")
    good, other = s.ticket(), s.ticket(key="other-key")
    forged = good.rsplit(".", 1)[0] + "." + other.rsplit(".", 1)[1]
    await s.at(7)
    for ticket in "", other, forged, good[:-9], s.ticket("--subject", "seat3"):
        s.join(ticket=ticket)[0].life.barred = True
    s.meanwhile(s.viewers[0].stop(SIGKILL), s.hurt("pause", [s.viewers[4]], 8), s.hurt("cut", [s.viewers[5]], 8))
    await s.at(18)
    await s.viewers[18].stop(SIGTERM)  # Trackers that forget may give the seat to either claimant.
    await s.kill_trackers(2)
    await s.at(30)
    s.start_trackers()
    await s.at(36.4)
    await s.restart_origin(1, "empty")
    await s.viewers[7].stop(SIGTERM)
    s.join(ticket=s.ticket("--subject", "seat7"))
    s.join(2)
    await s.at(76)
