# A topic ignored the decimal comma and quality codes of the others

**Found by:** an independent test of the connectors.

**Symptom:** After `"12,5"` on one topic, `"1.250"` and `"1,375"` on another were stored as 1.25 and 1375. The quality 0
was skipped although another topic had shown 192. No release had this bug.

**Cause:** The fix that gave each topic its own conventions discarded all evidence of the others. The assumed point of
`1.250` also counted as evidence.

**Fix:** An assumption decides no other number. A topic assumes only a mark that no other topic contradicts, and another
topic never makes a mark a thousands separator. Quality codes are shared again, since they can only make a fault.

**Test:** `TestOtherTopicsRuleOutAssumptions`.

**Cost:** beside a topic with a decimal comma, `"1.250"` is skipped with a message until its own topic has shown a mark.
