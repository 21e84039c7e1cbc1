"""The audit's stories. Times are seconds from a story's beginning. Viewers 0, 7, 14... have the best uplinks."""

import asyncio
from signal import SIGKILL, SIGTERM
from time import monotonic

from stream import Stream

STORIES = {}
SLOW_UPLINKS_KBPS = [1600, 200, 900, 1300, 500, 1100, 700]


def story(name=None, **setting):
    def add(function):
        STORIES[name or function.__name__] = function, setting
        return function

    return add


async def open_and_lose_the_best(s):
    await s.open(20)
    v = s.viewers
    await s.at(10)
    s.meanwhile(v[0].stop(SIGKILL), v[7].stop(SIGKILL), s.hurt("pause", [v[3]], 8), s.hurt("cut", [v[5]], 7))


@story(viewers=24)
async def churn(s):
    """The best uploaders die, freeze and are cut off, while others come and go."""
    await open_and_lose_the_best(s)
    v = s.viewers
    await s.at(15)
    s.join(host=v[0].host)
    s.join(4)
    await s.at(20)
    s.meanwhile(s.hurt("pause", [v[14]], 2), s.hurt("cut", [v[10]], 1), s.throttle(v[17], 10), v[2].stop(SIGTERM))
    await s.at(26)
    s.meanwhile(s.hurt("island", [v[1], v[9], v[12], v[13]], 6))
    await s.at(64)


@story("restarts_ragged", viewers=14, trackers=1, delay_ms=2500, stream=Stream(write_bytes=1000, sound=True))
@story(viewers=14)
async def restarts(s):
    """The origin comes back with each kind of disk, and once at once. A ragged source resumes inside a packet."""
    await s.open(12)
    old = await s.copy_disk()
    await s.at(9.4)
    await s.restart_origin(0)
    await s.at(18.2)
    s.meanwhile(s.hurt("pause", [s.viewers[3]], 9), s.hurt("cut", [s.viewers[4]], 9))
    await s.restart_origin(4, old)
    await s.at(32.7)
    s.meanwhile(s.restart_origin(7, "empty"))
    await s.at(35)
    s.join(2)
    await s.at(48.5)
    await s.restart_origin(1, how=SIGTERM)
    await s.at(62)


@story(viewers=16)
async def tracker_loss(s):
    """Both trackers are gone for 20 s under churn. Then they and the origin lose everything at once."""
    await s.open(12)
    await s.at(6)
    await s.kill_trackers(1)
    s.join(2)
    await s.at(10)
    await s.kill_trackers(1)
    await s.at(13)
    s.join(2)
    s.meanwhile(s.viewers[0].stop(SIGKILL), s.hurt("cut", [s.viewers[2]], 9), s.hurt("pause", [s.viewers[4]], 9))
    await s.at(30)
    s.start_trackers()
    await s.at(42.3)
    await asyncio.gather(s.kill_trackers(2), s.stop_origin())
    await s.at(45)
    s.start_trackers()
    s.start_origin("empty")
    await s.at(66)


@story(viewers=8, trackers=1)
async def no_safe_number(s):
    """The origin comes back with an empty disk while the only tracker is down."""
    await s.open(8)
    await s.at(8)
    await s.kill_trackers(1)
    await s.restart_origin(2, "empty")
    await s.at(18)
    s.start_trackers()
    await s.at(42)


@story("same_instant_800", viewers=20, delay_ms=800, one_address=True)
@story(viewers=20, trackers=1)
async def same_instant(s):
    """Everything starts at once, and the event ends."""
    s.start_origin()
    s.start_source()
    s.join(20)
    s.start_trackers()
    await s.at(36)
    await s.end_input()
    await s.at(49)


@story(viewers=20)
async def early_birds(s):
    """Viewers come before the trackers, the trackers before the origin, and the origin long before the first byte."""
    s.join(20)
    await s.at(6)
    s.start_trackers()
    await s.at(11)
    s.start_origin()
    await s.at(17)
    s.start_source()
    await s.at(52)


@story(viewers=14, delay_ms=5500, stream=Stream(keyframe_s=4, keyframe_weight=12))
async def longest_delay(s):
    """250 ms lie between on time and too old. Pauses end at every age, and the event ends with some away."""
    await s.open(14)
    await s.at(9)
    s.meanwhile(*(s.hurt("pause", [s.viewers[n]], seconds) for n, seconds in [(1, 0.4), (2, 0.7), (4, 3), (6, 6.2)]))
    s.meanwhile(s.hurt("cut", [s.viewers[8]], 8))
    await s.at(48)
    s.meanwhile(s.hurt("pause", [s.viewers[9]], 7), s.hurt("cut", [s.viewers[11]], 7))
    await s.at(50)
    await s.end_input()
    await s.at(72)


@story(viewers=14, delay_ms=800, stream=Stream(write_bytes=1316))
async def shortest_delay(s):
    await s.open(14)
    await s.at(10)
    s.meanwhile(s.viewers[0].stop(SIGKILL), s.hurt("cut", [s.viewers[4]], 5), s.hurt("pause", [s.viewers[3]], 5))
    await s.at(48)


@story(viewers=14)
async def stuck_players(s):
    """Players stop reading, one for good. Two viewers are hurt before they have played. The encoder stalls."""
    await s.open(12)
    await s.at(6)
    s.meanwhile(s.hurt("stuck", [s.viewers[0]], 10), s.hurt("stuck", [s.viewers[7]], 20))
    late = s.join(2)
    s.meanwhile(s.hurt("cut", late[:1], 6), s.hurt("pause", late[1:], 6))
    await s.at(20)
    await s.viewers[7].stop(SIGTERM)
    await s.at(28.5)
    s.source.cancel()
    await s.at(38)
    s.start_source()
    await s.at(54)


@story(viewers=8, stream=Stream(kbps=8000, fps=60, keyframe_s=2, keyframe_weight=15))
async def large_keyframes(s):
    await s.open(8)
    await s.at(8)
    s.meanwhile(s.viewers[0].stop(SIGKILL), s.hurt("cut", [s.viewers[2]], 4))
    await s.at(44)


@story(viewers=4, delay_ms=2500, sync_fault="delay_exit=300000", sync_delay=0.3)
async def slow_disk(s):
    """Every sync takes 300 ms, so a segment that is out sooner was not synced."""
    await s.open(4)
    await s.at(37)


@story("frozen_origin_2500", viewers=4, delay_ms=2500)
@story("frozen_origin_5500", viewers=4, delay_ms=5500)
@story(viewers=4)
async def frozen_origin(s):
    """The origin is paused, so that it reads its input late. Too short for promise 3, which nothing could keep here."""
    await s.open(4)
    await s.at(9)
    await s.hurt("pause", [s.origin], 1)
    await s.at(12)
    await s.hurt("pause", [s.origin], 7)
    await s.at(29)


@story("long_frozen_origin_4000", viewers=4, delay_ms=4000)
@story(viewers=4)
async def long_frozen_origin(s):
    """The pause is far longer than the input pipe is deep."""
    await s.open(4)
    await s.at(6)
    await s.hurt("pause", [s.origin], 12)
    await s.at(28)


@story(viewers=4, sync_fault="delay_exit=7000000:when=200")
async def stalled_disk(s):
    """One sync takes 7 s. Too short for promise 3."""
    await s.open(4)
    await s.at(26)


@story(viewers=8)
async def cut_off_servers(s):
    """The origin is cut off before anyone's stretch begins, and later the trackers freeze and are cut off."""
    await s.open(8)
    await s.at(5)
    await asyncio.gather(s.hurt("cut", [s.origin], 8), s.hurt("cut", s.viewers, 8))
    await s.at(20)
    await s.hurt("pause", list(s.trackers.values()), 8)
    await s.at(32)
    await s.hurt("cut", list(s.trackers.values()), 8)
    await s.at(48)


@story(viewers=6)
async def clock_set_back(s):
    """Trackers and disk are lost at once, and the origin's clock is an hour off, first ahead and then behind."""
    await s.open(6)
    for time, error in (8, 3600), (20, -3600):
        await s.at(time)
        await asyncio.gather(s.kill_trackers(2), s.stop_origin())
        s.start_trackers()
        s.start_origin("empty", error)
    await s.at(40)


@story(viewers=6)
async def second_event(s):
    """An event ends, and another begins under the same key, disk and trackers."""
    await s.open(3)
    await s.at(6)
    await s.end_input()
    await s.at(12)
    await s.restart_origin(0)
    s.start_source()
    await s.at(13)
    s.join(3)
    await s.at(30)


@story(viewers=20)
async def trackerless_restarts(s):
    """The trackers are gone for good. The origin comes back with no disk, no mark and a slow clock, and then with an old disk."""
    await s.open(20)
    old = await s.copy_disk()
    await s.at(10)
    await s.kill_trackers(2)
    await s.at(14.3)
    await asyncio.gather(s.stop_origin(), s.viewers[0].stop(SIGKILL), asyncio.sleep(3))
    (s.folder / "key.used").unlink()
    s.start_origin("empty", -3600)
    await s.at(30.6)
    s.meanwhile(s.viewers[7].stop(SIGKILL), s.hurt("pause", [s.viewers[3]], 3))
    await s.restart_origin(0.5, old)
    await s.at(66)


@story(viewers=12)
async def trackerless_end(s):
    """The event ends while the trackers are down."""
    await s.open(12)
    await s.at(8)
    await s.kill_trackers(2)
    await s.at(14)
    await s.end_input()
    await s.at(34)


@story("held_input_slow", viewers=6, trackers=1, stream=Stream(kbps=200, keyframe_s=4))
@story("held_input_overflows", viewers=6, trackers=1, stream=Stream(kbps=8000))
@story(viewers=6, trackers=1)
async def held_input(s):
    """The origin has nobody to ask for 42 s. At 8 Mbit/s that is more input than it keeps."""
    await s.open(6)
    await s.at(6)
    await s.kill_trackers(1)
    s.meanwhile(s.hurt("cut", s.viewers, 43))
    await s.restart_origin(1)
    await s.at(49)
    s.start_trackers()
    await s.at(82)


async def forget_once_caught_up(s):
    """Kills the origin as soon as it has published what it holds now, and takes its mark."""
    life, deadline = s.origin.life, monotonic() + 5
    held = max(1, len(life.input) - min(life.keyframes, default=len(life.input)))
    while sum(line["bytes"] for _, line in life.lines("published")) < held and monotonic() < deadline:
        await asyncio.sleep(0.002)
    await s.stop_origin()
    (s.folder / "key.used").unlink(missing_ok=True)


@story(viewers=6, trackers=1)
async def killed_after_backlog(s):
    """Runs follow so closely that their numbers nearly touch. Each has no disk and no mark, and every other one has to wait."""
    await s.open(6)
    await s.at(6)
    for wait in 25, 1.5, 3:
        await forget_once_caught_up(s)
        await s.kill_trackers(1)
        s.start_origin("empty")
        await s.hurt("cut", s.viewers, wait)
        s.start_trackers()
        await forget_once_caught_up(s)
        s.start_origin("empty")
    await s.at(80)


@story(viewers=24, stream=Stream(kbps=500, fps=60), uplinks_kbps=SLOW_UPLINKS_KBPS)
async def slow_stream(s):
    """Frames of a few packets on uplinks as tight as ever, under churn. The origin restarts, the encoder stalls, the event ends."""
    await open_and_lose_the_best(s)
    v = s.viewers
    await s.at(15)
    s.join(4)
    await s.at(22)
    s.meanwhile(s.hurt("pause", [v[14]], 2), s.throttle(v[17], 10))
    await s.at(30.4)
    await s.restart_origin(1, "empty")
    await s.at(42.55)
    s.source.cancel()
    await s.at(45)
    s.start_source()
    await s.at(62.25)
    await s.end_input()
    await s.at(75)


@story(viewers=52, stream=Stream(kbps=500), uplinks_kbps=SLOW_UPLINKS_KBPS, origin_kbps=2000)
async def slow_beheading(s):
    """Five waves kill or pause the origin's four best fed receivers, while others join. The killed return, so upload stays ample."""
    await s.open(42)
    for wave, (killed, paused) in enumerate([(4, 0), (0, 4), (2, 2), (4, 0), (0, 4)]):
        await s.at(14 + 8.3 * wave)
        roots = await s.roots(killed + paused)
        s.meanwhile(*(root.stop(SIGKILL) for root in roots[:killed]), s.hurt("pause", roots[killed:], 5))
        s.join(2)
        await asyncio.sleep(2)
        for root in roots[:killed]:
            s.join(host=root.host)
    await s.at(88)


@story(viewers=42, stream=Stream(kbps=500, fps=15, keyframe_s=2, keyframe_weight=8), uplinks_kbps=SLOW_UPLINKS_KBPS, origin_kbps=2000)
async def slow_joiners(s):
    """Viewers join at every distance from a keyframe, and may miss nothing in their first 4 s. Then two roots die."""
    await s.open(21)
    for n in range(21):
        await s.at(12 + 0.7 * n)
        s.join()[0].life.flawless_s = 4
    await s.at(38)
    s.meanwhile(*(root.stop(SIGKILL) for root in await s.roots(2)))
    await s.at(64)


async def pause_before_first_picture(s, viewer, after):
    await asyncio.sleep(after)
    assert not viewer.life.lines("played"), f"{viewer.life.name} played before its pause"
    await asyncio.gather(s.hurt("pause", [viewer], 8), s.network.edit("delete", "unfed", [viewer]))


@story(viewers=30, stream=Stream(fps=60))
async def paused_joiners(s):
    """Sixteen joiners are paused before their first picture. They wake at every distance from a keyframe, and a root dies."""
    await s.open(14)
    await s.network.edit("add", "unfed", s.free_hosts)  # Media would reach them before the pause does.
    for n in range(16):
        await s.at(8 + 0.31 * n)
        s.meanwhile(pause_before_first_picture(s, s.join()[0], 0.1 + 0.1 * (n % 4)))
    await s.at(17)
    s.meanwhile(*(root.stop(SIGKILL) for root in await s.roots(1)))
    await s.at(58)


@story(viewers=26, stream=Stream(fps=60))
async def waiting_joiners(s):
    """Twelve joiners wait 7 to 10 s for a dead origin, with no fault of their own. Then a root dies every 1.5 s, and returns."""
    await s.open(14)
    await s.at(7)
    s.meanwhile(s.restart_origin(11))
    for n in range(12):
        await s.at(8 + 0.25 * n)
        s.join()
    for n in range(5):
        await s.at(28 + 1.5 * n)
        [root] = await s.roots(1)
        await root.stop(SIGKILL)
        s.join(host=root.host)
    await s.at(72)


@story(viewers=8)
async def used_mark(s):
    """A new key starts though no two clocks agree. Then all is lost but the mark, and every clock is set back alike."""
    s.start_trackers((-100, 100))
    s.start_origin(clock_error_s=3600)
    s.start_source()
    s.join(4)
    await s.at(17)
    await asyncio.gather(s.kill_trackers(2), s.stop_origin(), *(viewer.stop(SIGKILL) for viewer in s.viewers))
    s.start_trackers((-3600, -3600))
    s.start_origin("empty", -3600)
    await s.at(22)
    s.join(4)
    await s.at(27)
    await s.kill_trackers(2)
    s.start_trackers()
    await s.at(64)


@story(viewers=20, trackers=1, uplinks_kbps=[1000, 2500, 1500, 2000])
async def unnamed_relay(s):
    """A relay comes to a starved event, is killed, and comes again."""
    await s.open(20)
    await s.at(7)
    relay = s.start_relay("relay0", needed_since=0)
    await s.at(38)
    await relay.stop(SIGKILL)
    await s.at(41)
    relay = s.start_relay("relay1", needed_since=38)
    await s.at(76)
    await relay.stop(SIGTERM)


@story("layout_sound", viewers=2, stream=Stream(sound=True, video_type=0x24, odd_tables="network"))
@story("layout_pointer", viewers=2, stream=Stream(video_type=0x02, odd_tables="pointer stuffed"))
@story("layout_long_pmt", viewers=2, stream=Stream(sound=True, odd_tables="long"))
@story("layout_drip", viewers=2, stream=Stream(kbps=60, fps=5, keyframe_weight=1, write_bytes=188))
@story("layout_slides", viewers=2, stream=Stream(kbps=300, fps=1, keyframe_s=2, keyframe_weight=2))
async def layout(s):
    await s.open(2)
    await s.at(8)
    await s.end_input()
    await asyncio.wait([asyncio.create_task(viewer.gone.wait()) for viewer in s.viewers], timeout=13)
