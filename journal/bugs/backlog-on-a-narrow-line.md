# A backlog on a narrow line was played 13 s late

**How it showed.** After a 6 s outage of an RTMP encoder's 4 Mbit/s line, a viewer played 500 of 1,139 pictures over 6 s old.

**Cause.** A backlog passed for live once it had not gained on the clock for 400 ms. On a line of finite rate a large keyframe sets it back for longer than that, and so does a second outage.

**Fix.** The patience grows with the setback, and with the time for which it has been seen to gain, up to twice the lag and 5 s. The time in which it makes up for a further stall does not count.

**Test.** `NarrowLine.*`.

**Found by.** An independent tester.

**Cost.** A source that catches up for a while, and then stays behind for good, can take up to 5 s to be played again. Not measured.
