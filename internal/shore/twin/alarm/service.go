package alarm

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/pattern"
)

// OutOfService silences all alarms of a device, whichever rules it has or gets. No point stores it: see
// recorder.getShownStatus.
type OutOfService struct {
	Device string
	// SinceMs and UntilMs are cluster times.
	SinceMs, UntilMs int64
	Author
}

// serviceList is ordered by device. It is immutable, so that a View can share it.
type serviceList []OutOfService

// find returns the zero value for a device that is in service.
func (l serviceList) find(device string) OutOfService {
	index, found := slices.BinarySearchFunc(l, device, func(entry OutOfService, device string) int {
		return strings.Compare(entry.Device, device)
	})
	if !found {
		return OutOfService{}
	}
	return l[index]
}

// FindOutOfService returns the zero value for a device that is in service.
func (v *View) FindOutOfService(device string) OutOfService {
	return serviceList(v.OutOfService).find(device)
}

func (r *recorder) isOutOfService() bool {
	return r.engine.outOfService.find(r.deviceName).UntilMs != 0
}

// isSilenced reports whether p is shelved, suppressed or out of service.
func (r *recorder) isSilenced(p *point) bool { return p.status.IsSilenced() || r.isOutOfService() }

// getSilencedMs returns p.silencedMs, which a point lacks if its device was out of service when it was created.
func (r *recorder) getSilencedMs(p *point) int64 {
	return cmp.Or(p.silencedMs, r.engine.outOfService.find(r.deviceName).SinceMs)
}

// removeFromService applies the command to the devices of its Targets, and returns their number.
func (e *Engine) removeFromService(command *Command, nowMs int64) (deviceCount int, err error) {
	if err := checkSilencingDuration(command.Duration); err != nil {
		return 0, err
	}
	if strings.TrimSpace(command.Comment) == "" {
		return 0, errors.New("comment is empty; it must say why the device is out of service")
	}
	changes := map[string]OutOfService{}
	for _, target := range command.Targets {
		changes[target.Device] = OutOfService{
			Device: target.Device, SinceMs: cmp.Or(e.outOfService.find(target.Device).SinceMs, nowMs),
			UntilMs: nowMs + command.Duration.Milliseconds(), Author: command.Author,
		}
	}
	// The empty name is that of the site's own recorder.
	if delete(changes, ""); len(changes) == 0 {
		return 0, fmt.Errorf("a device of the streams %.300q: %w", command.Streams, ErrNotFound)
	}
	e.changeService(changes, command.Author, nowMs)
	return len(changes), nil
}

// returnToService applies the command to the devices of its Streams, which can have left the plan.
func (e *Engine) returnToService(command *Command, nowMs int64) (deviceCount int, err error) {
	patterns, err := pattern.ParseList(command.Streams)
	if err != nil {
		return 0, err
	}
	deviceCount = e.endOutOfService(func(entry *OutOfService) bool {
		return Selection(patterns).CoversAll(entry.Device)
	}, command.Author, nowMs)
	if deviceCount == 0 && command.Comment != "" {
		for _, target := range command.Targets {
			r, points := e.listDevicePoints(target.Device)
			r.record(points[0], EventCommented, nowMs, command.Author)
			e.collectEvents(r)
		}
	}
	return deviceCount, nil
}

// endOutOfService returns to service the devices for which isEnded holds, and returns their number.
func (e *Engine) endOutOfService(isEnded func(*OutOfService) bool, author Author, nowMs int64) (deviceCount int) {
	changes := map[string]OutOfService{}
	for index := range e.outOfService {
		if entry := &e.outOfService[index]; isEnded(entry) {
			changes[entry.Device] = OutOfService{}
		}
	}
	if len(changes) > 0 {
		e.changeService(changes, author, nowMs)
	}
	return len(changes)
}

// changeService gives each device in changes its entry. The zero value returns the device to service.
func (e *Engine) changeService(changes map[string]OutOfService, author Author, nowMs int64) {
	before := e.outOfService
	after := slices.DeleteFunc(slices.Clone(before), func(entry OutOfService) bool {
		_, isChanged := changes[entry.Device]
		return isChanged
	})
	for _, entry := range changes {
		if entry.UntilMs != 0 {
			after = append(after, entry)
		}
	}
	slices.SortFunc(after, func(a, b OutOfService) int { return strings.Compare(a.Device, b.Device) })
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		r, points := e.listDevicePoints(name)
		e.outOfService = before
		wasShown := make([]bool, len(points))
		for index, p := range points {
			wasShown[index] = new(r.getShownStatus(p)).GetState() != StateNormal
			if p.silencedMs = r.getSilencedMs(p); !r.isSilenced(p) {
				p.silencedMs = nowMs
			}
		}
		e.outOfService = after
		for index, p := range points {
			r.recordService(p, index == 0 || wasShown[index], author, nowMs)
		}
		e.collectEvents(r)
	}
}

// recordService follows a change of the device's service. An alarm that stays normal has an event only if isShown.
func (r *recorder) recordService(p *point, isShown bool, author Author, nowMs int64) {
	switch {
	case r.isOutOfService() && isShown:
		r.record(p, EventRemovedFromService, nowMs, author)
	case !r.isSilenced(p) && (p.status.IsUnacknowledged || r.getShownStatus(p).IsActive):
		r.recordNotice(p, EventReturnedToService, nowMs, author)
	case isShown:
		r.record(p, EventReturnedToService, nowMs, author)
	}
}

// listDevicePoints returns a device's points, its built-in alarm first. A device without rules has only that.
func (e *Engine) listDevicePoints(name string) (*recorder, []*point) {
	d := e.GetDevice(name)
	if d == nil {
		return &recorder{engine: e, deviceName: name}, []*point{{rule: deviceRule}}
	}
	return &d.recorder, slices.Concat([]*point{d.silence}, d.points, d.placeholders)
}

func (c *coder) codeOutOfService(entry *OutOfService) {
	c.codeStrings(&entry.Device, &entry.Token, &entry.Comment)
	c.codeVarints(&entry.SinceMs, &entry.UntilMs)
}
