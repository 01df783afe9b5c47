# A gateway dialed replacement twins only once

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** A gateway that was reloaded before three new twins started stayed disconnected.

**Cause:** Its last placement listed only the lost twins and overruled the configuration. No twin was left to send a
newer one.

**Fix:** While the link is down, the gateway keeps dialing every configured twin.

**Test:** `TestGatewayKeepsDialingAConfiguredTwinWhileTheLinkIsDown`.
