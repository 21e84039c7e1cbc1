# A check of the export's result, apart from the joiner (built, not yet in use)

## The problem

The joiner decides what goes into an export, and the same code says whether that is proved. Two of its mistakes gave exit 0:
[a lost opening](bugs/a-mended-opening-was-taken-for-pruned.md) and [sound that came twice](bugs/a-restarted-standby-repeated-sound.md). Its own check looks only within 3 s of a seam, and neither had one.

## The design

`FrameCheck` reads every stored run and spare, and the result, with the plain stream reader. A frame is known by its bytes, and a picture by its slices.
A frame that both have once, at about the same birth, is an *anchor*. Three or more stored frames that adjoin an anchor and are not in the result are an omission. Three that follow a later frame of the same stored stream are a repeat.
So another encoder's input, a still, a loop and silence are not judged. It speaks only if the export has no other hole.

## What it found

It ran on the 3,379 exports of the joiner's tests that had not failed (simulated failovers on real streams).

| Rules | Exports with an alarm | Cause |
| --- | --- | --- |
| As above | 75 | Datagrams that were stored out of order, rungs that each server encodes, and frames that the result has in another form |
| A repeat needs an unbroken stored stream, and an omission a step in the result's timestamps | 9, of the tests that had alarms before | 8 are true: sound before the first keyframe of a spare whose beginning is gone. One repeat, after a loss that leaves no mark, is not traced. |
| Such a spare counts from its first keyframe | Not run | |

With the joiner as it was before those two fixes, the check named the repeated sound and an omission in the tests of early sound.

## Why it is not in use

A false alarm keeps an End at 202 for good, and the one alarm that is left is not understood. The check has not run beside real servers. It parses all stored bytes once more, and holds about 50 bytes for each frame: neither cost was measured.
[The patch](unlanded/frame-check.patch) has it, with its tests.
