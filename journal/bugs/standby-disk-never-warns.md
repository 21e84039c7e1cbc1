# A standby never warned that its disk was filling

**How it showed.** With three minutes left its badge was green, and `mixcast_disk_time_left_seconds` infinite.

**Cause.** The time was reckoned from what the server itself publishes.

**Fix.** The rate of its copies counts too. That is measured by their births, so that catching up raises no alarm.

**Test.** `StandbyGauge.ItsDiskFillsAtTheRateOfTheCopies`.

**Found by.** An independent tester.

**Cost.** Not measured.
