# The upgrade's copy of the deployment could not run the first release

**Found by.** An independent test of the operator's tools.

**Symptom.** After going back, the first release's `restore` refused the copied configuration.

**Cause.** The changelog ran the new `apply` before it copied the deployment directory.

**Fix.** The copy is the first step.

**Test.** The reproduction reads the order from the changelog. It failed before, and passes now. There is no Go test,
since only text changed.

**Cost.** None.
