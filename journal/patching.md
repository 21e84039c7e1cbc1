# Sound and lower rungs that only the other server has

The joiner chooses between two inputs picture by picture, and cuts each other track once at each splice. Tests that compared every frame with the input showed three losses that no cut can prevent.
Both inputs have the same pictures, but one has a frame of sound more before a gap. Sound lies beside unpublished pictures that nothing decodes. Or one input has the last picture, and the other the last sound.

| Option | Outcome |
| --- | --- |
| A better cut at a gap (`cut_at_gap`) | Built, and kept: it works on bytes, so for any codec and two muxers. It runs only where pictures cause a splice. |
| Two splices around no picture | Not built. Two cuts close together were the cause of the repeats below. |
| Index every frame of sound, and choose a version of each | Not built. It would repack all sound, and one muxer's stream must come out byte for byte. |
| Compare the result with each tied input, near gaps, splices and the end (`Patcher`) | Chosen. It does not depend on why a frame is missing, and changes nothing where none is. |

A frame is added only next to one that the export and that input share, by bytes and time. A frame that the export has twice, or out of order, is taken out and put in its place.

Wrong guesses:

- Equal bytes and timestamps seemed to identify a frame. Silence has both in every connection, and 5 of 40 drawn outages got up to 2,000 bytes too many. A frame that recurs now proves nothing.
- Adding seemed enough. In 3 of 150 drawn gaps, two cuts had repeated two to four frames.
- An input's own order seemed to be the right one. One with swapped datagrams then undid a correct export, in 4 of 120 rounds. The timestamps must agree with it.
- FFmpeg's silence has a distinct frame every 256, which matched in another connection. Order is now compared only within one shot of each input.

The cost is one more reading of 256 pictures of each input at each gap and splice, and up to 512 pictures in memory. It was not timed.
