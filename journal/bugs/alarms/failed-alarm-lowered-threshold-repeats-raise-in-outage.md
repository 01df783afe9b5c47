# Backfill repeated an edit's raise

Superseded by [Each reading has one revision of its rule](../../decisions/rule-revisions.md).

**Found by:** an independent test of the fix for readings in transit.

**Symptom:** A lower threshold or a shorter delay raised the live value during a short outage, and backfill raised the
same excursion again.

**Cause:** The edit's raise moved after the first live reading, which had ended the excursion. Backfill then found an
excursion without a raise before that reading.

**Attempt:** In e799be6, only a reading that was clear under both rules ended the edit's excursion. That merged separate
excursions of the former rule into the edit's raise: 17 of 84 simulated runs passed only with a new exemption in the checker.
An independent review rejected it. A repeated raise does less harm than a missed one, so the change and the exemption were undone.

**Tests:** `TestBackfillOfTheExcursionThatAnEditHasRaisedRepeatsNoRaise` and `TestBackfillRepeatsNoRaiseOfAnEditWithAnOffDelay`,
both expected failures.
