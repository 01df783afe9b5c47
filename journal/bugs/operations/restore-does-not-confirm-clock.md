# `restore` only mentioned the clock, after it had restored

An independent, model-made list of the promises named the limit: with wrong clocks, a lost device disk and no witness, as-of times
move back.

**Cause.** No node can know the true time then, and the command did not ask.

**Fix.** Without `--not-before`, `restore` has the clock confirmed before it changes anything, if its input and both outputs are a
terminal.

**Options and limits.** A script that is started at a terminal and redirects nothing is asked too. One without a terminal can
still move as-of times back.

**Test.** `TestRestoreHasTheClockConfirmedOnlyAtATerminal`.

**Cost.** One question.
