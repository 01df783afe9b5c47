# Link rates of the third release

All runs are `twinsync bench --kills 1 --subscribers 2 --point-reads-per-s 200` at 74d7c1b, each alone on a virtual machine of 8 cores, with
600 simulated turbines, seeds 2011 to 2013 and training seeds 2111 to 2113. Later commits change gaps, alarms and registration only. The same
seeds were used to check the on-change delivery and the first storm while those were built. No run had a violation or a missing reading.

| Site | kbps | Criterion | Seeds that met it |
| --- | --- | --- | --- |
| `front`, first storm, rows; on change | 210 | minimum | 3 of 3; 3 of 3 |
| Trained | 206 | minimum | 3 of 3 |
| | 200 | minimum | 3 of 3, one on its second run |
| | 104; 100; 96 | survival | 3; 3; 0 of 3 |
| | 775 | nominal | 3 of 3, one on its second run |
| Trained, on change | 212 | minimum | 3 of 3 |
| | 128; 122 | survival | 3; 2 of 3 |
| Cold | 355 | minimum | 3 of 3 |
| | 345 | minimum | 3 of 3, one on its second run |
| | 335 | minimum | 1 of 3 |
| | 122 | survival | 3 of 3 |
| | 115 | survival | 3 of 3, two on their second run |
| | 108 | survival | 2 of 3 |
| | 1,030 | nominal | 3 of 3 |

Four of the five first runs that failed were on two machines whose hosts had taken 47% and 23% of their CPU time (`steal` in `/proc/stat`):
`high` was fresh for 80 to 99.8% there. They were repeated on other machines. The fifth, cold at 115 kbps with `high` at 99.89%, has no such
excuse, so the published cold survival rate is 122, against the second release's 112, which had passed two seeds of three on a later try. The two
releases were not run alternately, so these runs do not show whether that is a regression. The trained minimum is at the upper end of the
second release's 194 to 200; in virtual time the [new allocator](../decisions/overload-feasibility.md) costs it about 2%.
