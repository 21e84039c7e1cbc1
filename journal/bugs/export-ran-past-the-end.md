# An event's export had what came after its end

**How it showed.** An origin was cut off, its partner took over, and the organizer pressed End there. The first went on storing its input, and once the two had
copied from each other, `export --event` had all of that. If the partner had published nothing itself, the rest passed for the beginning of the next event.

**Cause.** Segments were given to events by their numbers alone, and an earlier term's are all below the end's.

**Fix.** A run of segments belongs to the event in which it began, up to the time of the end. What it has beyond is in no event, as with kept input: nothing is removed, `--event` says that it is there,
and an export of the whole archive has it, [as does one by local times](local-times-left-out-an-overrun.md). The origin cannot do better by itself, since it does not know, and its input may be the only copy of the show.

**Test.** `Overrunning.*`.

**Found by** an independent tester. **Cost.** None.
