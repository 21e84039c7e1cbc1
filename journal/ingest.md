# Taking video from encoders

**Problem.** RTMP has to refuse a wrong key while the show goes on, on a port that strangers can reach. No viewer may load
FFmpeg's or SRT's libraries.

**Shape.** `mixcast-ingest` is a program of its own that writes MPEG-TS to a pipe. `broadcast` keeps that pipe open and starts
the program again if it crashes. SRT and UDP pass through untouched, since demuxing TS would hold each frame until the next.
RTMP, files and the test pattern go through the `ffmpeg` program, with `-c copy` for the first two. RTMP has since got a
remuxer of its own: see [player.md](player.md).

| RTMP by | Result |
| --- | --- |
| FFmpeg's listener | Rejected on reading: it only warns of an unexpected stream name, and serves one connection at a time. |
| librtmp | Tried first. Its server handshake turned FFmpeg away. With that replaced it worked, but 30,621 fuzzed connections without a key left 18,529 buffers (137 GB of address space) leaked. I could not tell who owns a buffer after a failed read; its last release is from 2015. |
| Our own chunk reader | Chosen: under 100 lines, and it holds only bytes that have come. 367,676 fuzzed connections found nothing. It looks into no media. |

**Silence.** At first an encoder was dropped after 2 s without data, so that its reconnect would not count as a second
publisher. But an encoder's lookahead can take that long to fill. Now it is kept for 15 s, and yields after 2 s to another that has the key.

**Checked by hand** with OBS Studio 29.0.2 under Xvfb: RTMP and SRT play in Chromium and mpv, and VLC 3.0 opens both decoders. A wrong
key gives OBS's "invalid stream" error. OBS's default of 250 frames between keyframes draws the warning.

**One port.** The embedded tracker shares the origin's socket, and they talk in memory (`host/shared_port.h`). Over loopback
the tracker would have told viewers that the origin is at 127.0.0.1.
