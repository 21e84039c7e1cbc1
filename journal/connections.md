# Marking where each encoder begins and ends

## The problem

`mixcast-ingest` knew when an encoder came and went, and the origin saw only one pipe of packets. Three wrong answers followed from that, each shown by a script on real processes:

| What happened | Result at 2f768ab7 | Now |
| --- | --- | --- |
| A UDP encoder restarts at once, from another port | Its first 2 s are dropped, and 30 pictures are decoded from the last encoder's, with exit 0 | 420 of 420 pictures, none flawed |
| The server is held up for 0.4 s in a break, and the next encoder comes 4 s later | 30 of its pictures are dated before it connected | None |
| A UDP sender stalls for 2.3 s, with `--transcode` | The rung lacks 58 pictures | It lacks none |

The export also could not tell an encoder that had finished from a line that had failed.

## How the word travels

| Option | Verdict |
| --- | --- |
| A lock on the pipe, like the other signs (`backlog.h`) | It has no place in the stream. With a backlog, the origin would hear of an encoder minutes before its packets. |
| A second pipe, with byte counts | The transcoder adds bytes, and a crash leaves the two pipes out of step. |
| Frames around all packets | The pipe would no longer be MPEG-TS, and stdin would need a second reader. |
| **A null packet with a signature, a kind and a time** | Chosen. It keeps its place through the spool, the log and the transcoder, none of which know of it. |

The origin takes the marks out, so the archive has the bytes that it had before. An encoder's own packet with that signature is dropped.

## What a mark does

- **Dates.** Nothing after it is older than the connection, and a backlog of the last encoder ends there. A UDP sender's time is the kernel's, since its datagrams may have waited in the socket.
- **Keyframes.** Video is left out up to a keyframe, but only if the timestamps begin anew. We first meant to do so for every connection. But a gateway that reconnects goes on with the same stream,
  and in a pair those pictures can be the only copy, and decodable from the partner's earlier ones.
- **Goodbyes.** An RTMP encoder that closes between two messages counts as having said goodbye, also without an unpublish. A failed line sends no FIN. A killed encoder or proxy does, and cannot be told apart.

## One spool for all inputs

SRT and WHIP each had a spool for one turn, and the transcoder belonged to the turn. UDP's turn ends after 2 s of silence, which ended FFmpeg in the middle of a keyframe interval.
Keeping that turn open instead would have needed a way to hang up on a sender without a connection. Now one spool outlives the turns and owns the transcoder, which ends only when the stream does.
RTMP and UDP gain from it: while the origin is held up, they are read on.

## Slides still cost the rungs, live

FFmpeg holds up to seven pictures, and the source waits for 1 s at most. So under about 10 pictures a second the rungs come too late and close, and viewers get the source. None of these was built:

| Option | Why not |
| --- | --- |
| Write the rungs whenever they come | They would stay open without a switch point. Nobody can join until `RungReferee` refuses them, three keyframes later, which with slides can be minutes. |
| Hold the source for seven pictures, however long | At one picture a second, every viewer would be 7 s later. |
| Flush FFmpeg at each pause | By UDP or SRT a pause may be in the middle of a picture, and the rung would get it flawed. |

The recording does not depend on it, since the export makes a short rung again from the source.

**A spare is no restart.** Keeping a waiting UDP sender's first seconds made the export repeat up to 0.9 s, in silence, when that sender had run beside the first (4 of 6 runs).
Such a sender now starts from its newest datagram. That leaves a gap of about 2 s, as before, which the export reports.
