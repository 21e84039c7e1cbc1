# A still picture or a loop changes its length at a takeover (open)

**How it shows.** Over RTMP, a still picture in silence gets longer or shorter by as much as the inputs are apart. With a loop whose timestamps begin again, viewers may see a part again.

**Cause.** The splice goes by pictures, sound, timestamps and births. In a silent still the first two fit everywhere, and each RTMP connection has timestamps of its own.

**Why there is no fix.** An input that is a second late, in a still, has the very same bytes and births as a level one whose still is a second longer. Only a frame that both servers have,
and that is unlike the others, could tell. The splice [uses one](splice-loses-or-repeats.md) if the last 10 s have it. To wait for the next would stop the picture for as long as the still lasts.
In a loop, a viewer that refused all which might be a repeat would have no picture for 8 s, which breaks promise 3. It [refuses 3 s](moment-plays-twice.md).

**Test.** `Splicing.AStillPictureInSilence...` and `TwoTermsOfALoop.*`, both expected to fail.

**Found by** review and testing of the splice. **Cost.** None.
