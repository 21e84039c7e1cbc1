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

## Pools of cores, and a cache for lint

**Problem.** At 2f768ab7 `.ci/run` took 2,156 s. A count of each real-time test's CPU, with eight tests at a time on eight cores of a busy machine, gave:

| Plain real-time tests | Count | Seconds | Core-seconds claimed | Core-seconds used |
| --- | --- | --- | --- | --- |
| Scripts and benchmarks | 119 | 4,676 | 13,668 | 2,246 |
| All others | 335 | 600 | 1,562 | 109 |

The count misses processes that nobody waits for, such as some of Chromium's. All 454 passed in that run, each script in a network namespace and with its folders on a tmpfs.

| Question | Options | Choice |
| --- | --- | --- |
| Sharing cores | One core of its own for each script; two; no pinning; pools of eight cores with eight slots | Pools. A script's bursts, such as Chromium's start or encoding a clip, need several cores for a moment, so one is too few and two mostly idle. Without pinning, x264 and `mixcast edge` size themselves by the machine, and one burst reaches every test. Only pools were run. |
| clang-tidy | Hash the preprocessed text; hash the files that clang-tidy itself read | The second, which needs no second compiler and also sees comments and unexpanded macros. Two units took 27 s, and 0.6 s the next time. A cold run of all 870 files took about 28 minutes on five busy cores. |
| The simulation of 10,000 | 32 threads beside everything; 12 threads, with all else `nice` | The second. Its threads meet every 5 ms, so one that waits for a core stops all. |
| One clang build for sanitizers and fuzzers | | Not built. The fuzzers' build has only 534 objects, and the tests would lose g++'s sanitizers, which check the compiler that we ship with. |

No test's limit or seed changed. A tmpfs is kinder than a disk, as a second reader noted, so four scripts and `OriginRestart` stay on one.

**What went wrong.** Eight branches at once each rebuilt every test program, and linked the lab with LTO, before each merge. A change of `tracking/messages.h` recompiles about 750 objects,
and nothing was merged for half an hour. Linking the lab by lld without LTO takes 0.4 s. Merging first and building main once was much quicker.
A queue for compile slots between ccache and the compiler let a file change after it was hashed, and the cache then served a wrong object to every checkout.
