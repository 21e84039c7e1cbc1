# The standby scenario reports one break of promise 1 (open)

**How it showed.** At 62c8bc4, `standby.toml` reported one break in each of two runs with 1,000 real viewers (seeds 7401 and 7402), and in one with 12. 4699904 held on those two seeds.
In the small run, the successor's first segment after a kill did not begin where the last announced one ended. Nothing else broke, so the exports were the source. We did not keep the details of the large runs.

**Cause.** Not shown. A segment is now on both disks before it is announced. An origin that is killed in between never announces it, and its successor rightly goes on after it. The lab knows only what was announced.

**Not mended,** and there is no test but the scenario.

**Found by** the last measurements.
