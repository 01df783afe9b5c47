# A whole window lacked a removed device

**Found by.** An independent, model-made test of consumers. The reproduction is
`consumer-window-export-omits-removed-device`.

**Symptom.** With a `--from` at noon, the day lacked a device that was removed in the morning.

**Cause.** Former streams were looked for in the requested range, and not in that of its windows.

**Fix.** They are looked for in the windows.

**Tests.** `TestWholeWindowHasAFormerChannelWithoutRowsInTheRange`.
