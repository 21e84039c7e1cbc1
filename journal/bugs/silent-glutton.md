# A stranger that tells the trackers nothing takes several streams

**Still open, and no fix was tried.** docs/security.md said that a viewer cannot take many streams for long under one key, and admitted further down that it can.

**How it shows.** One stranger that orders every segment from all of 30 viewers as a repair gets three streams (simulated). No promise of the picture broke, even with 24 of them.

**Cause.** Only the ledger sees the sum, and it holds a host to its own word. One that has said nothing cannot be told from an honest viewer that is slandered while its statements are lost.

**Test.** `Pests.OneThatTellsTheTrackersNothingGetsFewStreams`, which is expected to fail.

**Found by.** An audit of docs/security.md.
