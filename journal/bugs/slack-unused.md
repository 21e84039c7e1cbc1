# The delay left promise 3's slack unused

**Showed.** On harsh simulated lines, viewers that skipped nothing broke promise 3 by the time that their picture stood still. One joiner was shed 60
ms after its first picture.

**Cause.** A viewer waits for a segment until 4.8 s, but may lose only 3 s, and it played at about 1 s. A joiner's wait also counted toward shedding
it afterwards.

**Fix.** A viewer whose line or neighbors have been over 450 ms late aims at up to 1.8 s. A joiner's wait is forgotten with its first picture.
`--delay-ms` advises 3,000 or more.

**Test.** `Playback.ALineThatHasBeenLateKeepsEnoughInHand...`, `Admission.AJoinersWaitDoesNotShedIt...`.

**Found by.** An independent tester.

**Cost.** Such viewers play up to 1.8 s behind. With 2 s, the tester measured 2.0 s against 1.1 in simulated homes, and no change in the finals.
