# With two encoders a moment came twice, for viewers and in an export that succeeded

**How it showed.** If the standby's own encoder was behind, it went on with moments that viewers had seen. The export had them twice, and failed only if the births overlapped.
A server that took over again within 10 s went back to where it had stopped itself.

**Cause.** Two encoders share no bytes or timestamps, so the splice goes by the clocks. It was recorded like any other at a keyframe.

**Fix.** It has a joint of its own, at which an export fails, as it does where another encoder's kept input fills a break. An encoder that has only reconnected is told from
a second one, since it sent nothing meanwhile. Only the last published take decides whether the encoder is ours. Viewers get nothing until the last keyframe within 2.5 s of their last picture.
Our first fix took the next keyframe to be as near as those of the last 10 s, and a tester made the pause 5.4 s with cuts in the picture. It now counts on 2 s, unless the
interval has been even for 30 s (`Splicing.KeyframesThatAreCloseTogether*`).

It also failed the export of a show without any fault, if the standby's encoder began a little earlier. Up to 8 s of that are now left out, as at the end (`Kept.AnotherEncoderThatBegins*`).

No more can be done without decoding: two encoders' streams look the same however far they are apart, and promise 3 limits the wait to 3 s. So a repeat remains a known issue
from 2.5 s less the keyframe interval on, and while the replaced origin still reaches viewers.

**Test.** `Failover.AnotherEncoderThatIsLate*`, `Splicing.AnotherEncoderThatIsBackSoon*`, `Editing.ASpliceByTheClocks*` and `Kept.AnotherEncodersInput*`.

**Found by** an independent tester, and by reading. **Cost.** With two encoders and a keyframe each second, a takeover or handover pauses for 1.5 to 2.5 s.
