# The first and last packets of a WHIP session were lost without a word

**How it showed.** With the first two video packets dropped, an export had 147 of 177 pictures. With the last 5 s dropped, the log said nothing.

**Cause.** The first sequence number that arrived was taken for the first that was sent, though it is random. Only a gap between two packets counted as a loss.

**Fix.** Until the lowest packet belongs to a picture with an SPS, the 32 before it are asked for. Every picture that the unpacker drops is a loss. A publisher that leaves after over a second of silence is logged with that time, since no packet is left to tell how much it sent.

**Test.** `WhipReceiver.TheFirstPacketsAreAskedForToo`, `…FirstPacketsThatNeverCome…`, `…ALastPictureThatIsCutShort…` and `WhipSession.AnEndThatNeverCame…`.

**Found by** the check of inputs and ladders, and the review of what the code assumes of the outside.

**A wrong guess.** At first any SPS ended the asking. The test showed that a later picture's SPS then gives up the first picture.
