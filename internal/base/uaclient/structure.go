package uaclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

// maxDepth limits the nesting of a value, and the derivation of a data type.
const maxDepth = 32

// Member is a value that is no array or structure, and the path to it, such as "Blades[1].Pitch".
type Member struct {
	Path  string
	Value any
}

// memberPath matches a Member's Path, in which a field's name has no dot or bracket.
var memberPath = regexp.MustCompile(`^([^.\[\]]+|\[\d+\])(\.[^.\[\]]+|\[\d+\])*$`)

// nameEscaper keeps a field's name from looking like a path.
var nameEscaper = strings.NewReplacer(".", "_", "[", "_", "]", "_")

// IsMemberPath reports whether a Member can have path.
func IsMemberPath(path string) bool { return memberPath.MatchString(path) }

// memberDecoder collects the members of one value.
type memberDecoder struct {
	client  *Client
	types   *typeCache
	members []Member
}

// Decode lists the members of value in order. A scalar is one member with an empty path. The definition of a
// structure (OPC 10000-3, "DataTypeDefinition") is requested at its first use.
func (c *Client) Decode(ctx context.Context, value any) ([]Member, error) {
	return c.decodeValue(ctx, c.types.Load(), value)
}

// DecodeChange is Decode with the definitions that apply to change, or with the newest if Receive has not returned it.
func (c *Client) DecodeChange(ctx context.Context, change Change) ([]Member, error) {
	return c.decodeValue(ctx, cmp.Or(change.types, c.types.Load()), GetValue(change.Value))
}

func (c *Client) decodeValue(ctx context.Context, types *typeCache, value any) ([]Member, error) {
	d := &memberDecoder{client: c, types: types}
	err := d.addValue(ctx, "", value, 0)
	return d.members, err
}

func joinField(path, name string) string {
	return strings.TrimPrefix(path+"."+nameEscaper.Replace(name), ".")
}

func joinIndex(path string, index int) string { return path + "[" + strconv.Itoa(index) + "]" }

func (d *memberDecoder) addValue(ctx context.Context, path string, value any, depth int) (err error) {
	if depth > maxDepth {
		return fmt.Errorf("the value is nested more than %d levels deep", maxDepth)
	}
	reflected := reflect.ValueOf(value)
	if reflected.Kind() == reflect.Pointer && reflected.IsNil() {
		return nil
	}
	switch value := value.(type) {
	case *ua.Variant:
		return d.addValue(ctx, path, value.Value(), depth+1)
	case *ua.ExtensionObject:
		if value.Body() == nil {
			return d.addValue(ctx, path, value.Value, depth+1)
		}
		return d.addEncodedStructure(ctx, path, value, depth)
	case nil, []byte, time.Time, *ua.LocalizedText, *ua.QualifiedName, *ua.NodeID, *ua.ExpandedNodeID, *ua.GUID,
		*ua.DataValue, *ua.DiagnosticInfo, *ua.XMLElement:
		reflected = reflect.Value{}
	}
	switch reflected.Kind() {
	case reflect.Slice:
		for index := 0; index < reflected.Len() && err == nil; index++ {
			err = d.addValue(ctx, joinIndex(path, index), reflected.Index(index).Interface(), depth+1)
		}
	case reflect.Pointer: // gopcua has decoded a standard structure.
		for field, fieldValue := range reflected.Elem().Fields() {
			if field.IsExported() && err == nil {
				err = d.addValue(ctx, joinField(path, field.Name), fieldValue.Interface(), depth+1)
			}
		}
	case reflect.Uint32: // The enumerations of those structures are types of their own.
		d.members = append(d.members, Member{path, uint32(reflected.Uint())})
	default:
		d.members = append(d.members, Member{path, value})
	}
	return err
}

// bodyReader reads the body of a structure from data[position:]. The byte before that is spare.
type bodyReader struct {
	data     []byte
	position int
}

// readBuiltIn reads a value as a Variant, whose first byte it writes over the last one that was read.
func (r *bodyReader) readBuiltIn(builtIn ua.TypeID) (*ua.Variant, error) {
	start := r.position
	if builtIn != ua.TypeIDVariant {
		start--
		r.data[start] = byte(builtIn)
	}
	var variant ua.Variant
	size, err := variant.Decode(r.data[start:])
	r.position = start + size
	return &variant, err
}

func (r *bodyReader) readUint32() (uint32, error) {
	if len(r.data)-r.position < 4 {
		return 0, errors.New("the structure is shorter than its definition")
	}
	r.position += 4
	return binary.LittleEndian.Uint32(r.data[r.position-4:]), nil
}

func (d *memberDecoder) addEncodedStructure(
	ctx context.Context, path string, value *ua.ExtensionObject, depth int,
) error {
	t := d.client.getType(ctx, d.types, value.TypeID.NodeID, true)
	if t.err == nil && t.definition == nil {
		t.err = errors.New("the server has no DataTypeDefinition for it, which needs OPC UA 1.04")
	}
	if t.err != nil {
		return fmt.Errorf("the structure with the encoding %v: %w", value.TypeID.NodeID, t.err)
	}
	r := &bodyReader{data: append([]byte{0}, value.Body()...), position: 1}
	err := d.readStructure(ctx, r, path, t.definition, depth)
	if err == nil && r.position != len(r.data) {
		err = fmt.Errorf("the structure is %d bytes longer than its definition", len(r.data)-r.position)
	}
	return err
}

// readStructure follows OPC 10000-6, "Structures", "Structures with optional fields" and "Unions".
func (d *memberDecoder) readStructure(
	ctx context.Context, r *bodyReader, path string, definition *ua.StructureDefinition, depth int,
) (err error) {
	kind := definition.StructureType
	isUnion := kind == ua.StructureTypeUnion || kind == ua.StructureTypeUnionWithSubtypedValues
	var selector uint32
	if isUnion || kind == ua.StructureTypeStructureWithOptionalFields {
		if selector, err = r.readUint32(); err != nil {
			return err
		}
	}
	for index, field := range definition.Fields {
		if kind == ua.StructureTypeStructureWithOptionalFields && field.IsOptional {
			isPresent := selector&1 != 0
			if selector >>= 1; !isPresent {
				continue
			}
		} else if isUnion && selector != uint32(index+1) {
			continue
		}
		t := d.client.getType(ctx, d.types, field.DataType, false)
		if t.err != nil {
			return fmt.Errorf("the type %v of the field %s: %w", field.DataType, field.Name, t.err)
		}
		if kind >= ua.StructureTypeStructureWithSubtypedValues && field.IsOptional { // The field allows subtypes.
			if t.builtIn = ua.TypeIDVariant; t.definition != nil || field.DataType.IntID() == id.Structure {
				t = dataType{builtIn: ua.TypeIDExtensionObject}
			}
		}
		dimensions, err := r.readDimensions(field.ValueRank)
		if err == nil {
			err = d.readElements(ctx, r, joinField(path, field.Name), t, dimensions, depth+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readDimensions returns the lengths of a field: none for a scalar, and 0 for a null array.
func (r *bodyReader) readDimensions(valueRank int32) (dimensions []int, err error) {
	dimensionCount, elementCount := uint32(min(max(valueRank, 0), 1)), 1
	if valueRank > 1 {
		if dimensionCount, err = r.readUint32(); int32(dimensionCount) <= 0 {
			return []int{0}, err
		}
	}
	for range dimensionCount {
		length, err := r.readUint32()
		dimensions = append(dimensions, max(int(int32(length)), 0))
		if elementCount *= max(int(int32(length)), 1); err != nil || elementCount > len(r.data) {
			return nil, fmt.Errorf("the structure is too short for an array of the dimensions %v", dimensions)
		}
	}
	return dimensions, nil
}

func (d *memberDecoder) readElements(
	ctx context.Context, r *bodyReader, path string, t dataType, dimensions []int, depth int,
) (err error) {
	switch {
	case depth > maxDepth:
		return fmt.Errorf("the value is nested more than %d levels deep", maxDepth)
	case len(dimensions) > 0:
		for index := 0; index < dimensions[0] && err == nil; index++ {
			err = d.readElements(ctx, r, joinIndex(path, index), t, dimensions[1:], depth+1)
		}
		return err
	case t.definition != nil:
		return d.readStructure(ctx, r, path, t.definition, depth)
	}
	variant, err := r.readBuiltIn(t.builtIn)
	if err != nil {
		return err
	}
	return d.addValue(ctx, path, variant, depth)
}
