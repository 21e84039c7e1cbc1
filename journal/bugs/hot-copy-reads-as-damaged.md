# A copy of a running server's folder read as damaged

**Found by** a review of the exports, by reading.

**How it showed.** After such a copy was restored, an export failed on "damaged" kept input until the scrubber reached the file, which can take hours. The partner's export worked.

**Cause.** The copy can take a kept chunk before its `.held` file, which then names cuts that the chunk lacks. `take_stock` trusted that file, so it never asked the partner for the tail.

**Fix.** A start reads the ends of each kept file that is short of the full size, and holds only what is there. The mark stays, so the export fails until the partner has sent the rest.

**Not chosen.** Lowering the mark. Such a copy is byte for byte a file that the disk has cut short, and it does lack input that was synced. Reading only each writer's last file: a server that catches up writes earlier ones too.

**What is left.** Without a partner, the copy's export names the file and fails, for that event only.

**Test.** `Kept.ABackupThatGotAFileBeforeItsMark…`.
