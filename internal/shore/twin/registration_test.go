package twin

import (
	"fmt"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// listStatuses returns the status of each reply, by device name.
func listStatuses(t *testing.T, output Output) map[string]protocol.RegistrationStatus {
	statuses := map[string]protocol.RegistrationStatus{}
	for _, reply := range output.Replies {
		statuses[reply.Device] = parseDirective(t, reply).Status
	}
	return statuses
}

func TestOneDeviceAtATimeUploadsASchema(t *testing.T) {
	f := newFixture(t, Options{})
	var devices []*testDevice
	var registrations []protocol.Message
	for _, name := range []string{"a", "b", "c"} {
		device := newTestDevice(t, name, newTestChannels())
		devices, registrations = append(devices, device), append(registrations, device.encodeControl(&device.register))
	}
	expect.Equal(t, "statuses", listStatuses(t, f.apply(registrations...)),
		map[string]protocol.RegistrationStatus{"a": protocol.SendSchema, "b": protocol.Waiting, "c": protocol.Waiting})
	expect.Equal(t, "rejected frames before status",
		len(f.apply(devices[0].startSegment(schema.High, false).encodeTimes(startMs)).Rejected), 1)

	// Device a stays silent, and no other message arrives either.
	var output Output
	for waitedMs := 0; len(output.Replies) == 0 && waitedMs < 2*schemaTimeoutMs; waitedMs += 1000 {
		f.nowMs += 1000
		output = f.apply()
	}
	expect.Equal(t, "statuses after the timeout", listStatuses(t, output),
		map[string]protocol.RegistrationStatus{"b": protocol.SendSchema})
	expect.Equal(t, "statuses after the upload",
		listStatuses(t, f.apply(devices[1].encodeControl(&protocol.SchemaUpload{Schema: devices[1].schema}))),
		map[string]protocol.RegistrationStatus{"a": protocol.Accepted, "b": protocol.Accepted, "c": protocol.Accepted})
	expect.Equal(t, "new devices", len(f.getLastBatch().Devices), 3)
}

func TestEndedIncarnationsDoNotKeepARunningOneFromUploadingASchema(t *testing.T) {
	f := newFixture(t, Options{})
	for index := range 20 {
		ended := newTestDevice(t, fmt.Sprint("ended", index), newTestChannels())
		f.apply(ended.encodeControl(&ended.register))
	}
	running := newTestDevice(t, "a", newTestChannels())
	f.nowMs += 1000
	expect.Equal(t, "status", f.register(running).Status, protocol.Waiting)
	f.nowMs += schemaTimeoutMs
	expect.Equal(t, "statuses after the timeout", listStatuses(t, f.apply()),
		map[string]protocol.RegistrationStatus{"a": protocol.SendSchema})
}

func TestRestartReplacesIncarnationAtOnce(t *testing.T) {
	f := newFixture(t, Options{})
	old := f.addDevice("a")
	oldSegment := old.startSegment(schema.High, false)
	f.runLive(oldSegment, 1000)
	restarted := old.restart(t, newTestChannels())
	expect.Equal(t, "status", f.register(restarted).Status, protocol.Accepted)
	expect.Equal(t, "new devices", f.getLastBatch().Devices, nil)

	f.nowMs += 1000
	f.save(oldSegment.encodeTimes(startMs+1000), old.startSegment(schema.High, false).encodeTimes(startMs+1100))
	f.save(restarted.startSegment(schema.High, false).encodeTimes(startMs + 800))
	expect.Equal(t, "as-of", f.getValue("a", "speed").AsOfMs, startMs+900)
	expect.Equal(t, "status of a late Register", f.register(old).Status, protocol.Refused)
	f.expectCompleteHistory(startMs, startMs+1200, 0.02)
}

func TestSecondDeviceWithOneNameIsRefusedWhileOwnerIsHeard(t *testing.T) {
	f := newFixture(t, Options{})
	owner := f.addDevice("a")
	segment := owner.startSegment(schema.High, false)
	duplicate := owner.restart(t, newTestChannels())
	duplicate.register.InstallationID++
	for range 10 {
		f.runLive(segment, 1000)
		expect.Equal(t, "status", f.register(duplicate).Status, protocol.Refused)
	}
	f.advance(hourMs)
	expect.Equal(t, "status right after a link outage", f.register(duplicate).Status, protocol.Refused)
	expect.Equal(t, "rejected frames",
		len(f.apply(duplicate.startSegment(schema.High, true).encodeTimes(startMs)).Rejected), 1)
	status := f.site.GetStatus()
	expect.Equal(t, "name conflicts", status.NameConflicts, 1)
	expect.Equal(t, "refusals", status.Refusals, []Refusal{
		{Device: "a", Reason: describeNameConflict("a"), TimeMs: f.nowMs},
	})

	f.nowMs += 1000
	f.register(duplicate)
	f.nowMs += 1000
	expect.Equal(t, "status after the owner's silence", f.register(duplicate).Status, protocol.Accepted)

	var output Output
	for range refusalIntervalMs / 1000 {
		f.nowMs += 1000
		output = f.apply(segment.encodeTimes(f.nowMs))
	}
	expect.Equal(t, "incarnation that is told", output.Replies[0].Incarnation, owner.incarnation)
	expect.Equal(t, "its status", parseDirective(t, output.Replies[0]).Status, protocol.Refused)
	expect.Equal(t, "as-of", f.getValue("a", "speed").AsOfMs, startMs+9900)
}

func TestVersionMismatchIsRefused(t *testing.T) {
	f := newFixture(t, Options{})
	device := newTestDevice(t, "a", newTestChannels())
	device.register.CodecVersion++
	newProtocol := device.encodeControl(&device.register)
	newProtocol.Payload[0] = protocol.Version + 1
	for _, directive := range []protocol.Directive{
		f.register(device), parseDirective(t, f.apply(newProtocol).Replies[0]),
	} {
		if directive.Status != protocol.Refused || !strings.Contains(directive.Reason, "version") {
			t.Errorf("directive is %+v, expected a refusal that names the version", directive)
		}
	}
}

func TestP4AsOfSurvivesChangedChannelList(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.addDevice("a")
	f.runLive(first.startSegment(schema.High, false), 1000)
	before := f.getValue("a", "speed")
	oldInfo := f.getLastBatch().Updates.Get(0).Device

	channels := newTestChannels()[:3]
	channels[0].Priority, channels[0].Bound = schema.Low, 0.04
	channels[2].Unit = "MW"
	second := first.restart(t, channels)
	f.register(second)
	batch := f.getLastBatch()
	expect.Equal(t, "device ID", batch.Devices[0].ID, 1)
	expect.Equal(t, "announcements", batch.Announcements, []Announcement{{
		Sequence:    1,
		TimeMs:      f.nowMs,
		EffectiveMs: startMs + 901,
		Kind:        Reconfigure,
		Device:      batch.Devices[0],
		Priority:    schema.Low,
		Changes:     []BoundChange{{Channel: 0, Old: 0.02, New: 0.04}},
	}})
	expect.Equal(t, "value of a moved channel", f.getValue("a", "speed"), before)
	expect.Equal(t, "value with a new unit", f.getValue("a", "power"),
		Value{AsOfMs: before.AsOfMs, Quality: schema.NoData})
	f.site.View(func(view *View) {
		expect.Equal(t, "values through the replaced Device",
			[2]Value{view.GetValue(oldInfo, 0), view.GetValue(oldInfo, 3)}, [2]Value{before, {}})
	})
	f.runLive(second.startSegment(schema.Low, false), 1000)
	f.expectCompleteHistory(startMs, startMs+2000, 0.04)
	samples, _ := f.readHistory("a", "counter", startMs, f.nowMs)
	expect.Equal(t, "samples of a removed channel", len(samples), 10)

	f.restoreSnapshot(f.takeSnapshot())
	third := second.restart(t, newTestChannels())
	f.register(third)
	f.save(third.startSegment(schema.High, false).encodeTimes(startMs + 500))
	expect.Equal(t, "as-of of a channel that returned", f.getValue("a", "counter").AsOfMs, startMs+900)
}

func TestRegistrationIsAcceptedWhenItsPredecessorAndAnotherDevicesUploadShareAnEntry(t *testing.T) {
	f, channels := newFixture(t, Options{}), newTestChannels()
	follower := f.addDevice("a")
	segment := follower.startSegment(schema.High, false)
	lastFrame := segment.encodeTimes(startMs)
	channels[0].Unit = "changed"
	uploader := newTestDevice(t, "b", channels)
	f.apply(uploader.encodeControl(&uploader.register))
	register := follower.register
	register.SchemaHash = uploader.schema.Hash
	register.Predecessors = []protocol.SegmentEnd{{Number: segment.id.Number, NextSequence: 1}}
	f.apply(follower.encodeControl(&register))
	output := f.apply(lastFrame, uploader.encodeControl(&protocol.SchemaUpload{Schema: uploader.schema}))
	var accepted []string
	for _, reply := range output.Replies {
		if parseDirective(t, reply).Status == protocol.Accepted {
			accepted = append(accepted, reply.Device)
		}
	}
	expect.Equal(t, "accepted devices", accepted, []string{"a", "b"})
}
