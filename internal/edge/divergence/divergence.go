// Package divergence gives fault tests a method of device.Device that is no part of its public API.
package divergence

// Inject corrupts one lane's predictor of device, a *device.Device, whose package sets it. Shore rejects the lane's
// next frame, and the device starts a new segment. It reports whether a lane was live.
var Inject func(device any) bool
