# An excursion in transit got the severity of a later edit

**Found by.** An independent, model-made test on real processes (`core-edit-lowers-severity-of-excursion-in-transit`).

**Symptom.** A critical excursion of 250 ms was still on the link when its rule became `low`. Its only raise was `low`, so nobody was paged.

**Cause.** Only a late raise took the description of its reading's time. A live one took the newest, and any fresh value then gave an active alarm the edited severity.

**Fix.** Each raise from a frame takes that of its reading's time. A reading from before an edit lowers no severity.

**Test.** `TestLiveRaiseInTransitAtAnEditHasTheSeverityOfItsTime`.

**Cost.** Such an alarm stays more severe until its next reading. It needs the capability `alarm-episodes`.
