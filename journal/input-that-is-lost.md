# What is left of lost input, and how the export hears of it

## The problem

After [the input log](input-log.md), six ways to lose input were known. Each was at most a line in the log, with an export that succeeded and an End of 200.

| Loss | Now | Kind |
| --- | --- | --- |
| A crash after a stall of plain stdin: up to 1 s | The keeper has it as soon as other input | Mended |
| Audio before stdin's first keyframe | Kept, and in every file | Mended |
| A stop while `mixcast-ingest` is paused | It is woken first | Mended |
| The origin is held up for over 128 MB | The room is an eighth of the memory; beyond it the export fails | A bound that we chose. The disk may have more. |
| An End gives up on a writer; a stop leaves stdin's pipe full | The export fails | Physical: an End must end, and a stop has 2 s |
| Two FFmpegs hang on WHIP's last audio | The export fails | Chosen. The Opus could be stored, but no reader would take it. |

## Stdin stays with the origin

We first meant to send stdin through `mixcast-ingest` like all other input. Reading the code spoke against it, so it was not built or measured:

- It would not save a stop's backlog. That reader leaves stdin in the pipe on purpose, or `< show.ts` would fill the memory.
- `mixcast origin` would need a second program, and a copy and two wakeups for each frame.
- The log finds its place by content. A clip of under 7 s that `cat` sends in a loop would match its last round, and be adopted twice.

The only wait that the keeper did not cover was the doubt about a date. But the doubt is not about the bytes. After 0.1 s they are now cut and kept as if they were live, and only publishing waits for the true date.
A real backlog proves itself within milliseconds, so the guess is wrong only on a narrow line, and only in the kept copy. Logged input is not guessed at: its dates in a pair's spool stay exact.

## Early audio on stdin

The contract has the export on stdout be the input, and the lab compares the two byte for byte. Keeping the undecodable pictures too would have satisfied that for a pair, but not the check against `archive list`,
and after a restart they would be decoded from the wrong references. So the audio is cut out and kept as for other inputs, each such cut ends with a mark, and the export on stdout passes over those and says so.
Audio that went on for over a minute without a picture was dropped altogether. Now its last minute stays.

## The room

Spilling to the disk would move the bound further, but an adoption reads the whole log into memory in about four copies, and a second copy on the disk takes the room that the archive needs to catch up.
RTMP gets 2 s to find room before that counts as a loss, since a file that is pushed at full speed fills any room and loses nothing.

## One way to say so

| Option | Verdict |
| --- | --- |
| A fact in the ledger | `mixcast origin` has none, and it would fail the event though the partner has everything. |
| A new marker beside the segments | It needs its own rules for events, excerpts, retention and pairs. |
| **The marks of a spool file that does not exist** | Chosen. All those rules exist for lost spool files, and partners copy the marks. |

A loss is dated by the last cut before it, not by when it was noticed: that can be 10 s after the End, and would have failed the next event.
`mixcast-ingest` puts a mark into the stream, so it is in the log too, and a server that never resumes is still found out.

An End with a stop just behind it closes the input at once, and a frame may be in the pipe by chance. Calling that a loss would fail whole exports, so there only a backlog of 256 KB counts.

## The last cases

| Loss | Rule | Not chosen |
| --- | --- | --- |
| A crash while a UDP sender waits 2 s for its turn | After 150 ms of the publisher's silence, the waiting streams are the log's *tail*: a file under the next number, which the next real bytes replace by a rename. No reader changed. | A shorter wait would hand the show to a spare at each hiccup. A mark of loss would lose what can be kept. |
| `mixcast-ingest` hangs at a stop or an End | The origin asks the kernel whether bytes wait in that process's sockets. If so, and it has written nothing for 0.4 s, that is a loss. | A ping shows only that the thread which answers is alive. |
| A loss before the event's first cut | It is dated by its own time, or after an End by the event's beginning. An event with nothing else then has a hole, and the next has none. | |
| A disk that is full for a moment during a backlog | The log keeps its files, and writes again later. It used to begin anew, and a crash then cost the whole backlog. | |
| A start on a full disk after a crash | The oldest recording gives way if it may. Otherwise the start fails, and the log stays. It was deleted. | Running without the log: what is stored meanwhile would hide the log's place. |

The tail's marks first had the time of each sender's first datagram. In 4 of 20 crashes the origin's last cut was born after that, so the adoption sought its place in the wrong sender, whose clip looked alike, and lost it.
They now have the time of the logging.

## Not covered

- A hang behind libsrt's own thread, which empties the socket.
- A disk that refuses 64 MB of a backlog, and a crash after that. The loss is only logged.
