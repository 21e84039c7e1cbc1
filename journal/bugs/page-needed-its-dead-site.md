# A page could not change its way once its own site was dead

**How it showed.** A fan without UDP had watched through the acting server for a minute when that was killed. The page never reached the standby.

**Cause.** Each change of way starts a new viewer, which fetched its code anew from the page's site. Browsers may keep that for only a minute.

**Fix.** The page fetches the code once, and starts each worker from a blob. If a site's own Content-Security-Policy forbids that, it goes on as before.

**Test.** In `product.watch_page`, "a page that loses UDP in mid-event...".

**Found by** an independent tester.

**Cost.** The page keeps the code in memory, and its policy has `worker-src 'self' blob:`.
