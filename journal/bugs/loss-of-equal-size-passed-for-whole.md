# An export named a loss that the standby's input did not have

**Found by** running the joiner's trials on other bytes of x264, which depend on the CPU.

**How it showed.** `LossesWithOneMuxer` failed in 1 of 12 rounds. Two of 150 drawn gaps failed a whole export for the same reason.

**Cause.** Two versions of a picture counted as the same if their slices, first audio and sizes were equal. A loss can leave as many packets behind a picture as belong there.

**Fix.** A version at which a loss shows is never the same as one at which none does.

**Tests.** `join.Trial.IsExactOrNamed/LossesInOtherBytes`, `join.GapJoin.TheSoundIsWholeWhereverTheInputsResume`.
