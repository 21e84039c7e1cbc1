# An export encodes anew what it cannot copy

## The problem

Two groups of faults had one cause: the export could only copy.

| Fault | Shown on the programs of 2f768ab7 |
| --- | --- |
| Each server of a pair lost packets, in adjacent keyframe intervals. | The source was whole. The transcoded rung had 29 flawed pictures, and its export exited 0. |
| A UDP input stalled for 2.3 s. | The rung lacked 58 pictures that the source had, and its export failed. |
| The source had under 10 pictures a second. | The rungs were left out. |
| An excerpt of open GOPs went into an MP4. | Chromium decoded 0 of 152 pictures, and the export exited 0. |
| A site had AC-3, Opus or LATM. | It did not start, or was silent. The export warned. |
| The pixels changed their shape. | An MP4 or MKV was stretched. |

The joiner had three rules that tried to tell which server's rung was better, and the last of them had brought on the first fault.
The opening of a late top rung was spliced to open GOPs by editing SPS bits, which the standard does not allow.

## Transcoded rungs

Only the source is the recording. A rung can always be made of it again, so it needs no proof.

| Option | Outcome |
| --- | --- |
| A fourth rule in the joiner | Not built. No choice of takes helps if both had damage in one interval, or if there is only one server. |
| The joiner drops the rung around each seam, so that "short" is the only rule | Not built. Stdout would lose a keyframe interval at each ordinary failover. |
| Transcode again inside the stream, before all outputs | Not built. An export reads its stream three or four times, `--rung source` would pay for rungs that it leaves out, and stdout would no longer be what was published. |
| Always transcode the whole rung | Not built. Hours for a match that has one bad second. |
| **The joiner marks its seams, and the plan of a file or site replaces intervals** | Chosen. |

An interval is made again if the rung has fewer pictures in it than the source, or if the source changes takes in it or at either end. The second test needs no knowledge of damage: without a seam, the exported source
is the very input that the server transcoded. Across a keyframe that is no IDR picture, the neighbor counts too.

For stdout the joiner keeps one rule of 50 lines: an interval's rung comes from the take to which the source changes first. That alone mends the first fault above. It replaces `judge_rungs`, `has_better_rungs_than`, `cut_behind_skip` and `rung_cut.cpp`.

Nothing stores a rung's height or bitrate. The height is that of its nearest pictures, or else its name's. The bitrate is capped at its own busiest interval's. The other settings are the live transcoder's, so that the parameter sets stay alike.

## Files that play

One rule: new pictures begin with an IDR picture, and copying resumes only at one.

| Option | Outcome |
| --- | --- |
| Drop an open GOP's leading pictures | Not built. [An earlier review](bugs/file-omitted-its-opening.md) had found that a strict decoder fails at a B-pyramid all the same. |
| Encode the whole track in every such case | Not built. A top rung that begins 1 s late would cost the match its original pictures. |
| Decode the copy first, and encode only if that fails | Not built. It would spare intra refresh, but FFmpeg's verdict is not every player's. |
| **Encode up to the next IDR picture** | Chosen. It replaces `enlarger.cpp` and `open_gop.cpp`. |

The pixels' shape comes from FFmpeg, which is asked once for each distinct header, and only if there are two or something is encoded anyway. Reading it ourselves would need all of HEVC's SPS.

## What trying it in Chromium found

| Input of a lone server | The MP4 in Chromium, with only the rules above | Now |
| --- | --- | --- |
| Three pictures lack three TS packets each | Stops with a decoding error after 93 of 300 pictures. The export warns of the loss, and exits 0. | Those keyframe intervals are encoded anew. |
| Whole pictures are missing for 0.3 or 1.4 s | Plays | Encoded anew as well: a missing reference picture can be an error too. |
| Open GOPs from an IDR picture on, and a seek to 5 s | Stops with a decoding error | Unchanged in a file. A site is encoded anew. |

The last is a trade: mending it would encode every whole recording of such an encoder, and the file is also what editors get. Only browsers play a site, so there it is mended.

A new encoder makes the counters jump too, and the reader calls the picture before it damaged. That must not cost every reconnect an exact interval. So a loss counts only inside a picture, behind a packet without stuffing, or before a picture that is no keyframe.

Sound had its own way to be encoded, inside the muxing command of a file, with a filter graph that interleaved the layouts. Files and sites now share one: an FFmpeg for each stretch of one format. That also lets a file's sound change its codec, which was refused.

Intra refresh has keyframes that are no IDR pictures, so a cut of it is encoded anew. FFmpeg withholds its pictures until one sweep is complete, and the export then failed for want of them, where the release had copied them.
Excusing the missing pictures would have left sound without a picture. The decoder now shows them as a player does, filling in (`-flags2 +showall`): 51 of 51 pictures, for 49.

Stdout without `--rung` is not mended like a file. It is the one output that has the published bytes, which is what viewers got, and other programs compare it with them.

## Results

| Case | Before | After |
| --- | --- | --- |
| Losses in adjacent intervals (real servers) | 29 flawed pictures | 0 of 540 |
| Excerpt of open GOPs (Chromium) | 0 of 152 decoded | 150 of 150; the two leading pictures need an earlier GOP |
| Site with AC-3 (Chromium) | did not start | 8.0 of 8 s, with sound |

On real servers with `--transcode`, one run each: two pictures a second; a crash of the input process; a crash and a stop of the server; a UDP encoder's restart; a gap of 1.4 s; and a failover by RTMP and by SRT.
Each time the rung exported with exit 0, had the pictures of the source's MP4, and had no flaw that the source lacked. After the gap, FFmpeg decoded 317 of the 319 pictures that had come.

`recording.TranscodedRung.*` and `recording.OddEncoders.*` decode each result strictly and compare each picture with what was sent. `product.exports_play` uses Chromium.

## Costs

- In a file or a site, the good pictures of a keyframe interval with a loss are no longer the encoder's bytes.
- Open GOPs that never have an IDR picture, and MPEG-2, are encoded to the end where they used to be copied behind an enlarged opening. An excerpt as `.ts` is still the encoder's bytes.
- An export of a transcoded rung now needs FFmpeg more often, since a transcoder usually misses the first interval.
- Each track that has such places costs one more reading of the recording, as far as the last of them.

## Wrong guesses

- A replaced interval first took the place of the rung's groups that *began* inside it. A rung whose timestamps were rounded began just before, and came twice. Two RTMP takes can round so too, so overlap counts now.
- A clip's `keyframe` flag seemed to tell whether a seam lies at a keyframe. A clip may begin with the tables before it, so the packets are asked.
