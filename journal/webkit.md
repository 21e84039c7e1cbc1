# Safari's engine

**Problem.** Many fans have an iPhone or a Mac, and the page had never run in WebKit. A review by reading found six faults. No Apple device is at hand.
Debian's WebKitGTK 2.50.6 is: it has Safari's DOM, WebCodecs and ManagedMediaSource, but GStreamer for its media, and no WebRTC. `product.webkit` drives it by WebDriver under Xvfb.

## What it showed

| Tried | Result |
| --- | --- |
| The page as released | The tab crashed within a second. |
| `AudioData.copyTo` as `f32-planar`, without a format, and as `f32`; mono, and stereo for the first | A crash each time. |
| `copyTo` stubbed | It played until the first click. Then `getOutputTimestamp().performanceTime` gained 2 s a second, and the picture froze for good. |
| Media Source as released | It played, and changed `playbackRate` at least 5 times in 18 s (sampled once a second). In Safari each change is said to stop the picture (WebKit bug 208142). |
| Media Source with the rate held at 1 | The buffer stayed under 0.12 s, and ran dry again and again: the viewer slows down by up to a tenth while it builds its delay. |
| A buffer of 0.8 s, filled by `playbackRate = 0` | A wrong guess: WebKitGTK reports 0 and plays on. |
| **A buffer of 0.8 s, filled by `pause()`** | 24 s without a stall. The viewer's slowing used 0.4 s of it. |

A clip that FFmpeg loops with `-c copy` kept WebKitGTK reopening its stream: its buffered range ended at each seam, which Chromium plays across. The test uses an unbroken source. An encoder with holes in its timestamps may thus stall WebKit; that is not traced.

**WebKitGTK hangs in about one start in seventy** (4 of 273 new browsers on a busy machine, and none of 108 reloads). Its main thread then waits for ever inside GStreamer's `gst_pad_push_event`, before the first picture.
Reading pixels back is not the cause, and loading the codecs on an empty page first did not help. The page's first seek, which races the pipeline's start, is the suspect. That is not mended:
the test starts one more browser after such a hang, says so, and fails at a second one or at a crash.

## Decisions

- **Three things are told by name** (`web/player/quirks.js`), since trying cannot find them: a crash, a stumble that no script sees, and an iPhone's full screen. All else is judged by behavior.
  An output timestamp from the future is not believed. A decoder that takes 20 pictures over 3 s and puts out none gives way to Media Source. Frames are found by the nearest timestamp, and sorted.
- **Safari 26 on a Mac or iPad keeps WebCodecs.** Sending all of WebKit to Media Source would leave one path, the tested one. But it costs a second of delay and *Audio only*, for faults that were seen only in the GStreamer port.
- **An iPhone takes Media Source**, for full screen. AirPlay stays off, since ManagedMediaSource demands `disableRemotePlayback`.
- **Rare changes of rate** would spare the 0.8 s before the first picture. They were not built: what a change costs can be seen only in Safari.

Safari's own decoders, its autoplay rules, its mesh and a real full screen remain untried. The tests for misordered frames, a mute decoder and the iPhone dress Chromium up.
