package record

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// maxListedNameCount limits the names in one message, and maxIgnoredCount the calls of Options.Ignore.
	maxListedNameCount = 10
	maxIgnoredCount    = 10_000
)

// Sample is one channel's reading in a record.
type Sample struct {
	// Channel is an index into Options.Channels.
	Channel int
	// Reading is not scaled yet.
	Reading
	Time Time
}

// Record is a row of a table or a JSON document.
type Record struct {
	Samples []Sample
	// Line is the record's first line, and Arrival the time that was passed with that line.
	Line    int
	Arrival time.Time
	// Err, if set, says why the record was skipped. Samples is then empty.
	Err error
}

// Options configures a Decoder.
type Options struct {
	// Format has been validated.
	Format   table.Format
	Channels []Channel
	// Selection holds the indexes of the channels that the input can supply. nil means all.
	Selection []int
	// IsTrace applies the trace format's rules: a time is required and may be elapsed seconds, the default
	// time zone is UTC, a row may omit its last cells, and a column may have its channel's name.
	IsTrace bool
	// IgnoresPossibleRoles ignores the unread numbers and columns that only may be a machine or an error code, such as
	// id, host or err.
	IgnoresPossibleRoles bool
	// Ignore, if set, is called once for each field or row that is left out, with a description.
	Ignore func(description string)
	// Documents, if set, receives the JSON documents. One that lacks a role then never ends a Stream.
	Documents *Documents
	// SaveOrigins, if set, is called when the input has extended a Channel.Origins.
	SaveOrigins func()
	// SaveUnit, if set, is called when the input has set a Channel.SourceUnit.
	SaveUnit func()
}

// Decoder holds the channels of one input and what the input has shown about its spelling.
type Decoder struct {
	format                        table.Format
	isTrace, ignoresPossibleRoles bool
	addresses                     *addressIndex
	rules                         *ruleSet
	documents                     *Documents
	names                         map[string]*nameInfo
	ignore                        func(description string)
	isIgnored                     map[string]bool
	// discoverField, if set, receives each field that no channel reads. It needs ignore.
	discoverField func(*rawRecord, unusedField)
	// discoverOrigin, if set, receives the origins of each value, none of which is then refused.
	discoverOrigin func(channel int, origin Origin)
	// takesBareValue means that a value without a name belongs to the only selected channel.
	takesBareValue bool

	conventions
	qualities qualityFormat
	ids       idTracker
	// hasFraction holds the paths of the JSON fields that are named like an error code, and have had a fraction.
	hasFraction map[string]bool
	// assumedMark is the table.NumberFormat.AssumedMark of the records that allow one. It is 0 during a look-ahead.
	assumedMark byte
	// hasMark holds the decimal marks that any payload of DecodeMessage has shown.
	hasMark map[byte]bool
	// conventionsByName holds the conventions of DecodeMessage, whose names can have different publishers.
	conventionsByName map[string]conventions
	// topic is the name of the message that DecodeMessage is reading.
	topic                 string
	saveOrigins, saveUnit func()
}

// conventions holds the settings for an input's spelling, and what the input has shown about it.
type conventions struct {
	numbers table.NumberFormat
	times   timeFormat
}

// NewDecoder returns a Decoder. It fails if two of the selected channels have one address.
func NewDecoder(options Options) (*Decoder, error) {
	location, err := table.ParseTimezone(options.Format.Timezone)
	if err != nil {
		return nil, err
	}
	if options.Selection == nil {
		for index := range options.Channels {
			options.Selection = append(options.Selection, index)
		}
	}
	d := &Decoder{
		format: options.Format, isTrace: options.IsTrace, names: map[string]*nameInfo{},
		ignore: options.Ignore, isIgnored: map[string]bool{}, rules: newRuleSet(&options.Format),
		conventionsByName: map[string]conventions{}, hasMark: map[byte]bool{}, hasFraction: map[string]bool{},
		qualities: qualityFormat{
			goodValues: options.Format.GoodQuality, hasOPCDACode: map[string]bool{},
			isOPCDAField: map[string]bool{}, hasGoodZero: map[string]bool{}, isAssumedField: map[string]bool{},
		},
	}
	d.ignoresPossibleRoles = options.IgnoresPossibleRoles
	d.saveOrigins, d.saveUnit, d.documents = options.SaveOrigins, options.SaveUnit, options.Documents
	d.conventions = conventions{
		numbers: table.NewNumberFormat(options.Format.DecimalMark),
		times: timeFormat{
			dates: table.NewDateFormat(options.Format.DateOrder), location: location, sequences: map[string]sequence{},
		},
	}
	d.addresses, err = newAddressIndex(options.Channels, options.Selection, options.IsTrace)
	return d, err
}

// valueKind distinguishes the JSON values whose spelling is fixed from text.
type valueKind uint8

const (
	textValue valueKind = iota
	plainNumberValue
	nullValue
	// structureValue is an object or array in place of a value, and missingValue a value that only its quality implies.
	structureValue
	missingValue
)

// field is a column or a JSON scalar.
type field struct {
	// name is the column's name or the scalar's path.
	name string
	info *nameInfo
	kind valueKind
}

// binding assigns a field to a channel.
type binding struct {
	match
	field int
	// quality is the index of the field that holds the value's quality, or -1.
	quality int
	scope   *scope
	// node is nil in a table. path replaces its path if the value is missing.
	node *jsonNode
	path string
}

// scope holds the fields that can describe some values. If none is their time, the parent's fields apply.
type scope struct {
	fields []int
	parent *scope
	// times holds the parts of a JSON value's time, and qualities all its fields with the role quality or fault.
	times, qualities []int
	// key identifies the sequence of times that the scope's time continues.
	key string
}

// rawRecord is a record whose fields have been assigned, but not parsed.
type rawRecord struct {
	fields   []field
	texts    []string
	bindings []binding
	// header is nil for JSON.
	header  *header
	line    int
	arrival time.Time
	// allowsAssumedMark holds for JSON and between commas or spaces, where thousands separators are unusual.
	allowsAssumedMark bool
	// hasFurtherID means that its id, which may name a machine, is not its channel's first.
	hasFurtherID bool
	// unused holds the fields to report as ignored. markUsed removes those that are read.
	unused []unusedField
}

type unusedField struct {
	index int
	// kind is "column" or "field", and address is what a channel would need to read it.
	kind, address, unit string
	// hasTime means that a JSON field with the role time describes it.
	hasTime bool
}

// fieldError attributes an error to a field of the current record.
type fieldError struct {
	name string
	err  error
}

func (e *fieldError) Error() string { return fmt.Sprintf("field %q: %v", e.name, e.err) }

func (e *fieldError) Unwrap() error { return e.err }

// newError returns nil if err is nil.
func (r *rawRecord) newError(index int, err error) error {
	if err == nil {
		return nil
	}
	return &fieldError{r.fields[index].name, err}
}

func (d *Decoder) reportIgnored(description string) {
	if d.ignore != nil && !d.isIgnored[description] && len(d.isIgnored) < maxIgnoredCount {
		d.isIgnored[description] = true
		d.ignore(description)
	}
}

func (d *Decoder) reportUnused(r *rawRecord) {
	for _, f := range r.unused {
		d.reportIgnored(fmt.Sprintf("%s %.80q", f.kind, f.address))
		if d.discoverField != nil {
			d.discoverField(r, f)
		}
	}
}

// countDecisions returns how many of the input's conventions are known. It never decreases.
func (d *Decoder) countDecisions() int {
	count := len(d.times.hasTimeOfDay) + len(d.qualities.isOPCDAField)
	for _, isDecided := range []bool{
		d.numbers.IsDecided(), d.times.dates.IsDecided(), d.times.numberKind.isDecided(), d.ids.isRowNumber,
		d.ids.hasSeveralTimes,
	} {
		if isDecided {
			count++
		}
	}
	return count
}

// decode parses r. It reads every field in spite of an error, and reads again if a later field has
// decided an earlier one.
func (d *Decoder) decode(r *rawRecord) ([]Sample, error) {
	decisionCount := d.countDecisions()
	samples, times, err := d.parseFields(r)
	switch {
	case isAmbiguous(err) && d.countDecisions() > decisionCount:
		return d.decode(r)
	case err != nil:
		return nil, err
	case r.hasFurtherID && d.ids.isUndecided():
		return nil, errUndecidedID
	}
	d.reportUnused(r)
	for s, t := range times {
		d.times.recordTime(s.key, t)
	}
	return samples, nil
}

func (d *Decoder) parseFields(r *rawRecord) ([]Sample, map[*scope]Time, error) {
	if err := d.checkAmbiguousColumns(r); err != nil {
		return nil, nil, err
	}
	if d.numbers.AssumedMark = 0; r.allowsAssumedMark {
		d.numbers.AssumedMark = d.assumedMark
	}
	samples, times := make([]Sample, 0, len(r.bindings)), map[*scope]Time{}
	var firstErr error
	noteError := func(err error) {
		if firstErr == nil || errors.Is(err, table.ErrContradiction) {
			firstErr = err
		}
	}
	var current Time
	var currentScope *scope
	var qualifiers []int
	for _, b := range r.bindings {
		reading, err := d.parseReading(r, b)
		if reading.Quality == schema.Absent && err == nil {
			continue
		}
		if b.scope != currentScope {
			var timeErr error
			currentScope, qualifiers = b.scope, r.listQualifiers(b.scope)
			current, timeErr = d.findTime(r, b.scope)
			times[b.scope] = current
			noteError(timeErr)
		}
		if err == nil && reading.Quality == schema.Good {
			reading, err = d.applyQualifiers(r, b, qualifiers, reading)
		}
		noteError(err)
		samples = append(samples, Sample{Channel: b.channel, Reading: reading, Time: current})
	}
	if firstErr == nil && r.header == nil {
		samples, firstErr = d.mergeRepeats(samples)
	}
	return samples, times, firstErr
}

// parseReading returns an Absent reading for an empty cell that has no bad quality.
func (d *Decoder) parseReading(r *rawRecord, b binding) (Reading, error) {
	channel := &d.addresses.channels[b.channel]
	for _, index := range b.scope.qualities {
		if reading, err := d.parseDeclaredQuality(r, index, channel.Address); reading.Quality != schema.Good {
			return reading, r.newError(index, err)
		}
	}
	if b.quality >= 0 && r.texts[b.quality] == "" && r.header != nil && r.header.tag.quality >= 0 {
		b.quality = r.header.tag.quality // The row's quality applies to a value without its own.
	}
	if b.quality >= 0 && (r.texts[b.quality] != "" || r.texts[b.field] != "") {
		reading, err := d.qualities.parse(r.texts[b.quality], r.fields[b.quality].name, channel.Address)
		if errors.Is(err, errUndecidedZero) { // The number may decide the decimal mark of an earlier record.
			_, numberErr := d.parseReading(r, binding{match: b.match, field: b.field, quality: -1, scope: b.scope})
			if errors.Is(numberErr, table.ErrContradiction) {
				return Reading{}, numberErr
			}
		}
		if err != nil || reading.Quality != schema.Good {
			return reading, r.newError(b.quality, err)
		}
	}
	switch text, kind := r.texts[b.field], r.fields[b.field].kind; {
	case kind == missingValue:
		return Reading{}, nil
	case kind == structureValue:
		return NewFault(fmt.Errorf("%.80q has no value, or a structure in its place", r.fields[b.field].name)), nil
	case kind == nullValue || text == "" && r.header == nil:
		return Reading{Quality: schema.NoData}, nil
	case text == "":
		return Reading{}, nil
	case kind == plainNumberValue:
		number, err := table.ParsePlainNumber(text)
		if err != nil {
			return NewFault(err), nil
		}
		return NewReading(number), nil
	default:
		reading, err := channel.ParseText(text, &d.numbers)
		return reading, r.newError(b.field, err)
	}
}

// mergeRepeats leaves each channel of a JSON document one sample for a time. One that is not good prevails.
func (d *Decoder) mergeRepeats(samples []Sample) ([]Sample, error) {
	type key struct {
		channel int
		time    Time
	}
	merged, indexes := samples[:0], make(map[key]int, len(samples))
	for _, sample := range samples {
		switch index, exists := indexes[key{sample.Channel, sample.Time}]; {
		case !exists:
			indexes[key{sample.Channel, sample.Time}], merged = len(merged), append(merged, sample)
		case sample.Quality != schema.Good:
			merged[index] = sample
		case merged[index].Quality == schema.Good && merged[index].Number != sample.Number:
			return nil, fmt.Errorf("two fields with the address %q have different values for one time",
				d.addresses.channels[sample.Channel].Address)
		}
	}
	return merged, nil
}

// DecodeMessage reads a complete payload: JSON, or CSV with a header. name identifies it in errors, and only
// payloads with one name share their conventions. The other names only select the assumed decimal mark.
// A channel takes the payloads of one name.
// If isDedicated is set and one channel is selected, the payload can be its value without a name.
func (d *Decoder) DecodeMessage(name string, payload []byte, arrival time.Time, isDedicated bool) []Record {
	d.takesBareValue, d.topic = isDedicated && len(d.addresses.selection) == 1, name
	initial := d.conventions
	learned, isKnown := d.conventionsByName[name]
	if isKnown {
		d.conventions = learned
	}
	var records []Record
	stream := NewStream(d, name, func(r Record) error {
		records = append(records, r)
		return nil
	})
	if d.hasMark[','] {
		if stream.defaultMark = ','; d.hasMark['.'] {
			stream.defaultMark = 0
		}
	}
	if err := stream.pushMessage(payload, arrival); err != nil {
		records = append(records, Record{Err: err})
	}
	if isKnown || stream.hasMatch && len(d.conventionsByName) < maxCachedNameCount {
		d.conventionsByName[name] = d.conventions
	}
	d.hasMark[d.numbers.GetDecimalMark()] = true
	d.conventions, d.assumedMark, d.qualities.assumesOPCUA, d.ids.assumesRowNumbers = initial, 0, false, false
	return records
}

// bindBareValue returns text as a record without a time.
func (d *Decoder) bindBareValue(text string) (*rawRecord, error) {
	if !d.takesBareValue {
		return nil, errors.New("a bare value needs a topic that exactly one channel has in its topic column")
	}
	r := &rawRecord{fields: []field{{name: "payload"}}, texts: []string{strings.Trim(text, `"`)}}
	r.bindings = []binding{{match: match{channel: d.addresses.selection[0]}, quality: -1, scope: &scope{}}}
	return r, nil
}

// isNumeric reports whether text is a number in any spelling, without learning from it.
func isNumeric(text string) bool {
	var numbers table.NumberFormat
	_, err := numbers.Parse(text)
	return err == nil || isAmbiguous(err)
}
