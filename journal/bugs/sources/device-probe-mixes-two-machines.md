# `probe` proposed settings that mixed two machines

**Found by:** an independent, model-made test of the sources, on simulated data (`device-probe-mixes-two-machines`).

**Symptom:** Two turbines, named in `node` beside a tag or in the column `tags.device`, alternated in one channel. A
flat object's `id` and `err` were only warned of.

**Cause:** A text beside a tag was proposed as `ignore`, and a column counted only by its whole name.

**Fix:** Such a text is an identity. So are flattened paths, `host`, `node`, `source`, `serial`, and an integer `id`. An
integer `err` or `ok` needs its role once it is not good. `probe` takes a field for the machine only if one tag has had
several of its values, which also keeps a measurement's name from becoming one (`probe-takes-measurement-for-machine`),
and it proposes `filter` for tables too. It leaves out an envelope's numbers that have no time
(`probe-mapping-refuses-its-own-messages`).

**Rejected:** Accepting an `id` that only rises: the turbines 1, 2 and 3 start like a counter.

**Test:** The end of `machines.txt` in `internal/schema/record/testdata`, and `TestMQTTParkGivesOneListAndAMapping`.

**Cost:** An input whose `id` counts messages needs `mapping: {ignore: [id]}`. A flat object's integer `status` is still
only warned of, because it is usually the machine's state.
