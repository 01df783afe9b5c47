package alarm

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

const (
	// formatVersion starts a Command, an Event and an Engine's state; see docs/format/alarms.md.
	formatVersion = 6
	// episodesVersion is that of the state and the behaviour after Engine.ActivateEpisodes.
	episodesVersion = 7
)

// coder writes fields to data, or reads them from reader if that is set, so each layout is stated once.
type coder struct {
	data   []byte
	reader *wire.Reader
	// version is that of the fields.
	version uint8
	// formerRules holds those that were read, which many points share.
	formerRules map[alarmrule.Rule]*alarmrule.Compiled
}

func (c *coder) hasFailed() bool { return c.reader != nil && c.reader.Err() != nil }

// codeVersion writes c.version, or reads one up to maxVersion.
func (c *coder) codeVersion(format string, maxVersion uint8) {
	if c.reader == nil {
		c.data = append(c.data, c.version)
	} else if c.version = c.reader.ReadUint8(); c.version < 1 || c.version > maxVersion {
		c.reader.Fail(fmt.Errorf("%s version %d is not supported: this build reads versions 1 to %d", format,
			c.version, maxVersion))
	}
}

func codeFields[T any](c *coder, read func(*wire.Reader) T, write func([]byte, T) []byte, fields []*T) {
	for _, field := range fields {
		if c.reader != nil {
			*field = read(c.reader)
		} else {
			c.data = write(c.data, *field)
		}
	}
}

func (c *coder) codeStrings(fields ...*string) {
	codeFields(c, (*wire.Reader).ReadString, wire.AppendString, fields)
}

// codeBools and codeVarints avoid the indirect calls of codeFields, since a snapshot has a million such fields.
func (c *coder) codeBools(fields ...*bool) {
	for _, field := range fields {
		if c.reader != nil {
			*field = c.reader.ReadBool()
		} else {
			c.data = wire.AppendBool(c.data, *field)
		}
	}
}

func (c *coder) codeFloats(fields ...*float64) {
	codeFields(c, (*wire.Reader).ReadFloat64, wire.AppendFloat64, fields)
}

func (c *coder) codeVarints(fields ...*int64) {
	for _, field := range fields {
		if c.reader != nil {
			*field = c.reader.ReadVarint()
		} else {
			c.data = binary.AppendVarint(c.data, *field)
		}
	}
}

func (c *coder) codeUvarints(fields ...*uint64) {
	codeFields(c, (*wire.Reader).ReadUvarint, binary.AppendUvarint, fields)
}

func (c *coder) codeScope(field *uint32) {
	codeFields(c, (*wire.Reader).ReadUint32, binary.LittleEndian.AppendUint32, []*uint32{field})
}

func (c *coder) codeDurations(fields ...*time.Duration) {
	for _, field := range fields {
		c.codeVarints((*int64)(field))
	}
}

func codeEnum[T ~uint8](c *coder, field *T, limit T) {
	if c.reader != nil {
		*field = T(c.reader.ReadUvarintMax(uint64(limit)))
	} else {
		c.data = binary.AppendUvarint(c.data, uint64(*field))
	}
}

func codeOptional[T any](c *coder, field **T, codeItem func(*T)) {
	isPresent := *field != nil
	if c.codeBools(&isPresent); !isPresent {
		return
	}
	if c.reader != nil {
		*field = new(T)
	}
	codeItem(*field)
}

func codeList[T any](c *coder, items *[]T, codeItem func(*T)) {
	if c.reader == nil {
		c.data = binary.AppendUvarint(c.data, uint64(len(*items)))
		for index := range *items {
			codeItem(&(*items)[index])
		}
		return
	}
	for count := c.reader.ReadCount(); count > 0 && !c.hasFailed(); count-- {
		var item T
		codeItem(&item)
		*items = append(*items, item)
	}
}

func (c *coder) codeRule(r *alarmrule.Rule) {
	c.codeStrings(&r.Name, &r.Condition, &r.Message)
	codeEnum(c, &r.Severity, alarmrule.Critical)
	c.codeDurations(&r.OnDelay, &r.OffDelay)
	if c.codeFloats(&r.Deadband); c.version >= 6 {
		c.codeBools(&r.RequiresMeasured)
		c.codeStrings(&r.ChannelExpression)
	}
}

func (c *coder) codeLagLimits(limits *schema.LagLimits) {
	for index := range limits {
		c.codeDurations(&limits[index])
	}
}

func (c *coder) codeDevice(d *Device) {
	if c.version == 1 {
		c.readDeviceV1(d)
		return
	}
	if c.codePositions(&d.settled, &d.retiredBefore); c.version >= 5 {
		c.codePositions(&d.firstSender)
	}
	if c.codeRetiredPoints(d); c.version >= 5 {
		c.codePositions(&d.coveredFrom)
	}
	if c.codeVarints(&d.heardMs, &d.lastSilentMs); c.version >= 6 {
		c.codeVarints(&d.otherCopyMs)
		c.codePlaceholders(d)
	}
	if c.version >= episodesVersion {
		c.codeVarints(&d.recoveredMs)
	}
	c.codeOperatorState(d.silence)
	for _, p := range d.points {
		c.codePoint(p)
	}
}

func (c *coder) codeHeader(e *Engine) {
	c.codeVersion("alarm state", episodesVersion)
	c.codeUvarints(&e.sequence, &e.released.planGeneration)
	c.codeVarints(&e.lastLinkDownMs, &e.nextCheckMs)
	c.codeLagLimits(&e.lagLimits)
	c.codeOperatorState(e.link)
	if c.version < 6 {
		c.readReleasedFlags(e)
		return
	}
	codeEnum(c, &e.released.version, c.version)
	c.codeBools(&e.released.limitsChatter, &e.released.awaitsPlannedDevices, &e.hasPlan)
	codeList(c, &e.watchedChannels, c.codeWatchedChannels)
	codeList(c, (*[]OutOfService)(&e.outOfService), c.codeOutOfService)
	if c.version >= episodesVersion {
		c.codeVarints(&e.resumedMs)
		codeList(c, &e.formerRuleChannels, func(former *ruleChannel) {
			c.codeStrings(&former.name, &former.expression)
		})
	}
}

func (e *Engine) newStateWriter(dst []byte) *coder {
	return &coder{data: dst, version: max(e.released.version, formatVersion)}
}

// GetDeviceCount returns the number of devices that have alarms.
func (e *Engine) GetDeviceCount() int { return len(e.devices) }

// AppendDeviceState appends the part of the state for the device at index. Calls can run concurrently.
func (e *Engine) AppendDeviceState(dst []byte, index int) []byte {
	c := e.newStateWriter(dst)
	c.codeStrings(&e.devices[index].deviceName)
	c.codeDevice(e.devices[index])
	return c.data
}

// AppendSiteState appends the start of the Engine's state between two log entries. The part of each device follows.
func (e *Engine) AppendSiteState(dst []byte) []byte {
	c := e.newStateWriter(dst)
	c.codeHeader(e)
	names := slices.Sorted(maps.Keys(e.rules.byName))
	codeList(c, &names, func(name *string) {
		r := e.rules.byName[*name]
		c.codeRule(&r.Rule)
		c.codeBools(&r.isPlanned)
		c.codeVarints(&r.createdMs)
		c.codeStrings(&r.firstUnit)
		c.codeHistory(r)
	})
	return binary.AppendUvarint(c.data, uint64(len(e.devices)))
}

// ReadEngine reads what AppendSiteState and AppendDeviceState wrote. findSchema returns a device's
// channel list at that time, or nil.
func ReadEngine(reader *wire.Reader, findSchema func(device string) *schema.Schema) *Engine {
	c, e := &coder{reader: reader, formerRules: map[alarmrule.Rule]*alarmrule.Compiled{}}, NewEngine()
	c.codeHeader(e)
	byName := map[string]*rule{}
	for count := reader.ReadCount(); count > 0 && !c.hasFailed(); count-- {
		var definition alarmrule.Rule
		c.codeRule(&definition)
		compiled, err := definition.Compile()
		if err != nil {
			reader.Fail(err)
			return e
		}
		byName[definition.Name] = &rule{
			Compiled: compiled, isPlanned: reader.ReadBool(), createdMs: reader.ReadVarint(),
			firstUnit: reader.ReadString(),
		}
		c.codeHistory(byName[definition.Name])
	}
	e.rules = e.newRuleSet(byName)
	for count := reader.ReadCount(); count > 0 && !c.hasFailed(); count-- {
		d := &Device{recorder: recorder{deviceName: reader.ReadString(), engine: e}, silence: &point{rule: deviceRule}}
		d.schema = findSchema(d.deviceName)
		if d.schema == nil && c.version < 5 {
			reader.Fail(fmt.Errorf("alarms name the unknown device %q", d.deviceName))
			return e
		}
		var points []*point
		for _, m := range e.rules.listMatches(d.deviceName, d.schema) {
			p := new(point)
			p.bind(d.schema, m)
			points = append(points, p)
		}
		d.setPoints(points)
		c.codeDevice(d)
		d.setLagLimits(e.lagLimits)
		e.devices = append(e.devices, d)
	}
	return e
}
