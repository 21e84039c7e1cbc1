# Late or unordered packets took seats without a bound

**Showed.** Whoever had once had a seat got it back with any coded packet, even if none was free. One order seated a host for as long as it sent packets, or withheld its echo.

**Cause.** Seats counted what arrived, which is not ours to decide.

**Fix.** A lapsed seat is given back only while fewer than 20 are held, and only within 5.15 s of the last order. Coded packets from a host without a seat are dropped.
So a viewer sends to and takes from at most 20 hosts.

No fix can bound what *arrives*: a datagram that has left cannot be recalled, and a path may hold it for any time. A viewer that waited for the longest such time could never replace a
crashed supplier. `neighbors_max` counts arrivals, so it still rests on honest neighbors, and on paths that hold nothing back for over 2 s.

**Test.** `Seats.LatePacketsOfFormerNeighbors...`, `Fetching.OneOrderDoesNotSeatAHost...`. `Pests.PacketsThatNobodyOrdered...` is expected to fail: it counts 42 hosts, and breaks no promise (simulated).

**Found by.** Reading.

**Cost.** None known.
