# A pair's export succeeded though a trace of a lost disk's segments was left

**How it showed.** In 5 of 2,000 harsh schedules (simulated), every disk of a segment was lost, etcd was wiped or rolled back, and an export succeeded.

| Seed | Cause | Fix |
| --- | --- | --- |
| 35001168 | A server with an empty disk wrote to a wiped etcd that its term was the event's first. That was a guess, but the next term took it for proof that a viewer's segment was an earlier event's. | Only a recorded end excuses a segment: the record has `ended_at`. |
| 35001826 | The same. And the server that had heard the viewer died as it won, and was cut off from it in its next life. | If etcd has forgotten a term, whoever hears of its segment notes it at once. |
| 35000482 | A backup prepared to stand for a term, not knowing that its lost disk had held it. It never stood, but then closed that term as empty. | A disk does not close a term that it only prepared for, but notes it as over. |
| 40000737, found later | A winner declined its term, and the next one noted only that as open, and not the term before it. | A candidate that does not come to act notes the term that it meant to replace. |
| 43001088, found later | The replaced origin went on beside the lost term, and had a gap. Only gaps at higher numbers counted against an open term. | So do those in what an earlier term published while that one ran. |
| 35001264, 35001711 | The origin had never reached a tracker or a viewer. Then both disks were emptied and etcd wiped. | **None is possible.** No byte anywhere differs from a first start. |

By reading we found one more: a viewer gave its receipt only to a new run of the same term, so at a takeover a tracker that had stayed up did not learn what only viewers had got. It now gives it to any.

**What is left** of the third: a backup that really stands for the forgotten term, or restarts between preparing and hearing of a later one, still closes it. That hides only
what reached no partner, no etcd that remembers, and no witness.

**Test.** `Terms.AFirstTermThatWasOnlyGuessed...`, `Terms.AWitnesssWordOutlasts...`, `Terms.AWinnerThatDoesNotComeToAct...`, `Restart.AViewerProvesToARunOfAnotherTerm...`, `Terms.ADiskThatOnlyPrepared...`, `Failover.SchedulesThatLose...`,
and `KnownIssue.SchedulesThatLose...`.

**Found by** the failover simulator.

**Cost.** One more field in etcd's record. After a takeover each viewer sends each tracker 110 bytes more, once.

The last of these fixes lost the doubt at the archive's end, where a replaced origin had gone on beside an open term. An independent reviewer found that, and it is mended (`Aging.AnOpenTermBeside...`).
