# A thumbnail's end passed for the poster's

**Found by** the check of the operator's tools.

**How it showed.** `PUT poster` answered 200 for a third of a camera's JPEG.

**Cause.** The test for wholeness searched the bytes for a scan and an end marker, and the Exif thumbnail has both.

**Fix.** The segments before the first scan are skipped by their lengths.

**Test.** `ApiRequests.AThumbnailsEndDoesNotPassForThePostersEnd`.
