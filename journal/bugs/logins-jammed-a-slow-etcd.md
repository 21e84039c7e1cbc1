# A pair's own logins jammed a slow etcd

**Found by** the check of upgrades.

**How it showed.** Nobody was elected for 40 s, while etcd got 269 logins.

**Cause.** A login had the 600 ms of any call, and was repeated at once, while etcd still hashed the abandoned ones.

**Fix.** A login gets 1.2 s, and twice as long after each failure, up to 4.8 s. It goes on while its caller gives up, and a stop ends it.

**Test.** `Etcd.ALoginMayTakeLongerThanACall`.
