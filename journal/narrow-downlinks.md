# Catching up behind a narrow downlink

**Problem.** Once the viewer's own logic was mended, the commonest cause of a broken promise 3 was a downlink of at most 1.5 times the stream, after a hiccup of over a second.
The lanes fill the line, so the hole gets only what they leave. At 1.4 times the stream, one second takes four to make up, and the picture stands still meanwhile.
The line was never too slow. It was busy with segments that could not be played yet. All figures are simulated.

| Design | Result |
| --- | --- |
| A larger window for repairs | Overflows the downlink's buffer, and live packets are lost too |
| A window that closes with the downlink's queue and loss | Kept. It ends the overflow, and catches up no sooner |
| **Pause two lanes** for 600 ms, and fetch their share oldest first (75c2f6c) | 34 → 21 of 101 hard events broke |
| Pause all lanes, always | `decode_p99_ms` +4% on hard events, and no fewer broke |
| **Pause all lanes once 600 ms are missing** | The story below: 27 → 8 of 32 seeds broke. Hard events: 28 of 144 either way |

Only lanes that nobody takes from the viewer are paused, so its trouble stays its own. A lane is paused by ordering it again from a later segment, which needs no new message.

`tests/stories/downlink_test.cpp` has six viewers at 1.4 times the stream, with two hiccups of 1.5 s a minute. Without pausing it broke on 24 seeds of 24.
**It still breaks on a quarter of its seeds**, so it guards the mechanism and does not prove the promise.

## Telling a hiccup from a cut

After a hiccup the line delivers what it held back, and all of it is still owed. After a cut the viewer must jump ahead. The evidence is when a late datagram was *sent*.
A viewer on a flapping line once jumped at every flap, each time to a new hole, and played nothing. Now one that holds much that it has not played sits out a short silence.
