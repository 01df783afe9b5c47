# A lost quorum raised the `link` alarm

**Found by:** an independent, model-made test of the dashboard, which stopped two twins and started them.

**Symptom.** Every site had a critical `link` alarm to acknowledge, although no link had failed.

**Cause.** The first entry after the outage advanced cluster time, and the devices had been silent for all of it.

**Fix.** A pause of the log of over 2 s is an outage of shore if most devices were heard just before it. Those that have not been heard since
count toward the alarm only after 30 s, the time that they get after any wider alarm. A second outage gives them no more, so a failed link is
still reported. Single devices wait for the same 30 s. The rule is part of the capability `alarm-episodes`.

**Cost.** A link that fails during a loss of quorum raises its alarm 30 s after the quorum returns, instead of at once. Its alarms are
undetermined meanwhile.

**Test.** `TestLostQuorumRaisesTheLinkAlarmOnlyIfDevicesStayAway`.
