# One archive, joined by timestamps

**Problem.** An outside audit of b8c97ae, with real processes, found four faults with two causes.

- The splice looked for the predecessor's last 1,024 bytes of video. At a constant bitrate x264 pads frames with 0xFF, which matches anywhere,
  so each takeover lost about 15 frames for good. Our own tests had used noise for pictures.
- Own segments and copies were two archives. Retention ate the newest 21 s in one folder while the other kept older ones. Numbering
  forgot the terms in the copies, and fell by 10¹¹. And export let a term replace all of its predecessor from the seam on, so it lacked 15 s that
  everyone had watched, and exited 0.

Options without figures were only reasoned.

| To find the same moment in two inputs | |
| --- | --- |
| A longer fingerprint, or one without filler | A still picture is the same for minutes. |
| Births | They differ by as much as the inputs do: up to 2 s. Only two encoders are joined so. |
| Equal timestamps alone | Each RTMP connection counts from its own start. |
| Rewriting a successor's timestamps | What is published would no longer be the input. |
| **Timestamps, at an offset that the pictures confirm** | Zero is tried, and each offset at which a frame looks the same. Among several, the sound decides. |

| To know that something is missing | |
| --- | --- |
| A jump in numbers | Restarts and takeovers jump too. |
| A jump in timestamps | An encoder that pauses loses nothing that was published. |
| A flag on a run's first segment | It does not show a run's lost end. |
| **Each segment names the one that it follows** | One bit in most records, and six bytes in a run's first. |

No link shows that the archive's own end is missing, so a server that may be behind says so in a file. A lost beginning is named but is no
failure, since retention makes one. A lone origin's old disk only warns on stdout's export, which the contract defines as "the stored stream".

An export now reads the archive twice. An hour of synthetic 2.5 Mbit/s (1.1 GB, in the page cache) took 4.7 and 4.9 s and 77 MB, against 2.8 and 2.7 s and
56 MB at b8c97ae: `mixcast archive export --data DIR >/dev/null`, on a 32-core VM with a load average near 25.

## Wrong guesses

- We gave the bytes with which a term begins inside a frame rules of their own. Three random terms broke them. Those bytes are now the same frame
  as the predecessor's last, and need none.
- We counted two equal pictures as evidence even if both were cut short. In a still picture they are equal anywhere: 55 of 6,000 simulated
  archives of five random terms came out wrong, and none since.
- We took the highest term of any stored segment. A run's first segments were born before its first number, and pass for the next term's. So a
  restarted standby deposed a healthy origin, and 16 frames were lost.

## Left open

With a new timestamp base for each of three random terms, as over RTMP, 260 of 6,000 simulated archives came out wrong, and 484 when terms may also begin at a later
keyframe. Those runs cut most frames into several segments, and end a tenth of the terms within two frames. In those that we traced, two versions shared no whole
frame, so births decided. Usually a part of one frame was doubled or lost, but once 11 frames were.

## A second reader

Of those 260 and 484 archives, 50 and 269 were short, and their exports would have exited 0. An export now fails wherever it leaves out something whose picture it has
not seen in the other version. None of the same archives is silently short any more, at the price that 681 and 857 of the 6,000 fail. The reader also
found that a later term could hide a hole along with the beginning of the run that named it, that an excerpt passed over an unreadable last
chunk, and that b8c97ae would export `previous` as media. It now refuses the new chunks, by their names.

Both cases of exit 0 stand, since the export names them. Of the changed tests, the 21 cases of skew between two servers had been dropped, and
11 of them failed when they were put back: short takes, and chunks of the first format, were doubled or put out of order. The code is mended. The
other tests are as strict as before. Of two encoders the longer version must be exported, as all that was published is owed.
