# A replaced stream key beat the new `--stream-key` of both servers

**Found by** the check of the operator's tools.

**How it showed.** etcd was replaced, and the server that had missed the last change started first.

**Cause.** That server dated the flag by its own old key. The other saw that a partner had had the flag, and took it for an old one.

**Fix.** A partner's flag counts as old only if the API or another flag has come after it.

**Test.** `SettingsOrder.APartnersFlagIsOutlived…`.
