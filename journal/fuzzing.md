# A search that CI repeats

**Problem.** CI gave each fuzzer 10 s from an empty corpus, with a fresh seed. A real overflow in `kept` passed the author's run and failed CI's, which refused all the work.

| Question | Options | Choice |
| --- | --- | --- |
| The seed | Fresh; fixed; a hash of `src` and `fuzz` | The hash. A fixed seed would make one search for ever, and a fresh one cannot be tried first. A change of documents or tests keeps the search. |
| The extent | Seconds; runs | Runs: a quarter of what each made in 41 s on one busy core. From the corpus, they take 1 to 31 s. |
| The corpus | A file for each input; a line for each | Lines. 40 s of each fuzzer, reduced to a cover of the edges, are 1,534 inputs and 574 kB in 34 files. They are handed over as a list, since a folder's order differs between disks. |

With `-reload=0` and without address randomization, two runs ended with the same coverage and corpus for 31 of 34 fuzzers. `address`, `kept` and `tracker_message` differed. That is not traced.
The input that broke `kept` was not kept by CI, so `crashes/` lacks it.

## Earlier long runs

One core each, at the lowest priority on a busy 32-core AMD EPYC VM, from an empty corpus.

| Fuzzer | Commit | Runs | Found |
| --- | --- | --- | --- |
| `address` | b56abfd | 592,422,677 | nothing |
| `rtmp` | b56abfd | 13,865,888 | nothing |
| `cutter` | b56abfd | 5,052,859 | nothing. It has dated its input only since, and has run so for just 150 s (336,244 runs, at 9810299). |
| `archive` | b56abfd | 16,341,052 | after 19 minutes, a forged record (see below) |
| `archive`, again from that corpus | 1e50517 | 14,582,900 | nothing |
| `archive`, new format, media unrestricted | d3df834 | 18,346,258 | nothing |
| `link_datagram` | 253389a | 759,751,949 | nothing |
| `links` | 253389a | 293,498 | nothing |
| `tracker_message` | 253389a | 131,117,878 | nothing |
| `event_link` | 9810299 | 27,390,348 | nothing |
| `wire` | 9810299 | 126,352,435 | nothing |
| `tracker` | 9810299 | 244,612 | nothing |
| `mesh` | 9810299 | 16,339 | nothing, but so few runs are a shallow search |

`archive` learned a CRC by watching comparisons, put a whole record into a segment's media, and then damaged the header before
it. The reader took the forgery for a record. [The format was changed](archive.md), and the fuzzer's media may now be
any bytes, or a ready-made record for its very place.

With the check of a segment's signature taken out, `mesh` found a wrong byte played within 100 runs. With both checks against an old end taken out, it ended a viewer early within 1,000. With them, 2,157 runs in 25 minutes found nothing.
