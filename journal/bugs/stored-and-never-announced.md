# Rewind has segments that no server announced

**How it showed.** Under random gaps and kills, a slice had 38 segments for which no server had written a `published` line. Each of four runs had some, mostly one to three.

**Cause.** A successor stored its backlog of 68 segments in one go, and was killed 0.1 s after the handover, before its partner's receipt. It came back, won the next term, and went on behind them.
They are the encoder's video, each moment once, and the export has them too. A segment is stored before it is announced, so a kill in between always leaves such a rest.

**Fix, for a server that follows itself.** It writes the number of each line into `announced` before the line. When its next term goes on from later segments of its own, it announces those first.
That is exact, and it is the usual case for a large rest: a backlog means that the partner lacked input, or was away. The mark is kept only with `--events`.

**The rest is a limit.** A partner that takes over goes on from its copies, and cannot know which had their lines: a line and the word of it are two writes, and a kill can come between any two.
So each line comes at most once or at least once. Promise 5 demands rising numbers across servers, which leaves at most once. A few segments, or rarely a backlog, thus have no line. Nor does a rest of over 1,000.

**A second look** found no way round that. By the contract's letter such a segment is served without its line. But its bytes are signed, on disk and the encoder's, and every alternative below repeats a number or drops video.

**Test.** `product.unannounced`. With a ladder, the outside check found each announced version equal to rewind's in four runs.

**Cost.** With partners and `--events`, one write to the page cache for each segment, and a read of the rest during that failover. Neither was measured. It adds 120 lines.

| Other options | Why not |
| --- | --- |
| A successor announces all that it inherits beyond what it has heard of | It cannot know what its predecessor wrote last. Most failovers would announce a few numbers twice, and a restarted server would go back in its own log. |
| Rewind leaves them out | It needs the same knowledge, and viewers would lose seconds that the archive has. |
| At most 16 segments wait for their line | A slow disk or a silent partner would then hold up the storing. |
| The successor numbers that rest again | A mistake would be harmless, since viewers drop repeats. It needs the stored media in the reserve, and changes every splice. Where its own input lacks those frames, the old ones would count as replaced though viewers may have played them. Untried. |
| The primary's heartbeats name its last line | They are 50 ms apart, so most failovers would still repeat some numbers. |

**Against the promises.** Promise 5 asks that the archive match every line, and not the reverse. Promise 1 asks that a played segment be the one published under its number: these are signed under theirs, on two disks, and no number has two contents.
So what is missing is a line in a log, and no viewer gets wrong video. A checker that goes by the lines alone must allow for it, as [the guide](../../docs/rewind.md) says.
