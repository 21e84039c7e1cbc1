# Inexact sender reports cut holes into WHIP audio

**How it showed.** libdatachannel, which OBS uses, sent a tone for 55 s. It was cut five times, without a word.

**Cause.** That library pairs the last packet's timestamp with the time of sending. Any two reports that differed by 30 ms moved the audio, and FFmpeg dropped samples or inserted silence.

**Fix.** A track moves only if all of the last four reports of both tracks agree. The track that is early is delayed, so no sound is dropped ([the choice](../whip-lip-sync.md)).

**Test.** `WhipReceiver.ReportsThatAreStampedLate…`. `…SenderReportsPutAudioThatCameLate…` now sends one more picture, since the video moves in its case, and also checks that the audio is whole.

**Found by** the review of what the code assumes of the outside.
