# A crowd was kept out of a mesh that had room

All figures are simulated.

**Problem.** Joiners of a crowd were told to retry, and some did not play for over 15 s. The arena's audience of 70 grew to 280 in 5 s, at one edge of 63 Mbit/s and an origin of 40.
The edge's trace showed a shard that stood at 224 viewers for ten seconds with a room of 0, while it sent only 50 Mbit/s and its viewers' uplinks were mostly idle.

**Cause.** A shard admitted a joiner only if the edge itself could send it the lowest rung. Four of five joiners need nothing from the edge after their first seconds, and many bring upload.
Those who were refused went to the origin's own mesh, apart from the upload that could have fed them.

| Rule | Broke promise 3, seeds 1 and 2 | Bad minutes |
| --- | --- | --- |
| Before | 42, 8 | 61%, 19% |
| A shard also admits while its viewers have places | 0, 11 | 20%, 21% |
| The same, and a full edge sends viewers behind a symmetric NAT back to the link's trackers | 0, 4 | 19%, 11% |

- **The first rule alone moved the fault.** Cell phones now got into a shard whose edge had nothing left, and no viewer could reach them. Before, the origin had taken them.
  A browser does not know that it is captive until it has failed to reach others, so the shard cannot refuse it at the door.
- **Places are counted two ways.** The sum of the uplinks misses an audience that has not been asked for much, since a tab finds its upload only as it is wanted. The sum of spare lanes misses what a step down would free.
- **Retries remain**, 31 to 43% here. 210 HTTP streams of 4 s each do not fit in 63 Mbit/s, so most of this crowd starts from the mesh.
