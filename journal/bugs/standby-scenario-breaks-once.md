# The standby scenario reported one break of promise 1

**How it showed.** At 62c8bc4, `standby.toml` reported one break in each of two runs with 1,000 real viewers (seeds 7401 and 7402), and in two with 12. 4699904 held on those two seeds.
In the small runs, the successor's first segment after a kill did not begin where the last announced one ended. The exports were the source. We did not keep the details of the large runs.

**Cause.** The lab's checker. Since 4699904 a segment is on both disks before its `published` line, as promise 5 demands. An origin that is killed in between never writes that line.
Its successor cannot tell, holds the segment, and goes on after it. The scenario's kills fall just where a frame is due, so they often hit that moment.

We printed each joint in two more runs with 12 viewers (seeds 7401 and 7402). Of 18 joints, 16 had no gap. At the kill at 26.1 s both runs had one of 9,212 bytes. That was exactly the segment with the origin's
next number, born at 26.100 s, which both archives listed with the SHA-256 of the source's bytes there.

**Fix.** The checker lets a successor go on after such segments, and no others: both archives hold them under the next numbers, they are the source's next bytes,
and each was born within 500 ms of a kill, a freeze or a cut. A handover excuses nothing. Both of those runs then kept every promise. We have not run it again with 1,000 viewers.

**Test.** `AtATakeover.*`. The first has that joint. The others show that a further frame, one that either disk lacks or holds otherwise, one that was long withheld, and a loss or a repeat within a term are still breaks.

**Found by** the last measurements.

**Cost.** None to the system. The checker reads the archives after the run, so it does not show that the second copy was there at the takeover; the failover simulator checks that.
