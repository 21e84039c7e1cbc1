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

## The browser tests on a shared host

**Problem.** `page_ladder_firefox` lost about a second of pictures in 3 of 7 runs, and ten more scripts had each failed once under load.

The machine is a virtual one, and its host takes cores away when it is busy. By `/proc/stat`, in steps of 5 s, the host took 1.3 cores in the mean while 8 to 16 were wanted, 2.6 at 16 to 24, and 7.5 above that.
So each run below was counted by the share that was taken from its own five cores. Two or three tests shared those, with compilers at times, on code that changed between runs.

| Failures of runs, with this much taken | Under 10% | 10 to 29% | 30 to 56% |
| --- | --- | --- | --- |
| `page_ladder_firefox` | 0 of 3 | | 4 of 8 |
| `page_ladder_mesh` | 0 of 1 | 0 of 2 | 7 of 7 |
| `page_ladder_stream` | 0 of 2 | 0 of 1 | 4 of 6 |
| `page_ladder_faults` | | 1 of 3 | 5 of 5 |
| `page_menus` | 0 of 5 | 1 of 3 | 2 of 3 |
| `offices` | 0 of 3 | | 0 of 6 |
| `carry` | 0 of 1 | 0 of 1 | 0 of 6 |
| `embed` | 0 of 2 | | 0 of 4 |
| `demo` | 0 of 1 | 0 of 1 | 0 of 3 |
| `edge` | | 0 of 1 | 0 of 4 |
| `edge_fleet` | | 0 of 2 | 0 of 3 |
| `rewind_failover` | | 0 of 3 | 0 of 2 |
| `source_to_screen` | | 0 of 2 | 0 of 2 |
| `event_ledger` | | | 0 of 3 |
| `way_out` | | | 0 of 2 |

Four runs are left out, during which the kernel's lock on network devices was stuck. One of those failed. The runs under 10% are few, and all older than the last changes of the mesh.
So the first five scripts now run alone, which costs about four minutes. The count that led to this, in 2c960be1's message, has one of the runs that are left out here.

### Pictures

The player dropped all undecoded pictures at a keyframe if over 15 were waiting, as a sign of a slow machine. But a thread that was held up for half a second hands the decoder as many at once.
Now the backlog must last 0.5 s, or be over 60. It was no regression. In Firefox, with eight busy loops of 0.7 s on the page's thread and 19 to 42% taken:

| | Gaps among the decoded pictures |
| --- | --- |
| 2f768ab7 | 10 |
| Before | 11 |
| After, with the cheaper taps | 2, 1 and 0 |

The test's own taps read each picture twice as RGB. Drawing and reading took 5.2 s of every 10 on Firefox's thread, against 2.1 without taps, and 2.5 with the cheaper ones (one run each, and the last with less taken).
The rule and the taps were not measured apart in a browser. The rule has a test on virtual time in `good_guest`. We also suspected the driver's polling, but it took under 5% of the thread.

### What still fails on a slow machine

- **Audio has holes although its data has come.** Up to 50 frames waited in Chromium's `AudioDecoder`, and nothing was scheduled for up to 1.8 s. It seems to need a turn of the page's thread for each frame of 21 ms.
  With 38% taken, that thread was 72% busy: 21 points in the browser itself, 15 in `drawImage` without a GPU, and about 7 in the taps.
- **We first blamed long stops of a core.** A process on each core that woke every 10 ms was late by over 100 ms once in the first eight minutes. The host slows the cores evenly.
- **`page_ladder_mesh` lost 11 to 32 pictures at its step down** in three runs with 36 to 41% taken, probably because it noticed the fall late. In five logged runs the page asked for the lower rung after 0.53 to 0.58 s four times, and after 1.35 s once.
  The test narrows the line while the viewer is 2.45 s behind. Simulated, that loses nothing at any of 20 moments, and neither does 2.2 s. At 1.9 s, 1 of 10 loses.

### The other old failures

| Script | Cause |
| --- | --- |
| `rewind_failover` | It lacked 20 pictures up to a keyframe, which fits the old rule for a slow machine. |
| `event_ledger` | By the archive's notes, the primary lost a starved etcd for 1.5 s just as its partner stopped. So End rightly stayed 202. |
| `way_out` | The program could not be run (`EACCES`), probably because it was being linked. |
| `demo`, `edge`, `edge_fleet`, `embed`, `source_to_screen` | Not reproduced, and not traced. |
| Firefox does not reach the mesh in 40 s | Seen once after 37a3bd13, and once in 2f768ab7. Not traced. 49 of 49 further starts took under 9 s. |

**Next.** Decode audio in a worker, and play it from an AudioWorklet. Count the first five scripts again on an idle machine.
`playsFromMesh` also accepts "0 supplying you", so it should ask for at least one.

## A fuzzer's find, and five slots

A full run failed in `kept_fuzzer`, as far as can be told from the end of its output: here that fuzzer passed one run of 10 s, and failed both of 60 s. It was a real overflow: the mark of a loss of unknown extent reaches from the earliest time to the latest.
Every fuzzer then ran for at least 60 s from an empty corpus, and that one five times, with no other find.

With eight slots a pool, 12 of 951 real-time tests failed in one pass of 521 s, while the host took 6 to 15 of the 32 cores. Eight of them, all but the browsers' and `SharedUplink`, passed when run by themselves.
In `ingest`, viewers had skipped segments that they had decoded in time, after standing still for 0.4 to 0.7 s. Pools now have five slots. That makes the pass longer, so the aim of 15 minutes is given up for fewer failures by chance.

With five slots, and the five tests of an unbroken ladder alone, all 960 passed in one pass of 1,019 s. Before it, a cold `.ci/run` on the same programs, with up to half of the CPU stolen, took 36 minutes for all that comes first.
It failed only by one story's limit on wall time ([changed-tests-9.md](changed-tests-9.md)). Three passes in a row were not made.

## Cores of their own

With five slots, `carry_peers` then failed in CI, beside sanitized servers in its pool. A review traced most such failures to the product, but crowding decided whether a run showed them.

| Question | Options | Choice |
| --- | --- | --- |
| A browser's cores | Two or three of five slots in eight cores; four cores alone; eight alone | Eight alone, also for shaped lines and real meshes. Four would save about five minutes, but are no more than a script's peak, and could not be tried on a quiet machine. |
| Other real-time tests | | Two of eight slots, and four for heavy or sanitized scripts. None has less than before. |
| The five tests of an unbroken ladder | Alone on the machine; alone in a pool | A pool. With them, at most four browser tests run at once. |
| Ports | One loopback for the C++ tests | A network for each real-time test. All 425 that are no scripts passed so. `past.*` and `lab.Tunnel` have real threads and sockets, and are now among them. |
| The disk | | The tests that meet a real fsync run one after another. |
| A stage that fails | Stop; go on | Go on, so that one run shows every fault. |

[The fuzzers](fuzzing.md) now make a search that can be run beforehand. Not built: pinned browsers, since Debian keeps only its latest; and builds, simulations and virtual tests in turn.

The first run so was cold, and shared the machine with other builds, at a load of up to 210. It was stopped after 26 minutes, when the sanitized tests had just been built.
One test had failed: `link.Noise.SendsTheVeryBytes…`, whose vector has the protocol's version in its prologue and had not been made anew for version 8.
With warm caches and nothing else running, 2a624885 passed in one piece in 33 minutes: 13 for the builds, simulations and 5,733 tests on virtual time, 1 for the fuzzers, and 19 for 1,171 real-time tests.
