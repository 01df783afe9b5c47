package config

import (
	"encoding"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"twinsync.example/twinsync/internal/base/duration"
)

// decode fills file from YAML. The library's errors name Go types, so checkNode first compares the
// document with file's type and reports each problem by its line and field.
func decode(text []byte, file any) error {
	var document yaml.Node
	if err := yaml.Load(text, &document); err != nil {
		return describeSyntaxError(text, err)
	}
	if err := checkNode(&document, reflect.TypeOf(file), ""); err != nil {
		return err
	}
	return document.Load(file)
}

// describeSyntaxError gives the line and the usual causes. It does not quote the line, which can hold a secret.
func describeSyntaxError(text []byte, err error) error {
	cause, isLoadError := errors.AsType[*yaml.LoadError](err)
	if !isLoadError {
		return err
	}
	if cause.Stage == yaml.ReaderStage {
		return fmt.Errorf("the file is not UTF-8 text (%s); save it as UTF-8", cause.Message)
	}
	position := fmt.Sprint("line ", cause.Mark.Line)
	if start := cause.ContextMark.Line; start > 0 && start < cause.Mark.Line {
		position = fmt.Sprintf("lines %d to %d", start, cause.Mark.Line)
	}
	advice := "check the indentation, the space after each colon, and that quotes and brackets are closed; " +
		`put a value that contains ": " or a backslash, or starts with a symbol, in single quotes`
	if lines := strings.Split(string(text), "\n"); cause.Mark.Line > 0 && cause.Mark.Line <= len(lines) &&
		strings.HasPrefix(strings.TrimLeft(lines[cause.Mark.Line-1], " "), "\t") {
		advice = "indent with spaces, not tabs"
	}
	return fmt.Errorf("%s: invalid YAML (%s); %s", position, cause.Message, advice)
}

var (
	unmarshalerType     = reflect.TypeFor[yaml.Unmarshaler]()
	textUnmarshalerType = reflect.TypeFor[encoding.TextUnmarshaler]()
)

// checkNode checks that node, the value of the field at path, fits the type expected.
// It rewrites durations in the form that the library reads, which has no days, and dates as times.
func checkNode(node *yaml.Node, expected reflect.Type, path string) error {
	switch kind := expected.Kind(); {
	case node.Kind == yaml.DocumentNode:
		return checkNode(node.Content[0], expected, path)
	case node.Kind == yaml.AliasNode:
		// The configuration types are not recursive, so this ends also for an anchor that contains itself.
		return checkNode(node.Alias, expected, path)
	case (strings.HasPrefix(path, "tokens[") || strings.HasPrefix(path, "oidc.groups[")) &&
		strings.HasSuffix(path, "].sites") && isEmptyList(node):
		// Decoded, it would equal an absent scope, so deleting a token's last site would grant all.
		kind, _, _ := strings.Cut(strings.TrimPrefix(path, "oidc."), "s[")
		return fmt.Errorf("line %d: %s is empty; delete the %s to end its access, or the key to grant every site",
			node.Line, path, kind)
	case expected == reflect.TypeFor[time.Time]():
		if _, err := time.Parse(time.DateOnly, node.Value); err == nil {
			node.Value += "T00:00:00Z"
		} else if _, err := time.Parse(time.RFC3339, node.Value); err != nil {
			return fmt.Errorf("line %d: %s is %q; expected a date such as 2027-06-30, or an RFC 3339 time", node.Line,
				path, node.Value)
		}
		return nil
	case node.ShortTag() == "!!null" || reflect.PointerTo(expected).Implements(unmarshalerType):
		return nil
	case kind == reflect.Pointer:
		return checkNode(node, expected.Elem(), path)
	case (kind == reflect.Struct || kind == reflect.Map) && node.Kind == yaml.MappingNode:
		return checkMapping(node, expected, path)
	case kind == reflect.Slice && node.Kind == yaml.SequenceNode:
		var problems []error
		for index, element := range node.Content {
			problems = append(problems, checkNode(element, expected.Elem(), fmt.Sprintf("%s[%d]", path, index)))
		}
		return errors.Join(problems...)
	case expected == reflect.TypeFor[time.Duration]() && node.Kind == yaml.ScalarNode:
		parsed, err := duration.Parse(node.Value)
		if err != nil {
			return fmt.Errorf("line %d: %s: %w", node.Line, path, err)
		}
		// Some databases take 0 for unlimited. Here it would select the default, and delete all that is older.
		if parsed == 0 && strings.HasSuffix(path, "retention") {
			return fmt.Errorf("line %d: %s is 0, which does not mean unlimited; expected a duration such as 3650d, "+
				"or no such line for the default", node.Line, path)
		}
		node.SetString(parsed.String())
		return nil
	case reflect.PointerTo(expected).Implements(textUnmarshalerType) && node.Kind == yaml.ScalarNode:
		target := reflect.New(expected).Interface().(encoding.TextUnmarshaler)
		if err := target.UnmarshalText([]byte(node.Value)); err != nil {
			return fmt.Errorf("line %d: %s: %w", node.Line, path, err)
		}
		return nil
	case node.Load(reflect.New(expected).Interface()) == nil && !hasFraction(node, expected):
		return nil
	}
	if path == "" {
		path = "the file"
	}
	return fmt.Errorf("line %d: %s is %s; expected %s", node.Line, path, describeNode(node), describeType(expected))
}

// isEmptyList does not count blank items, which the library drops.
func isEmptyList(node *yaml.Node) bool {
	hasValue := func(node *yaml.Node) bool { return node.ShortTag() != "!!null" }
	return !hasValue(node) || node.Kind == yaml.SequenceNode && !slices.ContainsFunc(node.Content, hasValue)
}

// hasFraction reports whether the library would truncate node to make it an integer.
func hasFraction(node *yaml.Node, expected reflect.Type) bool {
	var number float64
	zero := reflect.Zero(expected)
	return (zero.CanInt() || zero.CanUint()) && node.Load(&number) == nil && number != math.Trunc(number)
}

func checkMapping(node *yaml.Node, expected reflect.Type, path string) error {
	fieldTypes := map[string]reflect.Type{}
	if expected.Kind() == reflect.Struct {
		for name, field := range iterateFields(reflect.Zero(expected)) {
			fieldTypes[name] = field.Type()
		}
	}
	var problems []error
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		fieldPath := strings.TrimPrefix(path+"."+key.Value, ".")
		switch {
		case key.ShortTag() == "!!merge":
			problems = append(problems, checkMerge(value, expected, path))
		case expected.Kind() == reflect.Map:
			problems = append(problems, checkNode(value, expected.Elem(), fieldPath))
		case fieldTypes[key.Value] != nil:
			problems = append(problems, checkNode(value, fieldTypes[key.Value], fieldPath))
		default:
			names := strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", ")
			problems = append(problems,
				fmt.Errorf("line %d: %s is not a setting; expected one of %s", key.Line, fieldPath, names))
		}
	}
	return errors.Join(problems...)
}

// checkMerge checks the value of the key "<<", which is a mapping or a list of them.
func checkMerge(value *yaml.Node, expected reflect.Type, path string) error {
	// The library refuses a mapping that merges itself, which checkNode would follow without end.
	if err := value.Load(new(any)); err != nil {
		return err
	}
	if value.Kind == yaml.SequenceNode {
		expected = reflect.SliceOf(expected)
	}
	return checkNode(value, expected, path)
}

// iterateFields yields the fields of a struct by their YAML keys, with those of inlined structs.
func iterateFields(structure reflect.Value) iter.Seq2[string, reflect.Value] {
	return func(yield func(string, reflect.Value) bool) {
		for field, value := range structure.Fields() {
			name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			if name == "" {
				name = strings.ToLower(field.Name)
			}
			switch {
			case options == "inline":
				for name, value := range iterateFields(value) {
					if !yield(name, value) {
						return
					}
				}
			case field.IsExported() && name != "-" && !yield(name, value):
				return
			}
		}
	}
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.SequenceNode:
		return "a list"
	case yaml.MappingNode:
		return "a mapping"
	}
	if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
		return fmt.Sprintf("the quoted text %.100q", node.Value)
	}
	return fmt.Sprintf("%.100q", node.Value)
}

func describeType(expected reflect.Type) string {
	switch zero := reflect.Zero(expected); {
	case expected == reflect.TypeFor[time.Duration]():
		return "a duration, such as 15s or 30d"
	case reflect.PointerTo(expected).Implements(textUnmarshalerType):
		return "one word"
	case zero.CanInt():
		return "a whole number without a unit"
	case zero.CanUint():
		return fmt.Sprint("a whole number from 0 to ", uint64(math.MaxUint64)>>(64-expected.Bits()))
	case zero.CanFloat():
		return "a number without a unit"
	case expected.Kind() == reflect.Bool:
		return "true or false"
	case expected.Kind() == reflect.String:
		return "one value; put text with brackets or braces in quotes"
	case expected.Kind() == reflect.Slice:
		return "a list, such as [a, b]"
	}
	return "a mapping of keys to values"
}
