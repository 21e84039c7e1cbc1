# Keeping WHIP's sound in step

**The problem.** One rule moved the audio whenever the two latest sender reports showed a skew of 30 ms to 3 s. It was both
[too eager](bugs/whip-reports-cut-the-audio.md) and [too shy](bugs/whip-sound-early-after-a-mute.md).

There are two kinds of evidence, and each can mislead. Reports are exact from Chromium, but come only every 5 s for audio. libdatachannel's are
late by as long as the last frame took to encode. Arrival is known at once, but includes every queue on the way.

| Option | Verdict |
| --- | --- |
| Raise the bound of 3 s | The sound is wrong until the next report, and a sender with two clocks is believed. |
| Follow the median of the reports | It still moves when half of the recent pictures were slow. |
| Place all audio by its arrival | Each stall of the line becomes a lasting offset. |
| **Move only if all recent reports agree, and use arrival only after a gap** | Chosen. |

The first three were rejected by reasoning, and not built.

**A gap has three causes.** If the sender's audio thread was held up, the rest follows in a burst, so the audio is held for 200 ms and its least
lag counts. If the line or a host stalled, the video is late too. Only otherwise has the clock stood. A wrong judgment is mended by the next report.

**Which track moves.** Moving audio back drops samples. So delays only grow: early audio gets silence, and early video shows one picture
longer. Two servers that take one encoder by WHIP may make that step at different pictures. That was not tried.
