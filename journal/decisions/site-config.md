# One configuration in each site's log

## Problem

A site's configuration had four carriers: a removal command with its own generation, an alarm command with the planned
rules and another generation, a third command for the lag limits, and each node's file for the planned devices and the API's
limits. Three wrong answers followed from that:

- `Apply` could not see `lag_limits`, so superseded values and pending gaps used the defaults.
- Two replicas of one site could answer with different planned devices and stale limits.
- The alarms learned of planned devices only after inferring that the site had run before. After a restore, or an empty
  start to which no device returned, a dead turbine had no alarm.

## Options

| Option | Finding |
| --- | --- |
| Add the limits to the removal, and a flag to the device command | Fixes the three, but keeps two generations and three proposers. |
| One `SiteConfig` with a revision (chosen) | One command, one proposer and one rule for ordering. It is also the unit that a rollout can deliver. |
| A catalog group as the only copy | A site would not serve without the catalog's quorum. |

## Decisions

- **`commissioned` defaults to true.** The other default would make silence good news for every plan that does not mention it.
  The cost is one upgrade step for plans that list turbines before they exist.
- **An absent device gets its own `device` alarm, and does not count toward the `link` alarm.** Otherwise two dead turbines
  among three would hide behind a link that works. A site whose link is down at its first start therefore has one alarm per device.
- **A site takes no link data until its configuration is committed.** Before, it waited only if it had rules. Readers now take
  the planned devices from the log, so an aggregate of the first devices would have looked complete.
- **A change of the lag limits resets the ring of batches,** as a removal does. Cursors no longer carry the limits.
- **Old logs keep their effect.** Their removals and plan commands are applied by `released_*.go`, with the default limits outside
  the alarms, as those releases did. Replicas restart from different snapshots, so anything else would make them differ.

## Wrong guess

`fresh_for` was first derived from the deadline. That is 10 ms shorter at 2 s, because the deadline includes the drift margin,
which clients add again. It stays the stale limit less the age, and only the decision that a value is stale comes from the deadline.

## Not separated

About 40 checks of `Engine.HasVersion` remain in the alarm engine, each where a release decided differently. Moving them out would take a
second copy of the engine. The flags for the two formats that no release wrote are gone.
