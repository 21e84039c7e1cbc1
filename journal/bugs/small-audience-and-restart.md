# Lanes from the origin never paused, and its restart shed viewers

**Showed.** In an audience of three on narrow downlinks, one hiccup broke promise 3. After the origin's restart, viewers that played were shed though
upload was ample (simulated).

**Cause.** Lanes from the origin were exempt from pausing. And while the trees grew again, every lane looked sold out.

**Fix.** Only lanes with receivers are exempt. A viewer that plays is not judged while the stream stands still, nor for 3 s after.

**Test.** `NarrowDownlink.PausesLanesFromTheOriginToo`; `scenarios/own-delays/restart.toml`.

**Found by.** An independent tester.

**Cost.** A real shortage is shed 3 s later after an outage.
