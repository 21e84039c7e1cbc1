# An End that only etcd had was stored inside a later show

**How it showed.** A show's End reached only etcd. The next day's began on a server without `--partner`, which was restarted with it in mid-show. `--event 2` and `--event last` each succeeded with half of that show.

**Cause.** [Storing such an End](end-that-nobody-could-store.md) took every segment in the record's term for the ended show's. But a lone run numbers in that term too.

**Fix.** The End is stored only if the newest segment was born at most a minute after it.

**Test.** `End.ThatIsOwedIsNotStoredInsideALaterShow` fails without the fix.

**Found by** an independent tester. **Cost.** In that case the End is lost again, which is a known issue. A lone run that begins and is stopped within that minute counts as the ended show's.
