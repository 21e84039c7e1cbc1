# After batches or a burst, a backlog was played 9 s late

**How it showed.** A source wrote every 0.5 s or 1 s, or had begun with a burst of 3 s. Then its line, of 1.4 times the bitrate, failed for 8 s. A real viewer played 156 to 273 pictures over 6 s old.
A source that wrote every second, and had lost time, was never played again (simulated).

**Cause.** Two measures took batches and bursts for the stream's speed. The usual rate, [by which a backlog is told](constant-rate-source-waits.md), left out the silences, and so was far too high.
And timestamps were distrusted as too fast, so that a backlog never seemed to gain.

**Fix.** Both now go by the frames' births, silences and backlogs included. Up to 10 s that come at over three times the speed count as having piled up before. A rate of less than 8 s shows nothing.
The oldest picture in those three cases was then 3.4 s old (one run each).

**Tried and failed.** Measuring the rate by timestamps mended only the shorter batches. Forgiving a slow burst too misdates a source whose timestamps do run fast (`Stalling.*`), so that case is still open.
So are batches of 1.5 s or more that come slowly: the backlog passed for live in 3 to 13% of simulated outages, and in up to 27% in a source's first 10 s.

**Test.** `NarrowLine.ABacklogStaysOldThough...`, `AlsoIfTheyCome...`, `OrIfItHadJustBegun...`, and `InputDater.SoIsOneThatWrites...`. `OrIfItsFirstBurstHadCrept...`, `OrIfLongBatches...` and `InputDater.OneThatWritesInLongBatches...` are expected to fail.

**Found by** an independent tester.

**Cost.** A source at a constant rate that loses time in its first 8 s is skipped for 5.6 s on average, not 0.9 s (simulated; `InputDater.AlsoInItsFirstSeconds`). Old pictures are worse than none.
