# A slate that two variants share stopped the server

**Found by.** A test with ordinary packagers.

**How it showed.** `broadcast --carry` exited, and said that segments differed only in their query.

**Cause.** `Wrapper` took any address that two tracks had for that case, and its failure ended the input.

**Fix.** `Wrapper` never fails. If two tracks have one path with other queries and other bytes, it says so and announces no place for them, so players ask the CDN. The same goes for a name of over 1,000 bytes.

**Test.** `Carrying.VariantsMayShareASlate` and `…VariantsThatOnlyAQuery…`.
