# One function says "lost", and the input process confirms an End

## The problem

[The mark of a loss](input-that-is-lost.md) existed, but each input had to remember it. Of sixteen messages that began with "lost", five wrote it. So the log and the End disagreed, and each new input could do the same.

## What counts as a loss

`Spool::lose` in `mixcast-ingest` and `Ingest::lose` in the origin log the line and write the mark. A test of the source refuses the word anywhere else on that path. Each old message had to become a loss, or lose the word:

| Message | Now | Why |
| --- | --- | --- |
| SRT's holes, WHIP's packets, HLS segments, a slipped RTMP stream, a late FLV track | A loss | Something proves that it was sent. |
| An encoder broke off or fell silent | A warning | Nothing shows that it had more. Killing the encoder after the match is plain use, and would fail the End. |
| A WHIP publisher left in the middle of a picture | A warning | A browser paces each picture, so it often closes inside one. An End cuts a running encoder off in the same way. |
| The transcoder, an SRT call, the log, or an admission's note failed | A warning | No input is lost by that. |
| A gap in the continuity counters | A warning, as before | A restarted encoder looks the same. |

A limit on the rate of marks was planned, with deferred marks that span several losses. It was dropped: the sources are slow by themselves, WHIP reports every 5 s at most, and losses with no cut between them share a mark.

## The roll call

The origin used to ask the kernel whether the process had a running thread or unread sockets. That finds a starved process, and not one that hangs with its input in memory.

| Option | Verdict |
| --- | --- |
| An order on the control socket | Only inputs on the network have one, and its answers come on another thread of the server. |
| The spool's writer polls for a question | It wakes twenty times a second, and may rightly be busy with a transcoder for as long as a stop lasts. |
| **A lock on the pipe** | Chosen. The origin holds it from the start, and a thread of the process waits for it in the kernel. The origin lets go at an End or a stop. The kernel gives the lock only to a thread that runs, so holding it is the answer. |

The answer shows only that the process runs. So the kernel is still asked for the other threads' sake, and the rule added more lines than it deleted.

## A marker that needs no room

| Option | Verdict |
| --- | --- |
| An empty file while the log is behind, removed when it has caught up | A crash between the write and the removal would fail a whole export. |
| **An empty file whose name has the length that the log should have** | Chosen. It is harmless from the moment at which the bytes are there. |
| For a loss's date: the empty mark's modification time | A backup would move it to another event. |
| **The date in the mark's name** | Chosen. Older programs read it as before. |

A server that exits for a full disk while its encoder goes on must not count what comes during the exit: that is like the time for which it is down. So the log's verdict is frozen when the origin says that it is stopping.
