# Without a downlink, four new guards stopped `high`

**Found by:** an independent, model-made checker of recorded replies. The reproduction is `record-guard-changes-stop-one-way-frames`.

**Symptom:** The downlink had failed. After the fourth new guard, no value arrived until the repair.

**Cause:** Each one-way frame names its guards by a hash. Shore kept a lane's last four sets, although the device had received none of them.

**Fix:** The set of the lane's last frame stays. That changes `Apply`, so it is the capability `lasting-guard-sets`. Spelling the guards out in
one-way frames was rejected, because such a frame is dropped if it exceeds a packet.

**Test:** `TestKeyframeNamesTheGuardsOfTheLastFrameAfterAnyChanges`.

**Cost:** While a lane's frames are behind, only its three newest sets can be named besides.
