# A tag that moved and then rested was never held again

An independent test of the connectors moved a yaw position for 3 s on a server that restamps its other tags. 32 s later
it was still stale.

**Cause.** Any tag with a change in each scan counted as restamped if most tags were, so that a noisy one would.

**Fix.** That applies only to a tag that has not been seen to rest while others had timestamps. One that moves from the
start of a subscription is taken for noisy, and is stale in its first rest.

**Test.** `TestRestingTagIsHeldWhileItsSourceRestampsOthers`.

**Cost.** A tag that never repeats a value, and that has once frozen alone and resumed, is held from then on while its
source restamps the others.
