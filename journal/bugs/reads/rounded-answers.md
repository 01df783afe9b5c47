# Two answers were rounded to the wrong side

**Found by:** an independent test of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `history --window` printed 100.0% for a window with a small gap. | It rounded to the nearest. | It rounds down. | `TestWindowWithASmallGapIsNotPrintedAsComplete` |
| `x > 18446744073709551614.5` was false for the largest `uint`. | Only a threshold written as an integer kept its digits. | Every threshold from 2^53 on keeps them. | `TestLargeThresholdIsExactInEveryNotation` |
