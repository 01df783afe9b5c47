# Corruption that no value shows

## Problem

A replica whose frame fails rebuilds the decoder from its own checkpoints. If that does not help, it blames the device and
rejects the frame, assuming that its peers do the same. Reading that logic showed a hole: the checksum covered only decoded
values. A flipped bit in the model of a rare symbol changes no value for hours, enters every checkpoint, and then makes one
replica reject what the others accept. That replica would serve an older as-of time, which breaks P4.

## Options

| Option | Verdict |
| --- | --- |
| Ask the peers, as first designed | Not built. Applying an entry would wait for the network, and a lone survivor has no one to ask. |
| Replay from the keyframe | Not built. A device's divergence would stall every replica for as long as the segment is old. |
| Hash the whole state into the checksum every 512 rows | Chosen. Checkpoints are at least 600 rows apart, so at most one is bad. |

It adds no bytes: the spar trace needs 1.491 bits per reading before and after. Serializing the state takes about 2 µs per
stream, which is 4 ns per reading. A test changes one probability, and fails without the hash.

It also made the encoder's and the decoder's states subject to an exact comparison in every run. They were already equal.

One test of a ramp's cost went from under 0.600 to 0.606 bits per row, because other checksums give other final bytes. It now
averages 16 segments, with the same limit: 0.596 with the hash and 0.592 without.
