# A restart erased intact segments behind one flipped bit

**How it showed.** With syncs of 0.5 s, one bit flipped early in the last commit. The next start cut off the 12 published segments behind it.

**Cause.** Nothing told damage in the last commit from a torn write, and recovery cut both off.

**Fix.** The file `newest`, the notes and the key's mark prove that a commit had been synced. Its intact records then stay. What nothing proves is moved to a `.torn` file.

**Test.** `Recovery.Keeps*`, `Recovery.SetsAside*` and `Harmed`.

**Found by** an independent tester.

**Cost.** One unsynced write of 32 bytes for each commit. Not measured.
