# The guard starved the only path

**Found by** a test of the mesh on real processes.

**How it showed.** Somebody uploaded a file on the origin's line of 8 Mbit/s, beside two edges' 2.5 each, and every viewer missed 20 to 55% of the video.
A fan's own download cost a viewer whose only neighbor was a server up to half. After a dip of the origin's line to 1 Mbit/s for 8 s, video was missing for 9 to 11 s more.

**Cause.** A guard paced its link to the limit, evicted the lanes beyond it, and offered no lanes or repairs, whether or not the receiver had another supplier.
It told its own uplink from the middle only with four links, and a receiver told its own downlink only with a neighbor at another address. A limit grew back by 3% a second.

**Fix.** A guard holds nothing back. It marks the grants beyond its limit, and the receiver moves those lanes if anybody else offers them. Feeders and named relays are never asked.
A wrong guess about whose queue it is now costs a move at most. [The decision](../guard.md#lanes-move-and-nothing-is-held-back) has the options and the numbers.

**Test.** `SharedLine.*` run whole meshes beside CUBIC on virtual time. `GuardedLink.AsksItsLanesToMove…` keeps all six lanes granted while every report tells of an overflow, as in a dip.

**Cost.** On an only path, TCP gets what the stream leaves: 28% of that line of 8 Mbit/s, where it had 57%.
