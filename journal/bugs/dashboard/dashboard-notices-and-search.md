# The dashboard lost or misstated the outcome of a command, and missed alarms in a search

**Found by.** An independent test of the dashboard, in Chromium on a simulated farm.

**Symptom.** Acknowledging an alarm that had just been shelved said "already acknowledged". A failure's notice vanished
in another view or after a sign-in. Searches for `Oil pressure low`, `ΚΙΝΔΥΝΟΣ` and `İletim` found nothing.

**Cause.** The page took an unchanged alarm for an acknowledged one. Notices belonged to the list. `low` always meant a
severity, and JavaScript converts letter case differently from the twin.

**Fix.** The page asks for the alarm's state. Notices belong to the page, and another token can repeat only an
acknowledgement. Mixed text is first searched as a phrase, and only the twin converts case.

**Tests.** `TestDashboardSaysThatAShelvedAlarmWasNotAcknowledged`,
`TestDashboardKeepsAFailedCommandAcrossViewsAndSignIns`, `TestDashboardFindsAnAlarmByItsMessage`.
