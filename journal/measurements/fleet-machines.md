# The fleet on separate machines

All data is simulated.

## The question

`twinsync bench --workload fleet --seed 11` does not fit one machine of 32 virtual cores:

| One run each | dfd16591, Intel Xeon | The first changes of [the fleet's load](../decisions/fleet-load.md), AMD EPYC |
| --- | --- | --- |
| Values checked, all right: live; history | 279 million; 320 million | 96 million; 310 million, and the drain did not finish |
| `high` fresh | 44% | 3% |
| Blind time: before any fault; longest | 24 s; 49 s | 28 s; 118 s |
| Failed point reads | 62,999 | 122,628 |
| Cores per twin with a zone down; memory | 5.8 to 6.0; 10 GB | 4.3 to 4.7, with most readings undelivered; 10 GB |
| Cores of devices; gateways; links; `bench` | 6.1; 5.4; 1.1; 3.0 | 7.8; 6.7; 2.1; 2.5 |
| Share of the run without an idle core | 56% | 57% |

Is a twin that has eight cores to itself blind too, or is that the harness's doing? No single machine can tell, so the
twins get three machines, and the sites and readers as few as keep them from saturating.

The first such run left a second question: what keeps the two twins that never failed from serving while the third returns?

The harness of `fleet-small-sites` does not fit 32 cores either, so the same machines measure those twins too.
Last, do six twins halve the load of three, and do the figures hold with other seeds?
