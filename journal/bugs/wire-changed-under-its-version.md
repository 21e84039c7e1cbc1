# The wire changed while its version stayed

**Found by** a reading of the changelog against the release b2691eab.

**How it showed.** It never ran so. Statuses, segments' bodies and the trackers' messages had changed since b2691eab, and both said version 7.
An old viewer would have linked with a new server and misread it, where it should be told to upgrade.

**Cause.** The golden record allows the digest of an unreleased version to be replaced, and the changelog still had b2691eab's changes under "Unreleased".

**Fix.** The version is 8, version 7 has its released digest back, and b2691eab has its own section in the changelog.

**Test.** `GoldenBytes.ChangeOnlyWithTheVersion` fails with version 7 and the released digest.
