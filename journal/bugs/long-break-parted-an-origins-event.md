# A break of 30 minutes parted an event of `mixcast origin`

**Found by** a reading of the code, and shown by a test of the core's record.

**How it showed.** The machine rebooted in mid-event, and the match went on 32 minutes later. `export --event last` had the second half alone, with exit 0. After an empty folder, `broadcast` did the same.

**Cause.** Only the API's events outlasted a break. For the others, a file `booted` told a break from a clock that had leapt, but not across a reboot.

**Fix.** Every new event's id has the API's tag, with the number 0 if there is no API, and only an end parts such an event. An empty folder goes on with the event that the key's mark has as open, and names what it lacks.
`booted` and the code that measured leaps are gone. An event that format 4 began without the API keeps the old rule, so that last week's rehearsal does not join the first show after an upgrade.

**Left.** Input that `mixcast origin` only spooled, over 30 minutes before it published anything, is still listed as an event of its own, and the export of its neighbor names it. To join it changed the events of a folder of 014d2145. `SpooledWithoutTheApi.BeforeALongBreak…` is expected to fail.

**Tests.** `Numbered.NoBreakPartsAnEventWithoutTheApi`, `EventIdentity.AnOriginThatStaysUp…` and `…AnEmptyFolderGoesOn…`.

**Cost.** A show that was stopped by a signal, and not by the end of its input, is one event with the next. If its folder was cleared meanwhile, that export fails, however long ago it was.
