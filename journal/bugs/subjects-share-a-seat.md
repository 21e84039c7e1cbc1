# Subjects that were not UTF-8 shared a seat

**How it showed.** `ticket --subject` wrote the same seat for Müller and Möller in Latin-1.

**Cause.** JSON holds only UTF-8, and other bytes were replaced.

**Fix.** Such a subject is refused.

**Test.** `TicketCommand.RefusesASubjectThatIsNotUtf8`.

**Found by.** An independent tester.

**Cost.** Not measured.
