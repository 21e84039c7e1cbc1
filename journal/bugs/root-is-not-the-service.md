# With the package, root's commands did not see what the service sees

**How it showed.** `sudo mixcast check` passed with a certificate or key that only root could read, and the service then failed. With only `MIXCAST_CONFIG` set, `ticket` and `archive` looked in root's home folder.

**Cause.** The units run as a user of their own, and name their folder in their own environment.

**Fix.** Given `/etc/mixcast/mixcast.toml`, `check`, `archive`, `ticket` and `handover` take `/var/lib/mixcast` for the default folder. `check` fails for a file that the packaged unit cannot read, or a folder that it cannot write, and says what to do. If the unit has been edited, it warns.

**Test.** `Service.*`. They judge by modes and paths, and were not run under systemd.

**Found by** an independent tester.

**Cost.** A changed exit status.
