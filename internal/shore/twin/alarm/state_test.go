package alarm

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// derivedFields lists the fields that a restored Engine rebuilds, or needs no longer.
var derivedFields = []string{
	"Engine.view", "recorder.engine", "recorder.view", "recorder.isChanged", "Device.lanes", "Device.schema",
	"point.rule", "Device.needsDirective", "formerRule.rule",
	"ruleSet.withFormerPatterns",
	"ruleSet.byDevice", "ruleSet.wildcards", "ruleSet.lastRules", "ruleSet.lastSchema", "ruleSet.lastMatches",
}

// isFieldUnused reports whether nothing reads the field called name of value, a struct, in its present state.
func isFieldUnused(value reflect.Value, name string) bool {
	switch value.Type() {
	case reflect.TypeFor[run]():
		if name == "low" || name == "high" {
			return zone(value.FieldByName("zone").Uint()) != zoneAlarm
		}
		isTiming := zone(value.FieldByName("zone").Uint()) >= zoneClear && !value.FieldByName("isDecided").Bool()
		return !isTiming && name != "zone" && name != "isDecided" && name != "isInterruption"
	case reflect.TypeFor[summary]():
		return name == "head" && !value.FieldByName("hasSeveralRuns").Bool()
	case reflect.TypeFor[transition]():
		return name != "isActive" && name != "timeMs" && !value.FieldByName("isActive").Bool()
	case reflect.TypeFor[point]():
		return name == "column" && value.FieldByName("channelIndex").Int() == retiredIndex
	}
	return false
}

// compareState returns an error that names a field in which restored differs from original. It visits every field, so
// a new one must be stored, or be declared derived.
func compareState(original, restored reflect.Value) error {
	switch original.Kind() {
	case reflect.Struct:
		for field, value := range original.Fields() {
			if slices.Contains(derivedFields, original.Type().Name()+"."+field.Name) ||
				isFieldUnused(original, field.Name) {
				continue
			}
			if err := compareState(value, restored.FieldByIndex(field.Index)); err != nil {
				return fmt.Errorf("%s: %w", field.Name, err)
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		if original.Len() != restored.Len() {
			return fmt.Errorf("%d elements were restored, expected %d", restored.Len(), original.Len())
		}
		var err error
		for key, element := range original.Seq2() {
			if original.Kind() == reflect.Map {
				err = errors.Join(err, compareState(element, restored.MapIndex(key)))
			} else {
				err = errors.Join(err, compareState(element, restored.Index(int(key.Int()))))
			}
		}
		return err
	case reflect.Pointer, reflect.Interface:
		if original.IsNil() != restored.IsNil() {
			return fmt.Errorf("%v was restored, expected %v", restored, original)
		}
		if !original.IsNil() {
			return compareState(original.Elem(), restored.Elem())
		}
	default:
		if !original.Equal(restored) {
			return fmt.Errorf("%v was restored, expected %v", restored, original)
		}
	}
	return nil
}
