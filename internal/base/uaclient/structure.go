package uaclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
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

// dataType says how a value is encoded: as a structure if definition is set, and otherwise as builtIn.
type dataType struct {
	builtIn    ua.TypeID
	definition *ua.StructureDefinition
	// node is the data type that has definition.
	node *ua.NodeID
	// err says why the type is unknown, until retryAt.
	err     error
	retryAt time.Time
}

// typeCache is keyed by the node of a data type or of its binary encoding. A change of a definition starts another.
type typeCache struct {
	mutex sync.Mutex
	types map[string]dataType
	// isUnavailable means that the server has replaced the definitions before they were read.
	isUnavailable bool
}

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

// getType keeps a refusal for capacityRetryInterval, and no failure of the connection.
func (c *Client) getType(ctx context.Context, cache *typeCache, node *ua.NodeID, isEncoding bool) dataType {
	if cache.isUnavailable {
		return dataType{err: errors.New("the server has changed its definition since the value")}
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	t, isKnown := cache.types[node.String()]
	if !isKnown || t.err != nil && time.Now().After(t.retryAt) {
		if t = c.resolveType(ctx, node, isEncoding); isRefusal(t.err) {
			t.retryAt = time.Now().Add(capacityRetryInterval)
		}
		if cache.types == nil {
			cache.types = map[string]dataType{}
		}
		cache.types[node.String()] = t
	}
	return t
}

// isOutdated reports whether the server states another definition than cache has.
func (c *Client) isOutdated(ctx context.Context, cache *typeCache) (bool, error) {
	cache.mutex.Lock()
	types := slices.DeleteFunc(slices.Collect(maps.Values(cache.types)), func(t dataType) bool { return t.node == nil })
	cache.mutex.Unlock()
	values, err := c.Read(ctx, ua.AttributeIDDataTypeDefinition,
		mapSlice(types, func(t dataType) *ua.NodeID { return t.node }))
	for index, value := range values {
		if definition := getDefinition(value); definition != nil &&
			!reflect.DeepEqual(definition, types[index].definition) {
			return true, nil
		}
	}
	return false, err
}

// getDefinition returns nil unless value holds a structure's definition.
func getDefinition(value *ua.DataValue) (definition *ua.StructureDefinition) {
	if object, isObject := GetValue(value).(*ua.ExtensionObject); isObject && object != nil {
		definition, _ = object.Value.(*ua.StructureDefinition)
	}
	return definition
}

func (c *Client) resolveType(ctx context.Context, node *ua.NodeID, isEncoding bool) (t dataType) {
	reference := uint32(id.HasEncoding)
	for range maxDepth {
		if !isEncoding {
			switch number := node.IntID(); {
			case node.Namespace() != 0 || number == 0 || number > id.Enumeration:
			case number == id.Enumeration:
				return dataType{builtIn: ua.TypeIDInt32}
			case slices.Contains([]uint32{id.Number, id.Integer, id.UInteger}, number):
				return dataType{builtIn: ua.TypeIDVariant}
			default:
				return dataType{builtIn: ua.TypeID(number)}
			}
			values, err := c.Read(ctx, ua.AttributeIDDataTypeDefinition, []*ua.NodeID{node})
			if err != nil {
				return dataType{err: err}
			}
			// A subtype has further fields, so the definition of its supertype does not apply.
			if definition := getDefinition(values[0]); definition != nil {
				if t.err == nil {
					t.builtIn, t.definition, t.node = ua.TypeIDExtensionObject, definition, node
				}
				return t
			}
			reference, t.err = id.HasSubtype, ua.StatusBadDataTypeIDUnknown
		}
		results, err := c.Browse(ctx, ua.BrowseDescription{
			BrowseDirection: ua.BrowseDirectionInverse, ReferenceTypeID: ua.NewNumericNodeID(0, reference),
		}, node)
		switch {
		case err != nil:
			return dataType{err: err}
		case !IsGood(results[0].StatusCode):
			return dataType{err: results[0].StatusCode}
		case len(results[0].References) == 0:
			return dataType{err: ua.StatusBadDataTypeIDUnknown}
		}
		node, isEncoding = results[0].References[0].NodeID.NodeID, false
	}
	return dataType{err: ua.StatusBadDataTypeIDUnknown}
}
