# The manual's --origin 06:00 was refused

**Found by.** A model-made input in the style of public reports. The reproduction is `origin-time-of-day-is-refused`.

**Symptom.** `--origin` needed a date.

**Cause.** It was parsed like `--from`.

**Fix.** A time of day lies on the date of the default origin. For windows of up to an hour it lies on that of `--from`,
because a zone's offset in 1970 can differ by a part of an hour.

**Tests.** `TestHistoryTakesATimeOfDayAsItsOrigin`.
