# The rules for `id` and error columns refused ordinary input

**Found by:** an independent, model-made test of those fixes, on simulated data. No release had these.

| Reproduction | Symptom and cause | Fix |
| --- | --- | --- |
| `fixes-row-numbers-per-message-are-refused` | 77 of 100 readings were set aside, because each message numbered its rows from 1. | A message restarts the count, also after one whose only row is number 0 or 1. |
| `fixes-wrapping-id-stops-upgraded-device` | 731 of 1,000 were, because two ids shared a second before and after a wrap. | Two consecutive times must begin with the same two ids. |
| `fixes-first-rows-of-one-time-end-live-input` | Two rows of one time ended an idle input after 5 s. | They wait for the next time, and a stop skips them with an error. |
| `fixes-time-column-valid-is-refused` | A time column called `valid` was an unknown flag. | A time is no flag. |
| `fixes-whole-yaw-error-refuses-rows` | `yaw_error` was an error code until its first fraction. | A number under that suffix is a measurement. |

**Test:** `testdata/id_column.txt` and `flags.txt` of `record`, `TestUpgradedDeviceKeepsTheReadingsOfACounterThatWraps`,
`TestMessagesCanRestartTheirRowNumbers`, `TestRowsOfOneTimeWaitForTheNextTimeOrAreSkippedAtAStop`.

**Cost:** Numbered machines with one row per message, each at its own time, share a channel again, and a numeric code in `wind_error` needs `mapping.fault`.
Those messages equal a counter that restarts, which 0.5.0 reads too. Below a single header, such a counter is still refused on a new device.
