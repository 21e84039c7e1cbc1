# A flag brought back a replaced stream key

**How it showed.** A standby was restored from a backup that was older than its `--stream-key`, and both servers returned to that key. Leaving the flag out brought back the default key (3 of 3 each).

**Cause.** The local disk alone said whether a flag had changed, and the default counted as a flag.

**Fix.** The pair shares what each server's flags were last. A flag that is absent changes nothing, and neither does giving it again. A flag gives way to a change that was confirmed after the server's start.

**Test.** `SettingsRestart.OnlyANewValueOfTheFlag...` and `product.api_order`.

**Found by** the check of the operator's tools.
