# Held channels and a flood of handshakes together keep some browsers out

**Still open.** In `channels+dtls` of `make siege`, from sixteen addresses, 300 fans behind one address must get in with 330 tries. 277 did, and in a second run 286. Each attack alone passes.

**Cause.** Answering the checks of 16,000 channels takes all of the budget that a 10 Mbit/s origin has for answers. Sites share it equally, so the fans get a seventeenth, and their handshakes wait in a queue.
In virtual time a join then takes 140 ms, not 5, or 190 ms with the fans' own checks. The siege's fans give up after 300 ms of silence. None did in virtual time, even with the handshakes, so
the rest is probably round trips and want of CPU. That is not proved: in a rerun on a busy machine, the attacker could not even open its channels.

**Why it is not mended.** Sixteen sites with a thousand channels each look like sixteen carriers full of fans. A larger budget would come out of the stream.

**Test.** `Besieged.SixteenSites...`, which is expected to fail: 160 of 300 fans get in within 15 s. The siege's case is marked so too.

**Found by.** `make siege`.
