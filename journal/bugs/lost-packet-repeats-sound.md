# A lost packet made a successor publish sound again

**How it showed.** One muxer fed both servers by UDP, and one of them lost a packet of the last AAC before a takeover. The export then had up to 0.3 s of sound twice, with a torn frame, and succeeded: in 16 of 18 takeovers.

**Cause.** [Our own fix](two-muxers-sound.md) took any difference in the last PES packet for the work of two muxers, and a damaged packet for one that goes on.

**Fix.** A successor sends sound ahead only on proof of two muxers: undamaged packets that group the same frames differently, or that follow different pictures which both servers have.
It sends none if a packet that it would send, or one of the last two that were published, is damaged.

**Test.** `SoundAhead.*` fail without it. On real processes, 16 takeovers after a loss at the standby now export the encoder's bytes, and 6 after a loss at the origin repeat nothing.

**Found by** an independent tester. **Cost.** With two muxers, a takeover can lose sound as before if packets of it were just lost, or if the muxers did not differ in the last 2 s.
