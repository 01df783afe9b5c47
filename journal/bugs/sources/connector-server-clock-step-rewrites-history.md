# A step of an OPC UA server's clock rewrote history

An independent test of the connectors corrected an asyncua server's clock by 3 s in one step. One to four changes were
dated 3 s early, and each replaced about 25 right held samples with a value that did not exist yet.

**Cause.** A response's new clock offset was applied to all its timestamps, also to those from before the step.

**Fix.** The device keeps the previous offset and the time of the step. Each timestamp gets the offset under which it is
possible, and the later time if both are. Choosing only within the response that shows the step is not enough, because a
sampled change can come in the next one.

**Test.** `TestChangeBeforeAClockStepKeepsItsTime`.

**Cost.** After a step that is about as small as one exchange with the server, a change can be dated late by that step.
