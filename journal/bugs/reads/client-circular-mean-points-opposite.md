# The mean of nearly opposite directions was 180 degrees wrong

**Found by.** An independent test of the clients and connectors.

**Symptom.** In 8 of 300 replies, directions around 100 with the bound 2 had a mean such as 280 ± 2.

**Cause.** The half circle was chosen from the values without their bounds, and the readings could lie in the other one.

**Fix.** The arc holds each member's whole interval, so such a mean is `DISPERSED`. History windows build their arcs
from values too (`history/mean.go`); that was not reproduced or changed.

**Test.** `TestCircularMeanOfNearlyOppositeDirectionsIsRightOrAbsent`. It failed before the fix. The reproduction on
real processes and its control give the right result.

**Cost.** `arcStart` and `arcEnd` include the bounds.
