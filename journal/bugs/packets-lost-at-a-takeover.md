# Packets that only the dead origin had were missing from an export that succeeded

**How it showed.** Only in reading. If a standby's input lost packets inside a frame, and its partner had published them alone and died, the standby's export lacked them, with only a remark.

**Cause and fix.** Only a whole missing frame marked the archive as incomplete. A gap in the TS counters now does too, in what a successor publishes from its reserve and for 8 s after its election.
A loss of 15 or 16 packets in a row does not show in them.

**Test.** `Splicing.APacketThatIsLostInsideAFrameIsABreakToo`. The failover simulator loses only whole frames.

**Found by** an audit of the documents. **Cost.** Such a loss then fails `export` until the partner is back, even if the partner lacked those packets too.
