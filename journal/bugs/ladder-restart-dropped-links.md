# A restarted origin with a ladder dropped its viewers' links in silence

**Found by** the check of the clients.

**How it showed.** After a restart of 0.5 s, a viewer's picture stood for 4 to 7 s. At `--delay-ms 2000` it missed 10 to 12% of the segments that no restart excuses.

**Causes.** A restarted origin learns its ladder from its first keyframe, and viewers link to it before that. The origin then has the link in the whole stream, and the viewer in a rung.

1. When the ladder began, the origin said goodbye in the whole stream and closed the link. The viewer ignored a goodbye in a rung that it did not carry, and waited 4 s for the link to time out.
2. If the keyframe took over a second, the viewer's own goodbye in the whole stream closed the link at the origin, with the same wait.
3. Trackers took what the origin published before its first keyframe for an event with one quality. Viewers jumped to the whole multiplex, and back a second later.

**Fix.** After a goodbye in one rung, said by either end, a host closes the link if the other has spoken in no other rung. This holds between any two hosts, so it also covers a goodbye that crosses a switch.
An origin's announcement says that it still awaits its first keyframe, and until then trackers leave viewers in their rungs.

**What failed.** Keeping the origin's first swarm alive for a moment left 3.2% missed. Mending only the first cause passed in the simulator and left 7% on real processes, whose traces showed the other two.
The simulator had shown none of it, because its origin knew the ladder from its start. One that restarts now learns it as the real one does.

**Tests.** `Ladder.ALoneViewerPlaysOnSoonAfterTheOriginRestarts`, `OriginOnAir.ShowsOneQualityOnlyFromItsFirstKeyframe`.

**What is left.** If that one goodbye is lost, the viewer still waits for the timeout.
