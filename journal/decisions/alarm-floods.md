# Commands on many alarms, and devices out of service

## Never an unseen raise

| Option | Why not, or why |
| --- | --- |
| Send the filter and a sequence, and match in the state machine | Search syntax and labels would become part of the log's format. Sequences differ by site, and an alarm can enter a filter without a new raise. |
| Patterns with `through_sequence`, as before | They cannot express a selection or a severity. It stays for the command line. |
| Name each alarm with the raise that was listed | Chosen. The state machine compares for equality, so a restored, older raise is not covered either. |

A command has up to 1,000 alarms of one site. 5,100 alarms on 300 sites took 4.0 s, three requests at a time. It is not
atomic across sites, so the page reports each part and repeats only those that failed.

Nobody reads 5,000 rows, so the dialog shows the matches by rule, and leaves critical ones out until they are ticked.

Writing this showed an older hole. Commands follow the timers of their log entry, and an event gets its sequence only at
the entry's end. An acknowledgement in the entry that ended shelving therefore passed the comparison with the old
sequence. Such alarms are now skipped.

## Out of service

Shelving stores its end in each alarm, so it misses later rules. Copying a flag into every new alarm would need code in
each place that creates one, before its first evaluation. Instead the engine has one list by device, and an alarm's shown
status is derived from it. A normal alarm stays normal, so a turbine with 1,000 rules does not add 1,000 rows.

- A silent device that is out of service does not count toward the `link` alarm. Otherwise maintenance on two of three
  turbines would raise a critical alarm.
- A restore ends it, as it ends shelving. The backup can be from before a return to service, and a running turbine with
  silenced alarms is worse than a repeated command.

## The checker

`TestOperatorsUnderRandomFaults` sends commands from outdated lists, and a checker replays the journal. 150 fresh seeds
passed. That proved less than it seemed: the first planted bug hung the run, because the checker held the mutex that
reporting a violation takes. After that fix, ignoring the seen raise gave 263 violations in one run, and a return to
service without a new acknowledgement gave 117.
