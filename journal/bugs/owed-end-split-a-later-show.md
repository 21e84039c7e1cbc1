# An End that only etcd had was stored inside a later show

**How it showed.** A show's End reached only etcd. The next day's began on a server without `--partner`, which was restarted with it in mid-show. `--event 2` and `--event last` each succeeded with half of that show.

**Cause.** [Storing such an End](end-that-nobody-could-store.md) took every segment in the record's term for the ended show's. But a lone run numbers in that term too.

**Fix.** The End is stored only if the newest segment was born at most 2 s after it. At first that was a minute, and a lone run that was restarted so soon was still split.

**Test.** `End.ThatIsOwedIsNotStoredInsideALaterShow` and `End.NorInsideOneThatBegan...` fail without the fix.

**Found by** an independent tester. **Cost.** In that case the End is lost again, which is a known issue. A lone run that its server's clock puts wholly before the end of those 2 s still counts as the ended show's.
