# A refused twin moved cluster time

An independent test of shore restored a site to set its time back, and started one twin with its old data. Cluster time
was a day ahead again.

**Cause.** A node adopted any peer's time before lineages were compared.

**Fix.** A node takes a peer's clocks only after its reports, and not if they show another origin of a site and no
shared one.

**Options and limits.** A twin without any replica cannot be told from a new one, and one that shares another site must
share its time. Both still bring their stored time, so empty every twin when a restore is to set time back. An ID of the
deployment in the stored clock would cover the first case, and was not built.

**Test.** `TestForeignNodeDoesNotMoveClusterTime`.

**Cost.** A foreign twin's wall clock no longer counts at a start.
