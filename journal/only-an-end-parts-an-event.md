# Only an End parts an event

## The problem

A lone server went on after 32 minutes, by rain or by a fast clock. The API still had event 1 open, but the archive began a second recording. End named
only that, and its export succeeded with 120 of 270 pictures. Three rules tried to tell a break from a new show: 30 minutes, 15 hours for a new term, and the time since boot.

## The options

| Option | Verdict |
| --- | --- |
| Fail the export of either part | The match is whole, and the organizer cannot get it as one file. |
| The reader joins all runs with one id of the API | Recording 2 of an existing archive would vanish, and a number must never change. |
| **The writer gives a run the id of its event's last run** | Chosen. The reader has always joined equal ids, so old archives keep their recordings. |

The rule of 15 hours is deleted. The other two remain for `mixcast origin`, which has no ids. Spooled input before or after a long break belongs to the event too.

## What it costs

A rehearsal that nobody ends is one recording with the final, days later. `--from` parts them.

An empty folder counts its ids from 1 again, so the key's mark may name an event 1 that is another one. There a break of 30 minutes still parts the two.
A restored folder no longer notes such a break, which would have hidden the part that it lacks.
