# Tests that changed along with the fixes for events, exports and tickets

Someone who had written none of these changes read their diffs, except where the table says otherwise.

| Test | Change | Verdict |
| --- | --- | --- |
| `Proof.WithPartnersTheEnd…`, `WholeInput.AnExportNamesABlindStart…` | They demand a doubt where they had demanded none. | Stricter. |
| `AnEventThatABlindServer…` | It is no longer expected to fail. | Stricter. |
| `RivalGuard.ARunThatBeginsAtOnce…`, `TwoLoneOrigins…` | They demanded opposite things, and are one test. | Not checked. |
| `export`, `ingest` | Exports fill gaps with silence, and both had come to accept any. The first compares each frame again, and the second allows silence only between encoders. | The first is as strict. The second was not checked. |
| `ChangingEvent` | It accepts exit 0 for a rung that begins 1 s late, as 45bcb271 did. | Looser. That hid lost pictures in mid-event, so it now demands the exact count. The last step was not checked. |
| `page_buffer` | A joiner begins in the lowest rung, and a new case has it climb. | As strict. |
| `standby_health` | Its exports have no `--accept-holes`. | Stricter. |
| `simulate-known` | Only promise 3 may break, for at most a quarter of the viewers. | Stricter. |
| The longest simulated stories | Their guard against hangs is 1,200 s, since they run beside the compilers. It was 300 s. | No assertion changed. Not checked. |
| `last_pictures` | Its first form tried up to 12 times. It runs once, and lets a slow transcoder join at a later keyframe. | Not checked. |
