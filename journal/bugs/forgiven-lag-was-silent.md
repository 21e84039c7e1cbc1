# Video that may be old passed for live without a word

**Found by.** The list of known limits, read against the promises.

**How it showed.** Video that queued inside an encoder or before a gateway was played as live, and nothing said so.

**Cause.** Such an input looks like a slow encoder, so its lag is forgiven. The sum was not kept.

**Fix.** `LagWatch` keeps it, without pauses of over 1.5 s, which count as lost time. The log and the control room's notices name it at 3 s, and each time that it doubles.
The badge stays green, since an encoder that once lost time is live, and would be amber for the rest of the day.

**The converse stays open.** By UDP or stdin, a slow encoder whose frames have one size delivers the same bytes at the same times as a narrow line.
To play it would break promise 2 for that line (`Dating.ASourceThatFallsBehindWithoutAPauseIsOld`). It is played again once it keeps pace.

**Test.** `Ingesting.LagThatIsPlayedAsLiveIsNamed`. `LineLoad.ASlowEncoderWhoseFramesHaveOneSizeIsPlayed` is expected to fail.
