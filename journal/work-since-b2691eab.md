# What landed of the work since b2691eab

**Problem.** CI had refused that work twice, for an overflow in `kept_fuzzer` and for `product.carry_peers`. It was kept only as a tree, so it is one commit of 500 files.
From here on only fixes and speed are taken. So each addition was held against the promises.

| Part | Mends | Choice |
| --- | --- | --- |
| Viewers behind one line feed each other, and `edge --in-house` | Promise 3 and 4 for a campus, an open bug of b2691eab ([offices](sites.md)). A campus that joins all at once needs the edge. | Kept |
| The report's table of what each site saved | Nothing | Taken out, as `unlanded/report-of-sites.patch`. Three checks of that table went with it. |
| The report's `complete` | A server that had been away reported half without a sign | Kept |
| [Packed segments](packing.md), [the edge's ciphers and lobby](edge-speed.md), [bridging](bridging.md) | Speed | Kept |

The wire had changed [under version 7](bugs/wire-changed-under-its-version.md).
