# SRT with every sender, and without holes in the sound

libsrt runs with timed delivery and dropping off, since [both lost video](bugs/srt-loses-input.md). That had three costs, all seen on real processes.

| Problem | Before | Now |
| --- | --- | --- |
| 1% loss, RTT 100 ms, `latency` 500 ms: holes in the page's sound in 30 s | 15 to 23 | 0 |
| One packet is never resent, at 2.5 Mbit/s | Output stops for 10 s, and for good after 34 s | Every second has at least 90% of its bytes; the packet is named after 0.6 s |
| A caller built on gosrt (MediaMTX) | "peer doesn't agree on SRT flags" | It connects |

Each row is the gain of one change below. "Now" is one run each, on a busy machine.

## The obvious fix, not taken

Turning both options on mends all three rows. It also brings back the loss of every outage longer than the latency, and of the last packets at each
close. Offering it as a mode would leave the default wrong for somebody.

## Jitter

Frames are born when the origin reads them, so a resend's delay was in the births, where no playback delay removes it.

- **Date every frame by its timestamp, and hold nothing.** Not built. A source that writes in batches of over a second would then have each batch's first frames too old to publish.
- **Always hold for the latency,** as other receivers do. `srt-live-transmit` in front of the origin had 0 to 3 holes. It adds 120 ms on a clean line.
- **Hold for twice the worst lateness so far, at most the latency.** Chosen. The first loss or two still show, since the delay grows then. It never shrinks, since each change is a glitch.

With timed delivery off, libsrt ignores the latency that the caller asks for. We read it from the handshake.

## A packet that never comes

Some senders forget a packet after their latency, and send no drop request. Skipping it in our own queue did not move libsrt's window, which filled after 8,192 packets.

- **Close the connection.** That costs seconds, and not all encoders call again.
- **Give up after a fixed time.** On a congested line, or one whose return path is down, the packet does come later. Any limit short enough for viewers loses it.
- **Ask for later packets as witnesses.** Chosen. A sender that resends ten in a row, and not the older one, no longer has it. Independent loss imitates that at most once in 4^10.
  We then hand libsrt the drop request that the sender owed.

## gosrt

It demands both flags in the listener's answer. We set them in the outgoing handshake only. That alone would let libsrt's senders drop what is a
second old, so the answer also states a latency of 60 s. Tests of outages and closes pass as before. An encoder that shows the agreed latency shows that figure.

That was tried only as far as connecting. When gosrt's own client published, only its first 564 bytes came out, in silence: it gives every message the number 1, and
we ordered by those. We now order by the packets' numbers.

## A congested line

Ten seconds of a line at half the bitrate stopped the picture for twice as long as by RTMP. SRT has no congestion control. The encoder sends every new
packet and resends every lost one, so the oldest seldom gets through, and nothing can be passed on until the line has recovered.

Real processes, FFmpeg 5.1 at 2.5 Mbit/s, a line with a queue of 200 ms, on a busy machine. Each figure is one run.

| The picture stood for | One server | Two servers on one line |
| --- | --- | --- |
| RTMP | not run | 8.4 s |
| SRT before | 8.9, 12.0 s | 16.3, 14.6 s |
| A fixed flow window of 48 or 240 packets in every ACK | not run | 17.0, 18.6 s, and **the connection broke** |
| A window from the first lasting loss on, widened by silence | 11.0 s, and **packets were lost** | 17.1 s, likewise |
| The same, only for callers with `tlpktdrop=0` (`SrtWindow`) | 5.1, 5.6 s | 6.9, 6.9 s |

We first blamed the breaks on a window that is lost whole, after which nothing shows the loss. That can happen, and silence now widens the window.
But a trace showed no resend at all for 10 s: libsrt 1.5 resends nothing while new packets wait, if its peer says that it drops late packets. We said
that to every caller, for gosrt's sake. Now the answer echoes the caller's flag, and the printed address turns it off. Other callers get no window.

The new test then hung in two runs of five, after the encoder's last write. libsrt 1.5.1 seems to sleep through a window that opens then, so each probe also reports
a packet that we have as lost, which wakes it. Two more runs of 15 got nothing through: libsrt sends no ACK while the oldest packet is missing, so the window
is now announced by an ACK of our own.

Through a proxy that passes half of the packets, 478 of a possible 500 came out in time, against 1 before. The encoder sent 3,844 packets, against 53,265.
A window that grows while nothing is overdue makes that 465 and 6,600. We pay that, since a fixed one would throttle a stream behind other traffic's long queue.

## What it rests on

`srt_tap.cpp` stands in for `sendmsg` and `recvmsg`, and expects libsrt to pass a header and a body. `tests/product/senders_test.mjs` fails if a
later libsrt does otherwise. It also discards unencrypted data, which libsrt 1.5.4 let displace the true packet.
