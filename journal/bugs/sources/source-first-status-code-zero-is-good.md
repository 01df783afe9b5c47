# OPC DA's bad code 0 was good before the first 192

**Found by:** an independent test of the input formats.

**Symptom:** A failed tag in the first rows of an export had good values, without a message.

**Cause:** 0 in a field `StatusCode` was taken for OPC UA at once.

**Fix:** It waits like `1.250` for the rest of its field. If a code of OPC DA comes after that look-ahead, an error says
so, and standard input ends with status 1. A field that has only ever shown 0 equals that of a healthy OPC UA source. A
bad OPC UA code in a long table without times is no longer taken for a possible time.

**Test:** `TestScenarios/status_codes.txt`, `TestOPCDACodeAfterTheLookAheadNamesTheMisreadLines`.

**Cost:** a live pipe waits 0.5 s once.
