# The parts of a site's state machine

`twin.Site` had 129 methods over one struct, so any of them could take either lock or change any field. A table of the fields and
methods that each one uses showed five groups with calls in one direction only.

| Option | Verdict |
| --- | --- |
| A package per part | Not tried. All parts read `deviceState`, whose fields would have to be exported. |
| An immutable copy of the state for all readers | It would also end their waits for `Apply`, but changes behaviour and cost, so it is a separate step. |
| **Five types in one package** | Chosen. Every test passed with only its receivers renamed. |

The controller calls the ingester to reach devices, and the ingester has no reference to the controller. The publisher has no reference to the
state: `Apply` passes it in. The querier and the maintainer still take `stateMutex`. The cost was not measured.
