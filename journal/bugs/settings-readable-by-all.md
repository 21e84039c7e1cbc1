# The package's settings could be read by every user

**How it showed.** By reading: `/etc/mixcast/mixcast.toml` may hold etcd's password and a relay's ticket, and had mode 644.

**Cause.** The services run as dynamic users, which could not read it otherwise.

**Fix.** It has mode 600, also after an upgrade, and systemd hands each service a copy (`LoadCredential`).

**Test.** `Tidy.ThePackagesSettingsAreOnlyForRootAndTheServices`, and `packaging/test-units`.

**Found by.** An outside review.

**Cost.** `mixcast check --config` on that file needs root.
