# A viewer of version 1 says that no tracker answers

**Not mended: no fix is possible.** Such a viewer prints only its own words. A tracker's answer can choose among "the broadcast has not begun", "too many viewers are joining" and
the words for a bad ticket (`tracker_client.cpp` before 8ac6e25), and each would be a lie that keeps the fan waiting. "No tracker answers: ... the link may be old" is the least wrong.
The organizer sees these viewers in `mixcast_tracker_other_version_requests_total`. From version 2 on, they are told.

**Test.** `Version.AViewerOfVersion1GetsAnAnswerThatItCanRead`, which is expected to fail.

**Found by.** An outside review.
