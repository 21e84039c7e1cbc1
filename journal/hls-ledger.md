# A ledger for live HLS

**Problem.** An hour with ordinary packagers gave forty ways to lose or repeat video, most with an export that succeeded. The follower guessed from names and timing, and a restart forgot its place.

**Rule.** Each listed entry is handed on once, is known by its content to be a repeat, or is marked lost. `TrackFollower` has that rule and no socket or clock. `Publisher` keeps the ledger in step with the input log.

## When to believe a name

| Option | Fault |
| --- | --- |
| Believe numbers and names, and call a playlist that stays behind a restart (before) | A restart after one segment looks like growth. A session's id in the names looks like a restart. |
| Fetch every listed segment at every change | Six times the traffic, and thousands of times for a playlist that keeps all. |
| Fetch the listed segments at the start, to know them later | The event would fetch what it does not record. |
| **Fetch one known segment again, when something else could have happened** | One more request after a stall, a step back or a change of names. |

Something else could have happened if the whole playlist fits into the silence before it, if it stays behind, if it had ended, or if only the number or only the name matches.
A segment that differs at each request proves nothing, and then the name is believed.

## When skipped numbers are a loss

They were never one, since a packager that numbers by the clock skips any amount at a restart. But its playlist is then short, and one that has let segments go is full. So it is a loss if the playlist is full and its first entry is no repeat.

## The ledger and the log

No one write covers both.

| Option | Fault |
| --- | --- |
| Count whole segments, once they are logged | The last 200 ms of each wait for the next one, so nearly every crash repeats most of a segment. |
| Log the waiting frames as the log's tail | With a silent track, seconds of all tracks would be written anew eight times a second. |
| Read the last frames back from the archive | It is exact, but needs the take, the spool and the transcoder's PIDs. Not built. |
| Write the ledger after the log | Overdue frames reach the origin first, and a crash repeats them in silence. |
| **Write it before, with each PID's last timestamp, and say "ahead" until the log has them** | A crash during that one write and sync is a loss. It is marked. |

The log is asked to write at once. By its own period of 125 ms, that would have been one crash in sixteen with segments of 2 s.

## What the seeded packager found

`HlsSeeded` gives a packager eight faults in a row, on virtual time: it is down, refuses or drops segments, is cached or lags, renames, stalls, ends and restarts, or the server crashes. Its oracle wants each segment once and in order, a loss named exactly at each hole, and no hole after a short fault. All of this is simulated.

| Step | Seeds that failed |
| --- | --- |
| The first version | 40 of 5,000. After a restart of the packager, a cache showed the old playlist again, which seemed to go on from the new one. |
| An entry with the number and content of an earlier run's is an old copy | 9 of 5,000. A playlist from 1 passed for the beginning of one that numbers from 0. |
| That is told apart | 24 of 20,000. |
| A run has at least two segments (see below) | 6 of 20,000. An old copy with other names replaced the new run. |
| An old copy is known before a run begins | 10 of 30,000. The old run had another session's names. |
| By number and content alone, and also by an entry before the newest | 0 of 30,000. CI runs 300. |

Three things were taken out of the packager or the oracle, since no follower can know them. A run of one segment between two restarts with the same names shows in no playlist. A packager that changes between numbering from 0 and from 1 looks like one that has lost a segment. And a lost segment may be named twice, if a cache lists it again.

## Not built

A test with a real FFmpeg then found [seven losses and repeats](open-finds.md), four of them new.

- The seeded packager has one track and no ads, and judges segments. Frames across a crash are judged apart, by `HlsLedger.ARestartAtAnyMoment…`. Neither runs the export, `--carry` or a pair.
- A server with partners does not resume. Its backlog would be dated later than the partner's copy, and whether the export ties that was not tried. So what is listed while all servers are down is missing, unnamed.
- After a restart of the server, the origin begins at a keyframe. Up to 0.4 s of pictures before it are lost unmarked, as a rule 0.2 s.
- A backup whose bytes differ repeats up to two segments. So does one whose names and bytes both change with the session.
- Repacking counts frames, but does not compare their times. A segment of MPEG-TS that is cut at a packet's end passes, and a picture that spans two segments loses its rest.
- A rung keeps its first name when a packager comes back with a higher variant (`LadderSplitter::describe`).
- ID3 in `emsg` boxes is dropped.
