# A variant's backup became a rung

**Found by.** A test of the players.

**How it showed.** A master playlist listed each variant for two groups of audio, and all of that again for a backup server. The carried event had a rung twice, and players got nothing from the mesh.

**Cause.** A variant was compared only with the chosen ones. The backup of one that had been left out as a repeat matched none.

**Fix.** It is compared with all earlier ones.

**Test.** `HlsLineup.HasEachVariantOnceFromTheHighestDown`.
