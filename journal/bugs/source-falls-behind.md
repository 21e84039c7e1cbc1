# A source that falls behind without a pause is played late (open)

**How it showed.** On a line a fifth narrower than the bitrate, input was dated 12 s too young after a minute (simulated).

**Cause.** Input is born when it is read, unless a pause shows that it has piled up.

**No fix is possible.** An encoder whose timestamps run a fifth slow, such as a camera that gives 24 pictures a second and stamps them as 30, delivers the same bytes at the same times. Its pictures are live.
The origin sees nothing else, so any rule dates both alike. Believing the timestamps leaves that source without a picture from its first seconds to the end. Any real clock that is slow does the same in time: 100 ppm is 1 s in three hours.
A narrow line gives a late picture instead, and only for as long as it is narrow.

**Test.** `Dating.ASourceThatFallsBehindWithoutAPauseIsOld`, which is expected to fail.

**Found by** a developer, while mending [a narrow line's backlog](backlog-on-a-narrow-line.md).
