# With two muxers, a takeover lost or repeated sound

**How it showed.** FFmpeg's `tee` fed two servers, with another `pes_payload_size` for each. Each of 12 takeovers and handovers lost or repeated 6 to 14 frames of AAC (up to 0.3 s), and the exports succeeded.

**Cause.** The splice went by the pictures, and by a count of bytes behind the last. Two muxers are not equally far with the sound at one picture.

**Fix.** A successor first publishes those of its own PES packets that have sound which the origin had not reached. An export leaves out frames that come again with the same bytes for the same time.
If the archive shows two muxers, and the sound's timestamps still do not go on, the export fails. With one muxer, a gap there was in the input, and fails nothing.
Tables that only the successor's muxer has before a picture no longer hide the origin's last packets, nor do the origin's last tables move the splice into the next picture.
Our first fix let the origin's kept input in just after the splice, which failed 4 of 8 real runs; the rest of a frame that a successor completes is no break now.

**Still open.** Where kept input joins in, sound that one muxer had written early is left out, and the export fails; over RTMP it succeeds. To mend that, the edit list would need a cut for each track, which was not built.
Only AAC in ADTS is joined or checked, since each other codec needs a parser of its own.
Frames that straddle PES packets are not joined: an independent tester saw sound lost or repeated at takeovers, and the export usually failed. No fix has been built.
Where two muxers put sound between the packets of a picture, that picture's last bytes were wrong in 4 of 22 handovers, and the export succeeded.
A splice inside a picture counts all bytes since that began, and not only its own. No fix has been built.
Nothing is sent ahead [beside lost packets](lost-packet-repeats-sound.md).

**Test.** `TwoMuxers.*` and `KeptSound.*`; some of them are expected to fail for the above. On real processes, the same 12 takeovers and handovers now leave every frame once, on stdout and in an mp4.

**Found by** an independent tester. **Cost.** Viewers may hear part of one PES packet again. An export writes a new header for a packet that it trims, and holds 128 clips in memory, or up to 2,048 near splices.
