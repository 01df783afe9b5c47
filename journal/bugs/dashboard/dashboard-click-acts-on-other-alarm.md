# A click acted on another alarm, or with another action

Superseded by [The dashboard's structure, and rows that never move](../../decisions/dashboard-structure.md).

**Found by.** An independent test of the dashboard.

**Symptom.** In a scrolled list, 6 of 70 clicks acknowledged another turbine's alarm. A long state text moved Shelve to
where Acknowledge had been. A double click shelved and unshelved. Try again, after over 10 minutes, shelved a second
time.

**Cause.** The guard compared each row's `offsetTop`, which shows neither scrolling, nor a sideways shift, nor a changed
action. The twins forget a request ID after 10 minutes, and the page did not know that.

**Fix.** `ClickGuard` records each button's position in the viewport and its command, including the raise that
Acknowledge covers. A click is refused within 0.7 s of a change of either. The buttons have a fixed column at the right
edge. Try again is refused after 9 minutes.

Telling the user's scrolling from the browser's was rejected: the page cannot do that reliably, and a refused click is
harmless.

**Test.** The four tests in `endtoend/dashboard_clicks_test.go`, in Chromium with real pointer positions. Each failed
before the fix.

**Cost.** A click within about 0.9 s of scrolling is refused, with a notice. The buttons are dimmed meanwhile.
