# Open bugs of the dashboard

An independent, model-made test found these in Chromium, with simulated turbines. None has a test, and no fix was attempted. No displayed
value left its bound.

| View | Bug |
| --- | --- |
| Fleet | After a loss of quorum, sites stay "Fresh" for about 4 s, and then show another site's reason. |
| Site | If it is opened during a loss of quorum, the age of the last values is too low, and the clock is behind. The page blames the link, and so does a `link` alarm afterwards. |
| Turbine | "Last heard" follows the device, although its source is silent. |
| Health | It can disagree with Farm and Fleet about a dead twin, or a budget that is about to end. |
| Farm | A table under the pointer keeps its former order without a note. A stale total's count can be misread. Fresh turbines can briefly look parked during backfill. |
| Backfill | It can promise completion while the backlog grows. |
| Trend | The last live window is shorter than its heading says. A space or a comma in the input throws an error. Pending readings are called "no data". |
| Costs | Early in a storm it shows a mostly calm mean. |
| Journal | Rows are held under the pointer without a note. Short outages lack their true times and ends. Different commands merge into one row. |
| Filters | Several terms of one kind can silently drop matches. |
| Layout | Narrow screens hide the sign-out, Acknowledge and Shelve, and cut names. After a handover, an account with one site gets an empty page. |
