# WHIP

Debian 12 has no WebRTC library for C++, so `src/origin/ingest/whip` has SDP, RTP and RTCP of its own, on OpenSSL, libsrtp and the mesh's STUN.
All runs are real processes on a busy machine.

| Question | Options | Choice |
| --- | --- | --- |
| Opus | Carry it as it is; link libavcodec; run FFmpeg | FFmpeg, as for `--transcode`. HLS players and the page's WebCodecs path need AAC, and libavcodec would add 34 direct dependencies to the package. The other two were not built. |
| DTLS | The mesh's `DtlsSession`; OpenSSL alone | OpenSSL alone. The mesh's is only a server, has a public key, and checks no caller. Chromium calls us, and FFmpeg by default waits to be called. |
| Bitrate of a browser | Receiver reports alone; transport-wide feedback | Both. Reports alone show no queue until it overflows. |
| Audio beside video | By arrival; by sender reports | By arrival until both tracks have a report, so that the start waits for nothing. |

FFmpeg 9 sent 10 s at 2 Mbit/s, with marks in picture and audio. One run each:

| Line | Pictures exact in the export | Audio after its picture |
| --- | --- | --- |
| Clean, in either DTLS role | 300 of 300 | 6 to 7 ms |
| 3% loss, NACK behind a receiver report | **69** | |
| 3% loss, NACK alone in its datagram | 300 | 7 to 8 ms |

We had sent compound packets, as RFC 3550 asks, and Chromium heeded them. FFmpeg resent nothing until the NACK came alone (RFC 5506).
FFmpeg also warns that it could not read the answer to its DELETE. We guessed that it wanted a body, and were wrong.

**Our first congestion feedback named no source, and Chromium ignored it.** The test's small picture passed all the same, but a busy 480p picture fell to 30 kbit/s
within 9 s. With the video's source named, Chromium reaches 1.4 to 1.7 Mbit/s in 3 s (two runs). By default it then shrank that picture to 180p; with
`maintain-resolution` it stayed at 480p and 1.8 Mbit/s.

The fuzzers `sdp` and `rtp` ran for 40 s each (143,449 and 166,635 runs), and found nothing.

## A test that failed now and then

`product.whip` failed once with every picture recorded and no NACK. A log of the line showed the cause: Chromium often repeats its last packet unasked, as padding.
That mended 8 of 18 losses before the next packet could reveal them. The test's line now loses that copy too, and its assertions are unchanged.
