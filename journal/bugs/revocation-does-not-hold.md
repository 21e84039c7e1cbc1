# A revoked edge came back

**How it showed.** It served the next event after the standby got a new disk. A revocation after an End did nothing. With the `--key` of one channel, the command revoked the edge of another (3 of 3 each).

**Cause.** Revocations were one server's file, which only a running origin read, and first a second after its start. An unreadable file counted as empty.

**Fix.** A revocation is a shared setting, and the file mirrors it: added lines revoke, and removed lines lift. A missing or unreadable file changes nothing.
The command waits until the running server has confirmed the revocation, and refuses the key of another channel. A call of the API in place of the file would not have worked with a stopped server.

**Test.** `SettingsRestart.*` and `product.revocation`.

**Found by** the check of the operator's tools.
