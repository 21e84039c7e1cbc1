# An origin that came back with an empty disk lifted the doubt about what it had published

**How it showed.** A was cut off with the encoder, replaced, and ordered on for 10 s. It came back with an empty disk, and End was pressed at B. The export succeeded with 124 of 446 frames.

**Cause.** B asked whether A had input when it was last heard, and took the answer from A's new process.

**Fix.** A server remembers the last word of the process that held each term. That of a later one can only add to a doubt.

**Test.** `Terms.AnOriginThatIsBackWithAnEmptyDisk...`.

**Found by** an independent tester.

**Cost.** Where an export would fail while the origin is away, it now also fails once that is back without its disk.
