package twin

import "slices"

func (s *state) isRemoved(name string) bool {
	_, found := slices.BinarySearch(s.config.RemovedDevices, name)
	return found
}

// hideRemovedDevices deletes from batch what concerns a removed device. Its Updates have none.
func (i *ingester) hideRemovedDevices(batch *Batch) {
	if len(i.config.RemovedDevices) == 0 {
		return
	}
	isRemoved := func(device *Device) bool { return i.deviceByName[device.Name].isRemoved }
	batch.Devices = slices.DeleteFunc(batch.Devices, isRemoved)
	batch.Announcements = slices.DeleteFunc(batch.Announcements, func(a Announcement) bool {
		return isRemoved(a.Device)
	})
	batch.Restated = slices.DeleteFunc(batch.Restated, func(lane LaneValues) bool { return isRemoved(lane.Device) })
}
