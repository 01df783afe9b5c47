# A device accepted a revoked gateway

**Found by:** a test of the documented limitations.

**Symptom:** A restarted device kept a session with a gateway whose credential was revoked, and sent it data.

**Cause:** A device's configuration had no revocation list.

**Fix:** It has one. `state.yaml` records the role of each revoked secret, and devices get those of gateways and of
unknown roles, so revoking one device does not change the others' files.

**Test:** `TestDeviceRefusesARevokedGatewayEvenWithAnOlderConfiguration`, `TestRevocationReachesThoseWhoTrustTheRole`.

**Cost:** revoking a gateway takes a reload of the devices. A device of an earlier release refuses a file with
`revoked`.
