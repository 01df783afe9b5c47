package source

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// The fields of an OPC UA status code.
const subCodeMask, overflowBits ua.StatusCode = 0xFFFF_0000, uaclient.OverflowBits

// noDataCodes say that the server has no value, and not that the sensor has failed.
var noDataCodes = []ua.StatusCode{
	ua.StatusBadNoData, ua.StatusBadWaitingForInitialData, ua.StatusBadNoCommunication, ua.StatusBadNotConnected,
	ua.StatusBadCommunicationError, ua.StatusBadOutOfService, ua.StatusBadNodeIDUnknown, ua.StatusBadNotReadable,
	ua.StatusBadUserAccessDenied, ua.StatusBadNodeIDInvalid, ua.StatusGoodNoData,
	ua.StatusUncertainNoCommunicationLastUsableValue, ua.StatusUncertainInitialValue,
}

// convertDataValue gives a number only for a Good status: an Uncertain value has no known bound.
func convertDataValue(value *ua.DataValue, channel *record.Channel, numbers *table.NumberFormat) record.Reading {
	switch {
	case slices.Contains(noDataCodes, value.Status&subCodeMask):
		return record.Reading{Quality: schema.NoData, Problem: value.Status & subCodeMask}
	case !hasGoodStatus(value):
		return record.NewFault(value.Status & subCodeMask)
	case value.Value == nil || value.Value.Value() == nil:
		return record.Reading{Quality: schema.NoData}
	}
	scalar := reflect.ValueOf(value.Value.Value())
	if text, isText := value.Value.Value().(*ua.LocalizedText); isText && text != nil {
		scalar = reflect.ValueOf(text.Text)
	}
	switch {
	case scalar.CanInt():
		return record.NewReading(table.NewInt(scalar.Int()))
	case scalar.CanUint():
		return record.NewReading(table.NewUint(scalar.Uint()))
	case scalar.CanFloat():
		return record.NewReading(table.NewFloat(scalar.Float()))
	case scalar.Kind() == reflect.Bool || scalar.Kind() == reflect.String:
		reading, err := channel.ParseText(strings.TrimSpace(fmt.Sprint(scalar)), numbers)
		if err != nil {
			return record.NewFault(fmt.Errorf("the text %.40q has no certain decimal mark", scalar))
		}
		return reading
	default:
		return record.NewFault(fmt.Errorf("the node holds a %v, not a number; "+
			"for an array or a structure, set the member column", scalar.Type()))
	}
}

// getTimestamp returns the zero time if value has no timestamp.
func getTimestamp(value *ua.DataValue) time.Time {
	return cmp.Or(value.SourceTimestamp, value.ServerTimestamp)
}

// isSameDataValue ignores the server timestamp, which can be the time of the sample.
func isSameDataValue(a, b *ua.DataValue) bool {
	return a.SourceTimestamp.Equal(b.SourceTimestamp) && a.Status == b.Status && reflect.DeepEqual(a.Value, b.Value)
}

func hasGoodStatus(value *ua.DataValue) bool { return uaclient.IsGood(value.Status) }

func hasFloatType(value *ua.DataValue) bool {
	return value.Value != nil && (value.Value.Type() == ua.TypeIDFloat || value.Value.Type() == ua.TypeIDDouble)
}
