# One reader of the stream

## The problem

The cutter, the input monitor, HLS and the export each took a PES packet for a frame, `random_access_indicator` for a keyframe, and one TS packet
for a table. Legal streams broke each guess. Without the flag nothing was published. Keyframes without an SPS gave joiners a black screen under a green badge.
A picture in three PES packets failed the export, and 22 steps back of 4 ms stretched 24 s of it to 27.

## The design

`StreamReader` keeps each track's bytes without their PES headers, and delimits units by what the bytes say: NAL units, ADTS headers, or Opus's control headers.
A PES header only labels the first unit that begins in its packet. That one rule covers pictures in pieces, repeated timestamps, audio frames across packets,
and packets that begin inside a picture.

| Option | Verdict |
| --- | --- |
| Join PES packets that have the same timestamp or none | Not built. It cannot tell where a picture begins inside a packet, and finds no keyframe without the flag. |
| Hand over only whole units | A picture is whole only when the next begins, which would cost the cutter a frame of delay. So a picture is also reported when it begins, and at its first slice. |
| Trust only NAL units, and ignore the flag | The contract defines a keyframe by the flag, and the lab's pictures are noise. The flag counts, and a track is split by PES packets until it shows a start code. |
| libavformat | Not tried. The reader also runs as WebAssembly, and callers need each unit's place in the packets. |

The cutter holds a picture's packets until its first slice has come. In a stream that flags its keyframes it waits at most 1 ms for that.

## How it is tested

`tests/support/packer.h` packs a clip from FFmpeg in random legal ways, and shares no code with the reader. In 300 packings of H.264 and HEVC the reader returns FFmpeg's units byte for byte.
`tests/packing` takes 200 packings through the parameter set repeater, the cutter, HLS, an archive and the export, in virtual time, and compares what FFmpeg decodes.
A batch of 20 took 8 s on a busy machine. The fuzzer ran 38,961 inputs in 41 s and found nothing, which is a shallow search.

## What went wrong

- **FFmpeg 5.1 is not a neutral judge.** In 1 of the 200 packings a joiner began inside an AAC frame whose rest looked like an ADTS header, and FFmpeg swallowed 8,190 bytes.
  The test now zeroes that cut frame, and gives FFmpeg a joiner's repeated packets only once. A real player that joins such a stream can still lose a second of audio.
  The reader accepts a header that it has searched for only if another follows its frame.
- **Every program's keyframe was at first a place to start.** With two programs, a joiner then began at the second's, just behind the first's, and lost a GOP of the picture that it showed.
  Now only the first of a run counts.
- **The export keeps its own `Timeline`.** `StreamTimeline` sees only timestamps, so it cannot tell a slide of 20 s from a new encoder. The export has births for that. The two should become one.

The reader's CPU cost has not been measured.
