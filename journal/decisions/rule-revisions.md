# Each reading has one revision of its rule

## Problem

1. Only an existing alarm remembered its rule's former revisions. An alarm that a later channel list or backfill created judged
   all earlier readings by the present one. It raised what the rule had excluded (seed 517), and missed what a narrowed rule had covered.
2. An edit judges the fresh live value at once. If readings from before the edit were still in transit, the former rule raised the
   same excursion again.

## Revisions

The rule keeps them, and a new alarm copies them. No checkpoint can release them, since a device that has never registered can
still bring rows of any age. So the last 32 stay, and an excursion from before those is journaled as undetermined.

## The edit's raise

The example is the live value 18, then 19, 25 and 10 in transit, and an edit from `> 20` to `> 15`.

| Option | Finding |
| --- | --- |
| Never judge the live value again | A slow channel stays `normal` until its next sample. That was [a bug before](../bugs/alarms/alarm-edited-rule-ignores-live-value.md). |
| Judge it once nothing is known to be in transit | A lone slow channel gives that proof only with a checkpoint. Not built. |
| Let the edited rule cover everything after the live value | It merges separate excursions of the former rule, and [was undone](../bugs/alarms/failed-alarm-lowered-threshold-repeats-raise-in-outage.md). |
| Absorb only an excursion that follows the live value directly | It passes both old tests, but every ramp still repeats. Not built. |
| Correct the edit's raise to the former rule's first excursion, and withdraw its decision (chosen) | The journal ends as if each reading had been judged once. |

The raise moves only if no reading in between is clear under the edited rule, because the operator may have acknowledged it. If a gap
can hide such a reading, or a later live value needs the raise, the excursion gets its own, marked as a possible repeat.

An edit's *clear* has the mirror case: 25 is cleared by `> 30`, and the readings in transit rise to 35. That raise cannot be withheld, since the
journal has the clear and a live 35 must notify before backfill can tell. It is marked as a possible repeat.

## The checker

It ignored corrections, so it accepted the edit's raise and demanded the second one. With the fix, about 24 of 150 seeds failed that
way. It now verifies each correction, and refuses the repeat. That found a further bug at once: after a correction across a restart,
another disk copy's rows raised the earlier part again instead of the later one (seed 200050).

## Wrong guesses

- The raise first stayed with the edit if an active reading from after the edit followed it. Backfill can still put a clear between
  the two, which then gives three raises for two excursions.
- Any merge of an edit's decision ended the transfer. One edit can raise twice in transit, and the first merge then cancelled the second
  raise's transfer (seed 4430039).
- The planted repeat seemed to be found, but only through a seed that failed without it. The first rule against repeats required a fall
  through both thresholds in one step, which none of 34 seeds had.
