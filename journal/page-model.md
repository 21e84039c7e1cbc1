# The watch page in the simulator

**Problem.** Simulated browsers had no page to load, no HTTP stream and servers without CPU. So `arena.toml` could not run, and its starts were those of a program that no fan uses.

| Option | Verdict |
| --- | --- |
| A formula for HTTPS: two RTTs, slow start, the downlink's rate | Not built. It shares no buffer with the mesh, and most faults found below are collisions of the two |
| Run the real JavaScript for each viewer | Not built. It takes about a quarter of a core a viewer under Node, and does not replay |
| **TCP packet by packet, the real `StreamSite`, and a C++ port of `web/stream`** | Chosen. The page's rules are now written twice, and can drift. Its C++ parts (`StreamBacking`, `EdgeWatch`) are shared |

The model has not been compared with a real Chromium on the same link. Its constants for script time and CPU come from earlier measurements of the real programs.

## What it showed at once

All simulated, one run each.

- **The start took 2.8 s at the median, though a first picture came after 0.9 s.** The page played a keyframe as soon as it was whole. Slow start brought the next frames
  90 to 290 ms later, which is a glitch, so the start counted from the next keyframe. With 300 ms of video in hand first, the median was 0.96 s. Real tests had missed it, since their keyframes are light.
- A cushion only for keyframes over 50 kB did nothing in a ladder (2.7 s), where a keyframe spans many small segments.
- **The origin sent 40% of all bytes** in the arena with 600 viewers. Shards had no room, so most viewers fell back on the origin's 1 Gbit/s. With 30 Mbit/s there, which is
  nearer a large event's share, 55% of joiners were told to retry. See [lending](lending.md).

## Wrong guess

The simulator was first run on six threads at idle priority. Its threads wait for each other every few simulated milliseconds, so on a busy machine several runs on two threads each finish sooner.
