# A server that is short of CPU

**Problem.** A relay granted what `--upload-kbps` allowed. With 0.8 ms added to each datagram, 1 or 2 of 24 viewers played, where 12 or 13 did
if it was told a rate that it could sustain (real processes).

**Design.** `LoopRate` takes what leaves while the loop stays behind as the server's limit, and `Uplink::capacity()` is the least of that and the line. So the
pacer, the auction and the room for repairs all follow the CPU, with no rule of their own. We did not cut by lag alone: a loop that is merely woken late would
then cut to what it is asked for, evict, be asked for less, and so on to the bottom. For the same reason a cut needs a backlog of 100 ms.

Simulated: a relay whose CPU could serve about 15 of 30 viewers, beside an origin that serves one. It is told 110 Mbit/s or 3 Gbit/s; three shuffles of each.

| How the limit grows back | Viewers with a whole picture | Patchy windows |
| --- | --- | --- |
| Doubling in 4 s, and four times as slowly after each mistake | 11.2 to 14.7 | 0 to 15% |
| Doubling in 30 s, likewise | 11.3 to 13.1 | 8 to 16% |
| **Doubling in 20 s, begun anew by any 100 ms in which the loop falls short** | 15.2 to 15.8 | under 10% |

The wrong guess was that slow growth is safe. It is worse: the server spends ten seconds at about its true limit, where everyone is late, and yet no backlog stands
for 400 ms. Keyframes test the limit every second at no cost, so they now hold the growth back.

**Real processes**, on a busy machine, with the second row's growth: 11 to 13 of 24 played after 18 s in three runs. In two of them all viewers stumbled once
while the relay found its limit, since it had first granted twice as much. After the cut its queue stood at 900 ms for seconds, so an overbooked host now drops
late packets for those whom it has evicted. That rule was not measured alone.

**Not solved.** A server learns its limit only by exceeding it once.
