# The loader and the fan's line

**Problem.** A player with the loader did worse than one without it: it [stalled on a narrowing line](bugs/loader-stalled-on-a-narrowing-line.md), [waited for dead servers](bugs/loader-waited-for-dead-servers.md) and [never climbed again](bugs/loader-kept-the-lowest-quality.md).
The figures are single runs of real Chromiums, with variants of 490 and 190 kbit/s in segments of 2 s, on a machine at a load of 40 to 60 on 32 cores.

## When to leave

The line falls from 20 Mbit/s to 450 kbit/s. The picture stood, in 45 s:

| Rule | hls.js |
| --- | --- |
| Never leave | 17 to 22 s |
| Leave when the mesh falters and the CDN is slow; return after 5 s | 4.0 s and 3.1 s |
| The same, but return only with a buffer, and late if the line has no room for both | 0 s |

The second row's stalls all came after the return: the viewer joined with 2 s of buffer, beside a fetch of the higher variant.

Leaving whenever the mesh falters was not tried. One parent's hiccup would send all its children away, and theirs after them. A slow CDN is the evidence that the fault is this fan's line.

Shaka, on a line of 600 kbit/s, kept the higher variant and used 90% of the line. The viewer joined, left again, and the picture still stood, since the viewer's code went on downloading.
So leaving now ends that download, and a line that is two thirds full is not joined at all. That also keeps out fans whose CDN is only far away. To admit only lines with room for both streams would have kept out many more.

On that line with the lower variant, the viewer then failed to join within 60 s in 2 of 8 runs. Its code takes about 12 s there, so it made way each time and began the download anew.
The code now comes in parts first, between the player's fetches, as on the watch page. In six runs the mesh then served alone after 32 to 44 s, without a stall, and the climb below took 25 to 27 s.

## How the player learns of a wider line

The line rises from 600 kbit/s to 20 Mbit/s.

| Rule | hls.js shows the higher variant after |
| --- | --- |
| Repeat the last reading for ever | Never |
| A whole segment from the CDN every 20 s | 49 s, by its buffer |
| The same, and a fetch beside the mesh counts as up to twice as fast, within the last reading without it | 37 s |

A wrong guess was that one quick fetch would do. hls.js weighs a reading by its duration, so each segment of 48 kB adds only 30 kbit/s to its estimate, however quick it was.
What counts is where the estimate starts, and the mesh's own traffic had pressed it from 570 to 250 kbit/s.

A reading every 10 s would climb 5 s sooner on average, and take twice as much from the CDN. A short range would be cheaper, but on a long path it measures TCP's slow start.

**Cost.** A fan whom the line keeps below the highest rung takes one segment in 20 s from the CDN, about 9% with segments of 2 s. A fan who chose a low quality on a wide line pays nothing.

**What remains.** A wait for the mesh uses about one segment of the buffer, which the plain player has when the line narrows. And a climb comes up to 20 s later.
