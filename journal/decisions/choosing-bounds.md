# Suggesting bounds, and the cost of a channel

## Problem

A channel list needs a bound for each of 80 channels before anything runs, and `eval` gave only totals. Nothing said
which bound was worth changing.

## The rule

A bound is the largest of half the resolution, the noise, and a share of the range that all channels have in common.
Below the first two, bits buy no knowledge of the quantity. The share is the one free parameter, and is found by bisection
with the real encoder on the recorded lanes.

Rejected without being built:

- One factor on each channel's noise. Simulated and filtered channels have none: the median second difference of
  `GenPwr` in the barge trace is 0.
- A formula for the rate. It ignores prediction between channels, and would drift from the codec.

The noise estimate cannot tell noise from a signal near the sample rate. For the tower accelerometers it is a tenth of the
range, which would erase the vibration, so it is limited to 2% of the range.

## Does a list fit?

`eval --suggest --devices 60 --link-kbps N --high ...`, then `simulate --devices 60 --link-kbps N --duration 60s` on the
same trace, with 300 ms of delay and 1% loss. The limit of 70% of the link was set before these runs.

| Trace | Link, kbps | Share of range | Predicted peak, kbps | Mean uplink, kbps | At nominal bounds | Fresh (`high`) |
| --- | --- | --- | --- | --- | --- | --- |
| NREL barge (simulated) | 120 | 0.83% | 84 | 90 | 100% | 100% |
| NREL spar (simulated) | 120 | 1.8% | 84 | 97 | 100% | 100% |
| Tower acceleration | 40 | 2.3% | 28 | 39 | 100% | 100% |
| SKAB pump | 20 | 0.05% | 7 | 12 | 100% | 96.3% |

No lane was widened or decimated. The pump's recording skips seconds, so it is only 97.4% fresh on 4 Mbps too.

## Cost per channel

The codec interleaves a lane's channels in one range coder. Counting bits per channel there would add work to every
decode, so a channel is encoded again alone, on demand. That overstates a channel which others predict.

The dashboard has only saved values, which carry quantization noise. On 12 devices of the spar trace, the API's eight most
expensive channels were the same as those of `eval` on the true readings, with rates 0 to 7% higher and the same savings
to a tenth of a point. That request took 1.6 s.
