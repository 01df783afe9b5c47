# One topic decided another's decimal mark

**Found by:** an independent test of the connectors.

**Symptom:** After `"57,5"` on one topic, `"1.250"` on another was 1250.

**Cause:** All topics of a decoder shared what it had learned.

**Fix:** Each topic has its own decimal mark, date order, stated zone and quality convention. Beyond 65,536 topics, each
message of a new topic is read by itself.

**Test:** `TestEachTopicHasItsOwnDecimalMark`.

**Cost:** a topic that is ambiguous by itself needs a setting. Speed was not measured. The assumed 1.25 can be
wrong too, so [that reading is now skipped](source-mqtt-topic-forgets-decimal-comma.md).
