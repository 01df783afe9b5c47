# A stated spool end hid an excursion of a delayed channel

**Found by:** an independent test of the [fix that caused it](alarm-new-rule-ignores-stream-after-step-back.md).

**Symptom:** After a refused row in another lane, an edit covered earlier readings of a channel that was delivered 45 s late.

**Cause:** A device's statement of its spool end ended the former revision one stale limit after the edit.

**Fix:** It waits for the further minute, as a live frame does.

**Test:** `TestEditCoversRefusedRowsFromAStatedSpoolEndOn`.
