# Timestamps at a takeover by RTMP

## The problem

OBS counts each RTMP connection's timestamps from its own start. An exact takeover then has the very next picture, but its timestamps leap in the middle of a GOP.
`watch` passed that on, but the page's player begins a new stream at a leap, and HLS needs a keyframe for a discontinuity. On two real servers whose timestamps
were 100 s apart, the page's reader stopped at the first switchover. FFmpeg's reconnecting output also gave offsets of 80 ms, which look like two lost frames.

## Options

| Where the timestamps move | Why not |
| --- | --- |
| In each player and HLS server | That is four places in two languages. Relays that joined at different times would also serve different bytes under one chunk's name. |
| In the successor, between its disk and the mesh | The archive would no longer match the `published` lines. |
| In the successor, from the splice on | Its run and its spare would have different bytes at one offset of a take, and the leap would lie just where the export cuts the audio. |
| **In the standby, before its input is recorded, as soon as it has a tie** | Chosen. Only this one was built. |

The standby's take then has one leap, about half a second after it connects, where no export needs it. The MPEG-TS of an RTMP input is our own making, so no promise
about the input's bytes is touched. An input of MPEG-TS is never changed.

`product.two_server_encoder` now finds every picture through two switchovers in `watch`, in a relay's HLS and in the page's frame reader. No real browser was tried.

## Wrong guesses

- **Only large offsets need it.** A step ahead of under a second passes for lost frames, so the first version left those alone. But viewers take that same step for
  a skip at the takeover. The leap is now marked with `discontinuity_indicator`, and a shot ends there however small it is.
- **The export will prove the tie again after the leap.** In 1 of 12 trials with three takes, the predecessor died 1.7 s later, and the seam was named.
  A proof now carries over a marked leap, at offset zero.
