# Kept input that was lost with its `.held` file left a silent hole

**How it showed.** With both files gone, or all of `input/`, the export succeeded without those seconds. So it did if the chunk was gone and its `.held` file unreadable, as after a full disk had refused that.

**Cause.** The only witness lay beside what it witnessed.

**Fix.** Each `.held` file has a twin, `.owed`, in the archive's own folder, and either one shows the loss. To remove all three is how an organizer gives that input up.

**Test.** `Kept.AFileThatIsLostWithItsMarkOrItsFolderIsMissed`. Seen to fail in a build with the fix taken out.

**Found by** a developer.

**Cost.** One more small write for each write of kept input, and a sync for each file that is removed (not measured).
