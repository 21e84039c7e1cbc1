# A viewer that came between two events exited in the second

**How it showed.** It played 4 s of the show, and exited with 0, if that began within 5 s of its being told that the rehearsal had ended.

**Cause.** The news of an end arms a timer, in case the end's marker never comes. A later run did not disarm it.

**Fix.** It does, for a viewer that has played nothing of the event that ended.

**Test.** `Playback.OneThatComesBetweenTwoEventsPlaysAllOfTheSecond`.

**Found by.** An independent tester.

**Cost.** None.
