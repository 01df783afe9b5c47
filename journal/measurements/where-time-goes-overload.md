# Where a fleet's time goes when shore is at its limit

All data is simulated.

## The questions

A scaled fleet on one machine has twins of one core, whose collector, scheduler and start behave unlike those of a real twin, and the
harness of the whole fleet takes about 22 cores. So these need separate machines:

1. Does the whole fleet keep `high` fresh on twins with two thirds and with half of the cores that it needs?
2. Where does the time of its twins go now, with a zone killed, during backfill, and at a twin's return?
