package record

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// Beyond these numbers of ids without a repeat, of one channel and of all, the field counts rows.
const maxMachineCount, maxTrackedIDCount = 4096, 1 << 18

// measuredID matches a fraction or a negative number, which names neither a row nor a machine.
var measuredID = regexp.MustCompile(`^-\d|^\d*[.,]\d*[1-9]\d*$`)

// errUndecidedID lasts until idTracker.assumesRowNumbers, or until an id repeats.
var errUndecidedID = &table.AmbiguityError{
	Problem: "the column id has several values for one channel, and can name machines",
	Setting: "filter", Choices: "{id: NAME}, or list id in mapping.ignore if it counts rows",
}

// idTracker decides whether an unread field called id names a machine or counts rows. A row number never recurs with
// another time. On a device with Options.IgnoresPossibleRoles it may wrap, so two consecutive times have to begin
// with the same two ids.
type idTracker struct {
	histories map[int]*idHistory
	idCount   int
	// isIdentity and isRowNumber are final. assumesRowNumbers ends the look-ahead.
	isIdentity, isRowNumber, assumesRowNumbers bool
	// hasSeveralTimes means that a row has lacked firstTime.
	hasSeveralTimes bool
	firstTime       string
}

// idHistory holds the ids of the records in which one channel is the first with a value.
type idHistory struct {
	firstID, secondID string
	timeByID          map[string]string
	// leadingIDs holds the first two ids at lastTime, and previousIDs those of the time before.
	lastTime                string
	leadingIDs, previousIDs []string
	// mayRestart means that a header has followed firstID, which is 0 or 1 and can be the number of a table's only row.
	mayRestart bool
}

// findIDColumn returns the column that an idTracker observes, or -1. Beside Iq, Id is a converter's current.
func (d *Decoder) findIDColumn(h *header) int {
	findColumn := func(name string) int {
		return slices.IndexFunc(h.fields, func(f field) bool { return table.NormalizeName(f.name) == name })
	}
	column := findColumn("id")
	if column < 0 || findColumn("iq") >= 0 || h.roles[column] != "" || h.isLong() && column == h.tag.id ||
		d.discoverOrigin == nil && !slices.Contains(h.unbound, column) {
		return -1
	}
	return column
}

// findIDField is findIDColumn for any record. A JSON field is an identity at once, except with IgnoresPossibleRoles.
func (d *Decoder) findIDField(r *rawRecord) int {
	index := -1
	if r.header != nil {
		index = r.header.idColumn
	}
	for position := 0; position < len(r.unused) && r.header == nil && d.ignoresPossibleRoles; position++ {
		if f := r.unused[position]; strings.EqualFold(f.address, "id") && index >= 0 {
			return -1
		} else if strings.EqualFold(f.address, "id") {
			index = f.index
		}
	}
	if index < 0 || r.texts[index] == "" || d.ids.isRowNumber {
		return -1
	}
	for name := range d.format.Filter {
		if hasName(r.fields[index].name, name) {
			return -1
		}
	}
	return index
}

// joinTimeTexts returns the unparsed time of b, or "" if it has none.
func (r *rawRecord) joinTimeTexts(b binding, idField int) string {
	var text strings.Builder
	for _, index := range slices.Concat(b.scope.times, b.scope.listEnclosingFields()) {
		info := r.fields[index].info
		if index != idField && (info.timeRank > notTime || r.header != nil && info.calendarPart >= 0 ||
			resemblesTime(r.texts[index])) {
			text.WriteString(r.texts[index] + " ")
		}
	}
	return text.String()
}

// checkID refuses a record that shows that its channels have the values of two machines.
func (d *Decoder) checkID(r *rawRecord) error {
	index := d.findIDField(r)
	if index < 0 {
		return nil
	}
	origin := Origin{Key: r.fields[index].name, Text: strings.Clone(r.texts[index])}
	bindings := slices.DeleteFunc(slices.Clone(r.bindings), func(b binding) bool { return r.texts[b.field] == "" })
	if len(bindings) == 0 {
		return nil
	} else if measuredID.MatchString(origin.Text) && !d.ids.isIdentity {
		d.ids.isRowNumber = true
		return nil
	}
	var err error
	// The channels keep their origins across a restart.
	if !d.ids.isIdentity && !slices.ContainsFunc(d.addresses.channels[bindings[0].channel].Origins, origin.hasSameKey) {
		timeText := r.joinTimeTexts(bindings[0], index)
		if !d.ids.addID(bindings[0].channel, origin.Text, timeText, d.ignoresPossibleRoles) {
			r.hasFurtherID = !d.ids.isRowNumber && origin.Text != d.ids.histories[bindings[0].channel].firstID &&
				!d.ignoresPossibleRoles && d.discoverOrigin == nil
			return nil
		}
		err = d.adoptFirstIDs(origin.Key)
	}
	d.ids.isIdentity = true
	for _, b := range bindings {
		err = cmp.Or(err, d.compareID(b.channel, origin))
	}
	for position := 0; position < len(bindings) && err == nil; position++ {
		d.addIDOrigin(bindings[position].channel, origin)
	}
	return err
}

// addID reports whether the field has turned out to be an identity. timeText is empty for a record without a time.
func (t *idTracker) addID(channel int, id, timeText string, needsSharedTimes bool) bool {
	if t.histories == nil {
		t.histories, t.firstTime = map[int]*idHistory{}, timeText
	}
	h := t.histories[channel]
	if h != nil && h.mayRestart && id == h.firstID {
		h, t.idCount = nil, t.idCount-1
	}
	if h == nil {
		h = &idHistory{firstID: id, timeByID: map[string]string{}}
		t.histories[channel] = h
	} else if h.secondID == "" && id != h.firstID {
		h.secondID, h.mayRestart = id, false
	}
	earlierTime, isKnown := h.timeByID[id]
	isRepeat := isKnown && (timeText != earlierTime || timeText == "")
	if h.timeByID[id] = timeText; timeText != h.lastTime {
		h.lastTime, h.leadingIDs, h.previousIDs = timeText, nil, h.leadingIDs
	}
	if len(h.leadingIDs) < 2 && !slices.Contains(h.leadingIDs, id) {
		h.leadingIDs = append(h.leadingIDs, id)
	}
	sharesTimes := len(h.leadingIDs) == 2 && slices.Equal(h.leadingIDs, h.previousIDs)
	t.hasSeveralTimes = t.hasSeveralTimes || timeText != t.firstTime || timeText == ""
	if !isKnown {
		t.idCount++
	}
	if t.isRowNumber = t.hasSeveralTimes && len(h.timeByID) > maxMachineCount ||
		t.idCount > maxTrackedIDCount; t.isRowNumber {
		t.histories = nil
	}
	return isRepeat && (sharesTimes || !needsSharedTimes)
}

// isUndecided reports whether a record with hasFurtherID has to wait.
func (t *idTracker) isUndecided() bool {
	return !t.isRowNumber && (!t.assumesRowNumbers || !t.hasSeveralTimes)
}

// restartNumbering follows each header, below which row numbers can begin again. Ids that share one time, or are no
// numbers, are more likely those of one scan's machines.
func (t *idTracker) restartNumbering() {
	for channel, h := range t.histories {
		h.mayRestart = h.secondID == "" && (h.firstID == "0" || h.firstID == "1")
		if h.secondID != "" && (h.previousIDs != nil || h.lastTime == "") && isNumeric(h.firstID) {
			t.idCount -= len(h.timeByID)
			delete(t.histories, channel)
		}
	}
}

// adoptFirstIDs gives each channel its first id as an origin, and returns an error if one has had a second.
func (d *Decoder) adoptFirstIDs(key string) (err error) {
	for _, channel := range d.addresses.selection {
		h := d.ids.histories[channel]
		if h == nil {
			continue
		}
		for id := range h.timeByID {
			if d.discoverOrigin != nil || id == h.firstID {
				d.addIDOrigin(channel, Origin{Key: key, Text: id})
			}
		}
		if h.secondID != "" {
			err = cmp.Or(err, d.compareID(channel, Origin{Key: key, Text: h.secondID}))
		}
	}
	d.ids.histories = nil
	return err
}

func (d *Decoder) compareID(channelIndex int, origin Origin) error {
	channel := &d.addresses.channels[channelIndex]
	return compareOrigins(channel, channel.Origins, []Origin{origin})
}

func (d *Decoder) addIDOrigin(channelIndex int, origin Origin) {
	channel := &d.addresses.channels[channelIndex]
	if d.discoverOrigin != nil {
		d.discoverOrigin(channelIndex, origin)
	} else if !slices.ContainsFunc(channel.Origins, origin.hasSameKey) {
		if channel.Origins = append(slices.Clip(channel.Origins), origin); d.saveOrigins != nil {
			d.saveOrigins()
		}
	}
}
