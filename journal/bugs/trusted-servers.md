# Trackers, relays and etcd must be trusted

**Still open** for servers that are not revoked. The second point is [mended](../revocation.md).

- **A tracker, or a relay with `--web`, can let anyone in.** It holds the key that signs passes, so that tickets work without the origin.
- **So can whoever reads a tracker's path.** Trackers have no key of their own, so the origin seals its secrets to whichever key comes with its token. A first key cannot be pinned, since a restart brings a new one.
  The organizer would have to give each tracker a key.
- **Any of them can tell a joiner of an earlier event** under the same key. The beacon is truly signed, and the joiner has no time but theirs: its own clock may be hours off. A new key for each event prevents it.
- **Whoever can write to etcd can fake an end or a hole.** The record is not signed. If it were, a rehearsal's could still be put back, and that is also what a restored etcd looks like. Give etcd a password.

**Test.** `Trust.*` and `KnownIssue.WhoeverCanWriteToEtcd...`, which are expected to fail.

**Found by.** An independent reviewer, by reading.
