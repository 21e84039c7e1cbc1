# A ladder's viewers lacked a language that its first program did not list

**How it showed.** French was in no viewer's PMT, though its packets were sent.

**Cause.** Every version got the first program's PMT.

**Fix.** That PMT also gets each language and data track that only other programs list. Copies of one language stay out.

**Test.** `LadderSplitter.EveryRungHasALanguage…`.

**Found by** the check of inputs and ladders.
