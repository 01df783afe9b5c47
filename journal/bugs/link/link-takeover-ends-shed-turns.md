# Shed lanes got no turn after a gateway takeover

**Found by:** an independent test of the link.

**Symptom:** After the standby took over in a steady overload, the same 16 of 40 `high` lanes stayed shed.

**Cause:** A gateway adopted each lane's step, but not the stages that the steps imply. Rotation needs the shedding
stage. For the same reason a lane that arrived shed at a link with a load above 0.9 stayed shed, while lower priorities
kept their nominal bounds. Two similar faults showed in the scenario tests: a lane too large for any turn ended the
rotation once it was first in line, and such a lane was resumed at once if it supplied training data.

**Fix:** If an inherited step cannot be undone at the present rates, the earlier stages are applied until it can. If
they are not enough, its stage is in use. Rotation skips a lane that fits no turn, and supplying training data does not
resume a shed lane.

**Test:** `TestScenarios/takeover.txt`, and the last case of `rotation.txt`.

**Options and cost:** Deriving only the rotation from the steps would have left the order of priorities broken. Taking
the highest inherited stage as it is would let one returning device degrade a whole site. A returning device can now
widen as many other lanes as its own rate needs.
