# A returning standby enforced a revocation that had been lifted

**Found by** the check of the operator's tools.

**How it showed.** A good edge exited in mid-event when the standby came back (3 of 3). With a backup from before revocations were settings, the revocation returned to the other server too.

**Cause.** The tracker got the file's names before etcd had been read, and keeps a revocation for good. Lines beside old settings were stamped with the present time.

**Fix.** The file alone only keeps an edge unlisted, for as long as it names it. An edge is told to exit by the acting origin's list, or by settings that have met etcd. Imported lines get a stamp below any lift.

**Test.** `product.revocation`, `Directory.AListFromAnOldDisk…` and `SettingsRestart.ARevocationBesideSettingsOfTheOldFormat…`.
