# More viewers for an edge's core

At 2f768ab7 an edge reached 15% of a core's limit by data channel, and 24% by HTTPS. A profile put the rest down to one system call, one key expansion and several copies for each packet or frame.

One core of a busy Xeon VM, 2.5 Mbit/s, one run each: 450 HTTPS streams took 0.57 cores, and now take 0.18. nginx takes 0.34 for pieces of 100 ms.
A data channel took 0.0039 of a core, and now takes 0.0023.
