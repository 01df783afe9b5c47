# `probe` took message numbers for machines, and `init` blamed its list

**Found by:** an independent, model-made test of connectors, on simulated turbines. The fix for machines that share a topic had introduced the first; 0.5.0 has the second.

| Reproduction | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `clients-probe-takes-message-numbers-for-machines` | A message number `id` ended with "no tag had a good value". One that wraps, or a text such as `7.1 m/s`, gave false devices with status 0. | Any identity field with several values named the machines. The rule for serial numbers missed those that several topics share. | If the values start with a number and the field is not named after a machine, `probe` asks for its role. |
| `clients-init-refuses-list-of-probe` | Without `--source`, two topics with one field name were a duplicate address. | The list was checked for standard input. | The error and the manual name `--source`. |

A counter that wraps and machines that publish in turn send the same messages, so `probe` does not guess. Machines that only an integer `id` names now need `--set` once.
The first fix asked about every such field, and so refused a serial number beside a turbine's name (`fixes6-probe-refuses-turbine-with-serial`). It now asks only about the chosen one.

`probe` proposes the role `fault` for a turbine's own `fault_code`, as for a logger's. Only the reader of the proposal can tell them apart, and the readings are then flagged, never wrong.

**Tests.** `TestNumbersNameMachinesOnlyIfTheFieldsNameOrAnOptionSaysSo`, `TestInitNamesTheSourceFlagForAListThatNeedsTopics`.
