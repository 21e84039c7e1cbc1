# A server's first input passed for live if it came in a pause

**How it showed.** A standby that had had no input yet was paused, and the encoder sent it 10 s. End was pressed at its partner. Both exports had 300 of 600 pictures, and succeeded.

**Cause.** The pause fell between the loop's sleep, which had found no input, and the next look at the clock. So the origin took it that nothing had piled up, and dated the backlog as live. At End a standby does not keep its last 400 ms.

**Fix.** A look that comes late asks the pipe again. With the pause forced to that spot, the exports then had all 600. [Another fix](standby-dropped-the-end-of-a-backlog.md) keeps a large backlog however it is dated.

**Test.** `Ingesting.TheFirstInputIsOld...`.

**Found by** an independent tester.

**Cost.** Up to 20 system calls a second.
