# An open row of the dashboard's announcements closed by itself

**Found by.** A trace of a timeout of `TestDashboardFollowsTheDemoActions` on a loaded machine.

**Symptom.** The test opened a row, and then waited in vain to click a button in it.

**Cause.** A row's key was its first change, and whether that came from the log or from the list of what is in force. The
two are polled separately. If the log came later, or added an earlier change, a new, closed element replaced the row. The
original timeout was not reproduced, so this is its likely cause only.

**Fix.** A row keeps its key while it has one of its earlier changes. The test also finds and clicks these elements in one
task of the page, because a storm moves them between the steps of a mouse click.

**Test.** `TestDashboardKeepsAnAnnouncementOpenWhenTheLogArrives` fails without the fix.
