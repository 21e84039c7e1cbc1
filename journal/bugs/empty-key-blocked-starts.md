# A first start on a full disk blocked every later one

**How it showed.** An empty `event.key` stayed, and each start said that it was not a key. Two `keygen`s at once could also both succeed.

**Cause.** The file was made before it was written, and nothing kept a second writer out.

**Fix.** An empty file counts as no key, a failed write leaves it empty, and the writer locks it.

**Test.** "the empty key" in `tests/product/export_test.mjs`, and `KeyFile.OfTwoMadeAtOnceOneIsRefused`.

**Found by** an independent tester.

**Cost.** None.
