# Where a fleet's time goes

All data is simulated.

## The questions

The workload `fleet` needs three twins of 8 cores and a harness of about 22, so [one machine of 32](fleet-machines.md) cannot answer these:

1. How far is each phase from the hardware's limit, and what do the twins wait for?
2. What breaks first above that load?
3. Does an hour with every kind of fault keep every value right, `high` fresh, and memory and files flat?
