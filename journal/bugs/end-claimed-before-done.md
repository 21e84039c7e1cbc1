# "The event has ended", when it had not

**How it showed.** End, and SIGTERM within a second: `broadcast` said that the event had ended. Viewers waited on, and the archive had no end.

**Cause.** It reported the organizer's wish, which it acts on once a second.

**Fix.** It says so only once the end is stored, and otherwise that the event is not ended. An end that cannot be stored is an error.

**Test.** "a stop just after End" in `tests/product/export_test.mjs`.

**Found by** an independent tester.

**Cost.** None. The control room still answers End before it is done, so a script should wait for the message.
