package alarm

import (
	"errors"
	"math"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// The twins take a revision's rules at once, but a device that is offline or refuses the revision keeps its channel
// list. A placeholder is the undetermined alarm of a rule on a channel that the plan gives such a device. It evaluates
// nothing, and passes its status to the point that the device's next channel list creates.

func (c *coder) codeWatchedChannels(watched *alarmrule.WatchedChannels) {
	for _, names := range []*[]string{&watched.Devices, &watched.Channels} {
		codeList(c, names, func(name *string) { c.codeStrings(name) })
	}
}

// AppendWatchedChannels appends the encoding of watched to dst.
func AppendWatchedChannels(dst []byte, watched alarmrule.WatchedChannels) []byte {
	c := &coder{data: dst}
	c.codeWatchedChannels(&watched)
	return c.data
}

// ReadWatchedChannels reads what AppendWatchedChannels wrote.
func ReadWatchedChannels(reader *wire.Reader) (watched alarmrule.WatchedChannels) {
	(&coder{reader: reader}).codeWatchedChannels(&watched)
	return watched
}

// listUnmatchedRules returns the rules that name a planned channel which info lacks, ordered by name.
func (e *Engine) listUnmatchedRules(info DeviceInfo) []*rule {
	var missing []string
	for _, watched := range e.watchedChannels {
		if _, isListed := slices.BinarySearch(watched.Devices, info.Name); isListed && info.Schema != nil {
			missing = slices.DeleteFunc(slices.Clone(watched.Channels), func(name string) bool {
				_, found := info.Schema.FindChannel(name)
				return found
			})
		}
	}
	if len(missing) == 0 {
		return nil
	}
	rules := slices.DeleteFunc(e.rules.listDeviceRules(info.Name), func(r *rule) bool {
		_, isMissing := slices.BinarySearch(missing, string(r.Set.Pattern.Channel))
		return !isMissing
	})
	slices.SortFunc(rules, func(a, b *rule) int { return strings.Compare(a.Name, b.Name) })
	return rules
}

func newPlaceholder(r *rule) *point {
	return &point{rule: r, channel: &schema.Channel{Name: string(r.Set.Pattern.Channel)}, staleAtMs: math.MaxInt64}
}

// takePlaceholder removes and returns the placeholder of r on the channel called name, or returns nil.
func (d *Device) takePlaceholder(r *rule, name string) *point {
	index := findRetiredPoint(d.placeholders, r, name)
	if index < 0 {
		return nil
	}
	p := d.placeholders[index]
	d.placeholders = slices.Delete(d.placeholders, index, index+1)
	return p
}

// continuePlaceholder gives the new point p the status of its placeholder, if it has one.
func (d *Device) continuePlaceholder(p *point) {
	if former := d.takePlaceholder(p.rule, p.channel.Name); former != nil {
		p.status, p.chatter, p.silencedMs = former.status, former.chatter, former.silencedMs
	}
}

// replacePlaceholders gives d a placeholder for each of rules that has no retired point, and removes its other ones.
func (d *Device) replacePlaceholders(rules []*rule, nowMs int64) {
	var placeholders []*point
	for _, r := range rules {
		name := string(r.Set.Pattern.Channel)
		if findRetiredPoint(d.listRetiredPoints(), r, name) >= 0 {
			continue
		}
		p := d.takePlaceholder(r, name)
		if p == nil {
			p = newPlaceholder(r)
		}
		p.rule, d.isChanged = r, d.isChanged || p.rule != r
		p.setCause(&d.recorder, CauseOtherRevision, nowMs)
		placeholders = append(placeholders, p)
	}
	for _, p := range d.placeholders {
		d.removePoint(p, nowMs)
	}
	d.placeholders = placeholders
}

func (c *coder) codePlaceholders(d *Device) {
	codeList(c, &d.placeholders, func(p **point) {
		if c.reader == nil {
			c.data = wire.AppendString(c.data, (*p).rule.Name)
		} else if r := d.engine.rules.byName[c.reader.ReadString()]; r != nil {
			*p = newPlaceholder(r)
		} else {
			c.reader.Fail(errors.New("the alarm on a planned channel lacks its rule"))
			return
		}
		c.codeOperatorState(*p)
	})
}
