# Rewind has segments that no server announced (open)

**How it showed.** Under random gaps and kills, a slice had 38 segments for which no server had written a `published` line. Each of four runs had some, mostly one to three.

**Cause.** A successor stored its backlog of 68 segments in one go, and was killed 0.1 s after the handover, before its partner's receipt. It came back, won the next term, and went on behind them.
They are the encoder's video, each moment once, and the export has them too. A segment is stored before it is announced, so a kill in between always leaves such a rest.

| Option | Why not |
| --- | --- |
| A successor announces all that it inherits beyond what it has heard of | It cannot know what its predecessor wrote last. Most failovers would announce a few numbers twice, and a restarted server would go back in its own log. |
| A server announces only its own rest, by a mark that it writes before each line | That is exact, but covers only a server that follows itself, and needs the mark's boot, the ladder's lead-in and a read during the failover. Untried. |
| Rewind leaves them out | It needs the same knowledge, and viewers would lose seconds that the archive has. |
| At most 16 segments wait for their line | A slow disk or a silent partner would then hold up the storing. |
| The successor numbers that rest again | A mistake would be harmless, since viewers drop repeats. It needs the stored media in the reserve, and changes every splice. Untried, and the most promising. |
