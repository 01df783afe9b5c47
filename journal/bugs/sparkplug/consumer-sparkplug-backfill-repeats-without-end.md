# Sparkplug's backfill flooded a slow host again and again

An independent, model-made test of the connectors let a host that takes 20,000 metrics a second miss 1.2 million samples. After four minutes
it had got 4.8 million metrics, and still lacked 84,000 samples. Its reproduction is `consumer-sparkplug-backfill-repeats-without-end`.

**Cause.** Backfill sent 100,000 a second. The broker dropped the excess, the host requested a rebirth, and that repeated the range at the
same rate.

**Fix.** Such a request is the only sign of overload that Sparkplug has, so each divides the rate by four until backfill pauses.

**Options.** Halving needs three rounds for this host, and each repeats the range. A lower default would slow every host.

**Test.** `TestRebirthRequestDuringBackfillSlowsIt`, `TestSlowdownHasAFloorAndEndsAfterAPause`.

**Cost.** The first overflow still happens. A host that restarts during backfill slows it too.
