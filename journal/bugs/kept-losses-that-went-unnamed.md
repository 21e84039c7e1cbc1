# A partner's copy of damaged kept input passed for whole

**How it showed.** A partner's export succeeded with the hole of a file that was damaged before it was copied.

**Cause.** The partner made its `.held` file from what it got.

**Fix.** The `.held` file of a lost or damaged chunk is copied first.

**Test.** `Kept.APartnerLearnsOfWhatWasLostBeforeItGotItsCopy`.

**Found by** an independent tester.

**Cost.** Partners now send `.held` files. Such an export fails also where a partner's own input covers the hole.
