# A constant that was always retained had no value

An independent test of the connectors published the bare value 1 with the retain flag every 250 ms. None of 40 messages
was stored.

**Cause.** A retained message counted as new only if it differed from the previous one, or if that had been new.

**Fix.** An equal message counts from the third of a run with at most 2 s between messages. The second does not, because
a subscription and a bridge can each deliver the stored message. A run ends with the session, or quick reconnections would
form one.

**Test.** `TestRepeatedRetainedValueIsTakenFromItsThirdMessage`.

**Cost.** A bridge that reconnects again and again within 2 s looks like a publisher that repeats its value.
