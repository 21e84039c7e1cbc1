# What the badge may claim

**Problem.** A new user saw a green "On air", and a `/healthz` of 200, while the port was closed, while the machine had no network, while the
codec was one that no browser played, and while viewers got 5% of the video. The badge meant only "segments are being published".

Now it starts from what viewers report: the share that has a picture, times the share of video that those play on time. Causes are looked for apart
from that (`advice.cpp`), so trouble that has no known cause still turns it red.

## Is the port open?

An empty room and a closed port look the same from inside.

| Option | |
| --- | --- |
| Send to our own public address | Few routers turn that around, and one that does may still be behind a carrier's NAT. |
| Believe the router's port mapping | It knows nothing of the machine's own firewall. |
| Believe a spare tracker's answers | They come back through the hole that our announcements made. |
| A service of ours that knocks | Nothing else in mixcast depends on a third party. |
| **Wait for a request with a proven address from outside** | The very thing that a viewer needs. Until then the badge is amber and `/healthz` is 503. |

The price is that a sound server with no audience yet is "not healthy". The guide therefore has the organizer open the link on a phone.

**Cut off** is the same evidence running out: the last request from outside was not a goodbye, and none has come for 5 s. That first applied
to browsers too, so closing that phone's tab could raise the alarm. Now the silence of one or two browsers means nothing.

## A mapped port

A viewer that has mapped a port does not call itself open either. It tells the trackers the port, if they see it at the router's outer address, and is
open once strangers' knocks arrive there. Telling the port matters: miniupnpd makes only the inbound rule, so behind a NAT that picks
ports at random, the one that trackers see is not the mapped one. `port_mapping_test.cpp` has two such viewers fed by a third.

## An export that holds everything

FFmpeg chooses its streams by PID, from the first seconds of its input. So it dropped a backup encoder, or all sound after a mute start, and exited with 0.

| Option | |
| --- | --- |
| A file for each encoder, then FFmpeg's `concat` | The first file still decides which streams there are, and it takes the disk twice. |
| Link libavformat | Full control, but every build then needs FFmpeg's libraries, and all that they need. |
| **Split the tracks ourselves** | Each is a transport stream of its own with our timestamps, so FFmpeg has nothing to guess. Its count of frames is checked against ours. |

These were weighed, not all built.
