# A twin with an empty disk overruled the gateway's time

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** All twins started an hour ahead while a gateway kept running. If one had no data, as after every restore,
cluster time took the wrong hour, and right timestamps stayed stale.

**Cause:** A node without a stored time took the deployment for a new one, and began an era at once. Its waiting peers
adopted that era.

**Fix:** A node that is not synchronized sends its stored time, and one without any uses its peers'. A deployment counts as
new only if every node has said that it has none, and no gateway has stated a time.

**Test:** `TestEmptyNodesWaitForTheGatewayLikeTheirPeers` and `TestEmptyNodesWaitForTheGatewayWhileAPeerIsUnheard`.

**Cost:** Without a running gateway, such a start takes up to 10 s longer, like one with all disks. If every disk is empty,
the nodes do not wait for a gateway, because each new deployment would pay for that (`TestNewDeploymentWaitsForNoGateway`).
