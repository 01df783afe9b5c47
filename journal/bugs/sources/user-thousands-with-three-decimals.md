# `1.250,375` was read as 1.250375

**Found by.** An independent test with users' files.

**Symptom.** A file with `1.250,375` and `7,512` stored 1.250375 and 7512, as good values.

**Cause.** One character class stood for every thousands separator, so `,375` matched as a further group. The last match
became the separator, and the input learned the other mark as its decimal mark.

**Fix.** The expression has one alternative per separator, and the decimal mark is another character by construction.

**Test.** `TestNumbersAreReadOrRefusedAsAmbiguous`. It failed before the fix. The reproduction on real processes and its
control give the right result.

**Cost.** None.
