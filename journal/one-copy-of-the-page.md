# One copy of the page's rules

**Problem.** The page's rules were written in JavaScript, and again in C++ for the simulator and the lab's real clients. 15 of 32 commits to `web/stream` also changed the copy.
A test compared the two splicers and the two choices of rung, and nothing compared the rest. Reading them side by side showed that the lab measured another page than fans ran:

| The real page | The lab's copy |
| --- | --- |
| Sends `confined=1` after 4 s without a viewer in reach | Never did |
| Knows a chosen rung, a hidden tab, a refused ticket and a 404 | Knew none |
| Goes on across a failover if the next picture follows, and drops repeats | Broke off at every jump in the numbers |
| When the line is back, forgives only edges that were silent | Forgave full ones too |
| Keeps a phone's longer delay only once its viewer runs | From the start |
| Has 40 kB | 32 kB |

They are now `src/protocol/delivery`, with the real page's behavior in each case. The 95 stories of `page_stream`, `page_rungs`, `page_buffer`, `page_recovery` and `page_clock` run
unchanged against the WebAssembly module. Two failed at first: one since the C++ had a generator of its own where the story fixes `Math.random`, and one since `follow()` had become asynchronous. The code was changed, not they.

## How does the module reach the page?

The plan was to preload it beside the page, since a page of over 43 kB takes a third round trip of slow start. Five ways were built.

A copy of `bench/first_picture.mjs` served each from a folder of its own through nginx, and took them in turn. Real Chromium, an RTT of 80 ms, 20 Mbit/s and 0.5% loss; nine joins each, on three cores of a machine at a load of 50 to 90.
The time to the first picture in ms: the median, and the range. Loss and load only add, so the least is the steadiest figure.

| | HTTP/1.1, one host | HTTP/2, one host | HTTP/1.1, the stream from an edge |
| --- | --- | --- | --- |
| Rules in JavaScript, 40 kB | 649 (571 to 1,007) | 595 (578 to 696) | 850 (836 to 1,227) |
| A file, fetched after the stream's request | 776 (700 to 988) | 698 (583 to 822) | 901 (791 to 1,079) |
| The same, with a second connection opened early | 763 (726 to 908) | 691 (593 to 865) | 884 (820 to 1,136) |
| A file, preloaded by the page's first bytes | 683 (667 to 774) | 577 (547 to 661) | 835 (788 to 1,245) |
| In the page, before the script | 631 (590 to 699) | 621 (599 to 852) | 865 (848 to 1,078) |
| **In the page, behind the script**, 54 kB | **587** (566 to 858) | **590** (560 to 768) | 953 (813 to 1,301) |

The last cell was bad, and other tests had begun on those cores meanwhile. With fifteen joins each of the final page: 843 ms before (813 to 1,204), and 840 after (807 to 928).
With a ladder on a line of 2 Mbit/s: 981 (921 to 1,279), and 939 (918 to 1,035).

`bench/first_picture.mjs` itself, on the programs of 2f768ab7 and the new ones in turn, three rounds of five joins:

| `broadcast`'s own server | Before | After |
| --- | --- | --- |
| HTTPS | 620 (599 to 727) | 601 (570 to 895) |
| Plain HTTP | 1,038 (946 to 1,249) | 957 (935 to 1,216) |

In an earlier run, simulations shared the cores in two of the new programs' three rounds. Its medians on HTTPS were 636, 625 and 629 before, and 788, 599 and 710 after.

Preloading loses a round trip on HTTP/1.1, which is all that our own servers speak. The likely reason is that the module takes the warm connection, and the stream gets a cold one.
The tail costs nothing that shows. The script runs and asks while it is on its way, and it widens the window that the stream then inherits.
It also has no failure of its own: no request that can be lost, and no cached page that meets a module of another version. Its price is 14 kB more for each joiner, who costs a server about 1 MB.

## Without WebAssembly

The plan gave such a browser HLS. Firefox has no HLS of its own, many events offer none, it is not verified, and the manual promises the stream. So the build translates the module into a script
with Binaryen's `wasm2js`. It has 23 kB, and is fetched only where compiling fails, as under a host's policy without `'wasm-unsafe-eval'`. `product.page_without_wasm` runs 46 of the stories on it.
Such a page starts later by that request, which was not measured.

## Size

The module has 13.1 kB gzipped, and 17.5 as base64. An estimate from the lab's copy had been 20.

- Media never enters it. A `Clip` has a `Cargo`, whose destructor tells the driver to let go.
- URLs, JSON and signatures stay with the drivers. The query is built inside, since that is where the copies had differed.
- It has no `fmt`, `std::function`, map or deque, and an allocator of 30 lines. So the lab traces what the rules do, and they do not.
- It calls a `Driver` in place of returning its decisions, as `Switchboard` does. A queue of variants would have been nearer to the rest of the core, and was not tried.
- Linked as a command, it kept the C library's `stderr` and three imports for it. As a reactor it has none.

## What is left

- `web/stream/supply.js` knows the first request's options, since it asks before the rules are there. If the two differ the request is made again, and every story that counts requests fails.
- When to load the viewer is one condition in `web/index.js`, and one in `lab/sim/web/page.cpp`.
- `Continuity` does for the page what `SkipFinder` and `RepeatFilter` do for a viewer.
- The stream and the mesh still choose their rungs apart. All that the page knows of its downlink is `Supply::bandwidth()` and the one cap in `RungChoice`, which the viewer's ceiling feeds.
  The other direction is missing: nothing hands that bandwidth to `RungChooser::note_downlink`.
- While its viewer's `is_stuck` flickers, a page opens and closes streams every 100 ms, since the mesh need not prove itself until an edge has answered (seen in a simulated full edge).
