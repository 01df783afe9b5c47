# `probe URL` proposes, and the device only executes

## Problem

`probe` needed a deployment, which needed a channel list. `--browse` gave exact channels for every turbine of a park, and
the bounds needed a recording, an export and `eval --suggest`.

## Decisions

- The recording runs through the production source, with the discovered list. The proposed files have therefore been
  read once, and a mode is the one that the device's own evidence would settle on. A second, simpler recorder could
  disagree with the device. For MQTT that costs a second minute, because the mapping must precede the recording.
- A mode stays empty for a tag that moved in every scan. Both modes fit that recording. `cyclic` would leave a resting
  rotor stale, and `on_change` would hold a stopped controller.
- Machines are siblings whose names differ only in digits, which share most tags, and which together have most of the
  source's tags. Equal structure alone would take the topics `speed` and `power` for two machines, and without the
  majority three blades would be three. `--device` and `--one-device` overrule the guess, which is logged.
- Modbus ranges and their types are arguments. Two registers are a valid float, integer or pair in either word order, so
  a guess would be a silent misread.
- `apply` refuses two devices with the same server and tags. A loopback address gets only a warning, because it names
  another server on each machine. Turbines that each have the same private address need `separate_networks`.
