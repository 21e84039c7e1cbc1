# Numbers can fall after a clock was resumed from the folder

**Found by** the contract's check, in the story of a clock that is set back.

**How it showed.** The fourth start published a number about 900 below an earlier one. It had lost its disk, its trackers and its viewers, and the clocks were right again.

**Cause.** By reading: a resumed clock steps 10 s beyond the folder, and so runs ahead of the true time.

**Fix.** None yet. Only partners need that step, so a lone origin could take 0.1 s. That is untried.

**Test.** `Restart.GoesOnFromItsOwnFolder…` bounds the step, and expects it to be too large.
