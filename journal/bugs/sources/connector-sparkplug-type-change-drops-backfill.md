# A changed channel lost its Sparkplug backfill

**Found by.** An independent test of the clients and connectors.

**Symptom.** After a channel's first fraction, the host lacked the 150 earlier samples of its outage.

**Cause.** Samples of another type or unit were dropped, as were the missed ranges of a removed channel.

**Fix.** An integer that a `Double` holds exactly is converted. The other samples go to a `Former/` metric with their
own type and unit. Sending them under the live metric would have given them a wrong unit.

**Test.** `TestSamplesOfAnEarlierChannelListAreBackfilled` fails without the fix. The reproduction on real processes
gives the right result.

**Cost.** A new `Former/` metric needs an `NBIRTH`.
