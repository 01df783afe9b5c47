# `--through` acknowledged an unseen raise

**Found by:** an independent test of alarms and access control.

**Symptom:** An alarm that settled at 150 degC showed the 91 degC of a raise that had cleared, and the old number
acknowledged it.

**Cause:** A summarized raise was forgotten, and only a `raised` event renewed the number that `--through` compares.

**Fix:** The newest summarized raise is kept, and becomes the alarm's when it settles active. Every event that demands
an acknowledgement renews the number, including the end of silencing.

**Test:** `TestAcknowledgementThroughAnEarlierEventLeavesALaterDemand`.

**Cost:** one more raise in the state of a chattering alarm.
