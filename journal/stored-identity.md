# Stored identity, and a start that does not read the archive

## The problem

An event's number was a count of ends and breaks, worked out at each read. So a prune or a lost file could move it, and `--event 3` then exported
another show with exit code 0. Seven known issues had that root. Separately, a standby read its whole archive before it confirmed a segment: with
3 GB at 125 MB/s it was ready after 27.6 s. And the mark `incomplete` counted for the whole archive, so a break in match 2 failed the export of match 1.

## What format 4 stores

Each record names its take and its offset in that take, its run (first number and term), and its event (ordinal and random id). That is 38 bytes,
or 0.4% of a segment at 2.5 Mbit/s.

| Option | Why not, or why |
| --- | --- |
| A header in each chunk | One damaged sector would take the identity of 16 MB, and a copy would need a second message before its first segment. |
| Only a note for each run, found by number | A backup or a hand-made copy that has only the chunks loses it. The note must be synced before the first segment, which lengthens a failover. |
| **In each record** | Copies and backups carry it for free. Each server derives the `.run` notes from the records, so the notes need no sync and no wire format. |

The archive's thread chooses the event, just before a run's first commit. No driver can forget to, and a lone origin and a pair share the code.

**An id names an event, but does not split one.** The first plan was that a new id always begins a new event. But a server with an old disk that
rejoins a long show has nothing from the last 30 minutes, and draws a new id. `--event last` would then succeed with half of the show. So borders are
still ends and breaks of 30 minutes, and an event has the id of its first segment. A wrong choice can skip an ordinal, and cannot change an export's
bytes. In the other direction the id does decide: a loss of over 30 minutes inside one id is a hole, and no break.

**A wrong guess.** A run that says that it follows an end was first taken to begin an event. A server that ran a show alone numbers it below an
earlier end, so that split a show which a pair continued. The end now counts only if it is not in another event that is stored or pruned.

Of the tests that expected numbers to move, all now pass, and so do the one for a lost lone beginning and the one for input that has waited
15 hours. That last one failed only because a term was decoded from a number.

## The index

A start needs the numbers in each chunk. One append-only file holds them, with each chunk's keyframes: about 600 bytes for 16 MB. A file for each chunk
would be 6,400 cold reads at 100 GB. A chunk without an entry is summarized from about 250 kB at its two ends, so the first start after an upgrade
reads 1.5% of the archive. Damage in the middle of an old chunk is found by a pass in the background, newest first.

## The mark

The mark now records the last end that a later segment had followed when it was set, and fails no event up to that one. "The last end" alone was tried
first, and an existing test refused it: a server can learn just after an End that it lacks part of that very event.

A break in an acting origin's input needed every partner's word before the mark went. If the origin has been level with all partners in its term, and etcd
has confirmed the term since, nobody else was elected, so the next answer from etcd now clears it. That also mended a failover just after a break,
where the standby had inherited the mark. One history now passes unmarked: a standby that loses both etcd and the origin, is ordered on within 2 s, and
is then ordered to publish from one disk, while the origin's input has a gap.
