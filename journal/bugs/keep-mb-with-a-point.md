# `keep_mb = 5.000` pruned the recording to 5 MB

**How it showed.** Much of Europe writes five thousand so. `check` passed it, and the start pruned.

**Cause.** Every numeric flag was read as a double and written out again, which dropped `.000` before the whole number was parsed.

**Fix.** The point stays, so every setting for a whole number refuses it. The first fix refused every point, since a TOML number's value does not tell `5.0` from `5.000`. That refused `500.0`, which had worked. Now only a point before three digits is refused, and TOML's numbers are read as they are written.

**Test.** `ServersFiles.FiveThousandWithAPoint*`.

**Found by** the check of the operator's tools.
