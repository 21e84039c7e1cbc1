# CI in half the time

**Problem.** `.ci/run` took 2,417 s at 014d2145, on 32 cores. It built and tested in turn, and four real-time scripts ran alone in each of two builds.
`PROCESSORS` reserved no core, so the other real-time tests disturbed each other. A failed test deleted its logs.

**Design.** All builds, lint, the simulations and the tests on virtual time are one `make -j`. Then one ctest runs the real-time tests of both builds, each pinned to its own cores.

| Stage, at e628ec52 with a partly warm compiler cache | Time |
| --- | --- |
| Three builds and lint, with 1,856 plain tests (109 s) and 1,820 sanitized ones (168 s) beside them | 8.3 min |
| The rest of the simulation of 10,000 viewers, which begins when the smaller ones have ended | 2.2 min |
| 598 real-time tests | 10.2 min |

That is one run. The changes were not timed apart, except ccache: with it, a second checkout builds the programs in 24 s.

| Question | Options | Choice |
| --- | --- | --- |
| Pinning | ctest's resource groups with a `taskset` wrapper; `PROCESSOR_AFFINITY` | The second, which is one property. |
| A ctest entry for each story | It would shorten the longest script, `safety_net`, at 163 s. | Not built: the sum of the claimed cores is the limit, and not the longest script. |
| The sanitized pass | All tests; or all but 13 long stories, 20 of 24 batches of random failovers, and four scripts that test the page | The second. The plain build runs them all, and so does `make sanitize`. |

**What went wrong.**
- The scripts first got no labels, because ctest reads a folder's included files before its tests. The schedule now has a folder of its own.
- Pinning to one core turned a race in `OutOfFileDescriptors…` into 20 failures of 20. UBSan needs a pipe for each new type, and the server had not yet freed its first connection.
- The logs that failed tests now keep showed at once that `slow_relay`'s relay had not started under ASan, and then that it sometimes got no video at all.

**What is left.** The aim is 15 minutes. The load during the real-time pass was only 6 to 11, so the claims of 2, 3, 8 and 12 cores are about three times too wide.
Halving them should save five minutes, but needs repeated runs to show that nothing starves. The simulation of 10,000 viewers should begin first.

## With a ladder

A count of each script's CPU, in steps of 2 s, showed a mean of at most 2.0 cores and a peak of 4.0. So the claims of 12 and 8 cores became 7 and 4.
The ladder's new scripts took that gain back: on a busy machine, the plain real-time tests alone took 412 s, and the sanitized ones 321 s.

`nice` did not protect real-time tests from compilers in other terminals, because Linux shares the CPU among autogroups first.

The sanitized scenario tests found two faults that the plain build passed over: the auction read past its last place when a neighbor returned to a rung,
and a lane was paused after it had lost its order.

## Fewer sanitized scripts

At 00ecd090 the real-time pass took 600 s. Its 59 sanitized scripts took 2,101 of its 6,510 test-seconds, and each repeats a plain script.
So the rule is turned round: a script runs under the sanitizers in CI only if it is on a list, which has 25.
The CDN fallback, `export --site` and the backup edge are among what they leave out. A new script then costs one run, not two. `make sanitize` runs them all. No limit, seed or workload changed.
Each run of a real-time test is also a chance of a failure by luck, and that weighed in the choice.

## Failures by chance

The plain real-time pass ran 12 times in a row on a machine at a load of over 100, on changing code. Three runs had one failure each: `watch_page` and `page_menus`
([a held-up thread](held-up-thread.md)), and `hls_ladder` ([Chromium's HLS start](chromium-hls-start.md)). The first was probably a stalled disk, so `make test` now calls `sync` before that pass.
Load does not find everything: [`bbr_20ms`](short-buffers.md) failed only on a quiet machine.

In the next full run `tracker_bench` crashed. Its sockets take datagrams for every loopback address, and it used that address as an index. So one stray datagram,
sent to an earlier owner of the port, was enough. Injected strays crashed both tracker benchmarks, and now crash neither.

The full run after that failed `safety_net`: a named relay that was restarted got no video for 30 s, so the viewer that it should displace was never shed. **The cause was not found.**
Over 200 further restarts passed. At the story's 1,900 kbit/s, one lane of the origin has at times only one of the two places that the story needs, and at 2,050 it has both.
That looked like the cause, but at 1,700 and 1,800 the viewer was shed in 32 of 32 runs. So the story is unchanged.
