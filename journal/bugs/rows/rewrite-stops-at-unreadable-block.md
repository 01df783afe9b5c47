# Rows after an unreadable block never became durable

**Found by:** a model-made reading of the code.

**Symptom:** After a crash or a failed sync, a power loss took all later rows of that file, although a sync had succeeded.

**Cause:** `rewriteFile` wrote only the bytes before the first unreadable block, and reported success.

**Fix:** It writes each readable part at its offset.

**Tests:** `TestRowsAfterAnUnreadableBlockBecomeDurable`.

**Cost:** One sync per unreadable block.
