# Acknowledged rows were hidden after a rollback and many offline starts

**Found by.** A design review, and then an independent test of devices.

**Symptom.** A data directory was restored from a copy, and the device started 12 times without a gateway. 200 of 1,200
new rows were acknowledged and missing from history.

**Cause.** A registration named the last 8 starts, and so dropped those that reveal the rollback. Shore saw no conflict
and continued the lineage. New rows got the positions of saved ones, and were hidden as repeats.

**Fix.** The list always keeps the last accepted start. Shore continues a lineage only if its newest start is in the
list or precedes it. Otherwise a new lineage begins after the last shared start. `Open` also writes the boot count to
the end mark, and the device syncs at once in the background.

**Options.** A longer list only moves the limit. A sync in `Open` would make the boot count durable, but a slow disk
would delay live data, so `Open` now does no sync at all. Random run IDs would remove the inference, and need a change
of format.

**Tests.** `TestOmittedStartsDoNotHideARollback`, `TestEarlierBootsStartWithTheLastAcceptedOne`,
`TestOpenStoresTheBootCountOnAFullDiskWithoutASync`.

**Cost and limits.** A rollback still leaves a `lost` gap where nothing may be lost, and so can an accepted start that
the list lacks. A power loss during a start's first sync still repeats its boot count, which the nonce reveals. Devices
need the upgrade too.
