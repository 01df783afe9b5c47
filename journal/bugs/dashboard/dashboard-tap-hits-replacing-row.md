# A tap hit a row that had just replaced another

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** A waiting critical alarm took the row of an ended one, and was shelved 150 ms later.

**Cause:** A button noticed only a change of its own command.

**Fix:** The order records when a row takes a vacant position. Its buttons and boxes refuse for 1.5 s. Passing that time to new
buttons alone failed, because a waiting row already exists below the viewport.

**Test:** `TestDashboardRefusesATapOnARowThatHasJustReplacedAnother`.

**Cost:** None.
