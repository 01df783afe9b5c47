# The dashboard's trend, and what long ranges hid

## Problem

The page charted one stream, and lost its time range and filters at a reload. Comparing turbines took several tabs.

## Decisions

- **One plot per unit.** Several value axes on one plot would make bands of unrelated scales overlap, and a band is only
  readable against its own axis. The plots share the cursor and the chart's time range, which lives in the URL.
- **One loader per stream, at most 12.** The chart's loader already fetches only the tail and handles gaps and changed
  units. One request for all streams would fail as a whole for one unknown name in a bookmark.
- **"Go to" is a text field.** A `datetime-local` field reports each incomplete edit as an empty value, which meant
  "live", and in a 12-hour locale it reads 04:56 by the AM or PM that it already holds.
- **A range is loaded with a margin** of 1.5 times the channel's staleness limit, and trimmed to one sample on each side.
  A 5 s zoom into a 30 s channel holds no sample of its own. uPlot scales to the visible points only, so the value range
  is computed from all loaded ones.
- **Empty windows are explained by history.** A window has a completeness but no reason, so at seven days a `lost` gap
  and the edge of retention both read "no data". Adding reasons to rollups would change a stored format. The page asks
  `GetHistory` for the eight longest empty ranges instead, which hold no samples and so decode little.

## Tests

A month of history is written on the API tests' virtual clock, and the browser test on it takes 11 s. Firefox is driven through
Marionette in about 100 lines of Go, which needs no further package. It accepts any certificate, so that test covers
HTTPS and cross-origin failover, but not the installation of the CA.
