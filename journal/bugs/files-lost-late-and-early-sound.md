# Files lost sound in silence, and aired in the wrong shape

**Found by.** The check of the clients and connectors.

**How it showed.** `broadcast` and the export exited 0, and nothing was logged.

| File | Result | Cause | Fix |
| --- | --- | --- | --- |
| MPEG-TS or FLV with a track that its beginning does not name | The track was missing. | The survey probed deeply only for tracks that it had seen. | It always probes these formats to their end. |
| MPEG-TS with sound 3 s before the picture, Matroska with 8 s | That sound was lost. | ffprobe's `start_time` was ignored for MPEG, and is 0 beyond its probe. | Each track's first packet tells its start. |
| Sound before the picture, and a later change of size | 91 black frames came at the change. | FFmpeg rebuilt its filters, so `tpad` ran again. | `-reinit_filter 0`, with `scale` first. |
| MP4 whose container alone says 4:3 | It aired at 16:9. | The shape was not surveyed. | Two frames are copied to MPEG-TS. If their shape differs, the track is converted. |
| MPEG-TS whose PMT changes AAC to AC-3 | It was mute from there, and the export failed. | FFmpeg copies the new frames under the old codec. | The file is refused before it airs, with the PID and the place. |

**A wrong guess.** ffprobe's list of packets was to reveal unknown tracks. It leaves out those that its probe has not seen.
The first refusal also counted programs that `--program` leaves out, as a review of the fix found.

**Test.** `product.files_as_shown`.

**Cost.** An MPEG-TS or FLV file is read through twice before it airs. For an FLV with a late track, FFmpeg holds up to 500 MB.
In MPEG-TS only a head start of over 1 s gets black frames, since any cut of a broadcast has a smaller one and would be converted.
