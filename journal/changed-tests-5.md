# Tests that the last fixes changed

A reviewer who had changed none of them read them, and ran none. Changes that only add assertions are left out.

| Test | Change | Verdict |
| --- | --- | --- |
| `watch_page` | 1 MB bounds the folder with each form of the viewer's code, in place of the whole folder. | Weaker. The folder has 1.2 MB, and would fail the old bound. |
| `last_pictures` | The expected failure is strict. | Stricter. For a while FFmpeg ran without `nice`, which eased the workload, so that was taken back. |
| `HlsSessions.AnyServerWithTheKey…` | `HlsFolders.*` replaces it. | Wider, but weaker in two points, by [design](bugs/good-hls-folders-were-refused.md). A folder is not tied to an address, and its first 36 digits are not altered. |
| `OriginRestart.*` | `back_up` skips a file that vanishes. | As strict. Any other error fails, and the old copy had no subfolders either. |
| `page_buffer` | It reads the parts from the folder for a web host. | Stricter. |
| `Restart.GoesOnFromItsOwnFolder…`, `files_as_shown`, `OddEncoders`, `Terms.AnOriginThatKeptEtcd…` | Expected failures became plain tests. | Stricter. |
| `certificate`, `PackedGap`, `HorizonOfAPair`, `hints` | They have more inputs, codecs or checks. | Stricter. |
| `Numbered.KnownIssueALoneServerThatReboots…` | It was renamed. | The same. |
