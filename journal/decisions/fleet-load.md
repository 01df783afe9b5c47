# The fleet's load on a twin

All data is simulated. [The runs on separate machines](../measurements/fleet-machines.md) found these costs.
