# A starved viewer can write a segment just after its 6 s

**Not mended: no fix is possible.** A process can be held up between its last look at the clock and the write, and no system call does both.

Slack only makes it rarer. At `--delay-ms 5500` a segment is on time until 5,750 ms, so no more than 250 ms can be kept, and 200 are. Without that flag 900 ms are,
and on a host that took 40% of the CPU away even that was [too little](../measurements.md#13-what-the-bug-fixes-cost).

**Test.** `Playing.NorIsOneWrittenThatGrowsLate...`, which is expected to fail. A signal holds the process up at that point.

**Found by.** An independent tester, with 120 viewers on three busy cores.
