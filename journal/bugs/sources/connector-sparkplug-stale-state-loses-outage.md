# A crash of broker and host left a permanent hole

**Found by.** An independent test of the clients and connectors.

**Symptom.** The host lacked 223 to 233 of the 402 samples of its outage.

**Cause.** The broker restored the retained online `STATE`. The publisher sent the backfill to no subscriber, and its
checkpoints advanced.

**Fix.** A retained `STATE` leaves the host's session unconfirmed, and each metric keeps a fallback time. The session's
will confirms it. Another session without that will rewinds to the fallback.

**Test.** `TestRetainedStateDoesNotConfirmDelivery` fails without the fix. The reproduction on real processes gives the
right result.

**Cost.** Sparkplug has no request that a host must answer. A host that reconnects without a will, within
`--host-start-timeout` (24 hours) of a connection of the publisher, gets everything since that connection again.
