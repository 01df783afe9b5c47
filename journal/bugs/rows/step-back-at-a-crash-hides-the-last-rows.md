# A step back of the timestamps at a crash hid the last rows

All data is simulated. Six of about 1,250 fresh alarm seeds failed. The first guess was a regression from the one-way frames of a lost
downlink, and the shared fault `change_priorities` suggested the limits of a moved channel. Both were wrong. Every seed had a run that
ended without a close, and timestamps that stepped back near its end. Shore limited the unknown end of a run by the run's newest
time and the next run's oldest. That range is empty after a step back, so the time read as `no_data`.

| Seeds | What was missing | Fix |
| --- | --- | --- |
| 600045, 602461, 602607 | Damage took a file's header, and no other file had its channel list. The rows since the last sync were intact but not decodable, so the spool guessed their times from their neighbours. That is why a change of the list was always involved. | A row's record has its time and its flags outside the samples, and the spool states them. |
| 602662 | The last rows themselves were damaged, so only their count was known. | They are missing from the run's newest time until the channel's next sample. |
| 602071, 602724 | A rollback destroyed rows that nobody knew of. The last known rows were dated in the future, so the uncertain range began after the destroyed ones. | The gap that leads up to the next run's first time is uncertain too (`MissingTimes.StartsAtSample`). |

Two options for the last case were rejected. Ignoring future timestamps misses a lead that has passed by the time of the registration.
Marking the whole run as uncertain would relabel days of certain gaps after a step of one second.

The first version took the next run's first time from any lane. A lane whose timestamps trail by 6 s then made an earlier gap of another
lane uncertain, which `TestEachChannelHasItsCrashGapWhereItsOwnSamplesStop` found. Each lane now has its own oldest time. Within a lane this
can still happen, and errs toward `uncertain`.

## What denser faults found

The general draw gave these six in 1,250 seeds, and each needed three or four faults of one device. `TestDenseRandomFaultsOfDevices` draws
only such faults, and `TestDenseRandomFaultsWithLimits` adds a small spool. Their first 1,400 runs found:

| Fault | Fix |
| --- | --- |
| Shore read the channel indexes of lost rows by the wrong list, if damage or an overflow had taken all files of a list. | Each file names the spool's last changes of the list. The first fix kept them per run, and missed a run that was dropped whole. |
| A future timestamp widened an uncertain loss, so that every gap for ten years read as `lost`. | The widening ends at the next registration. |
| An older copy of the disk repeated saved rows of a removed channel, whose new alarm evaluated them again across the rows that it skipped. | Rows before the checkpoint are not evaluated again. |

Most other failures were the checker's, which had never seen alarms on a slow channel or on bad samples.
