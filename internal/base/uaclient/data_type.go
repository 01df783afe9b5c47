package uaclient

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

// errChangedDefinition is the final error of a data type in a typeCache.
var errChangedDefinition = errors.New("the server has changed its definition around the value's time")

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
	// isOutdated means that some of types have errChangedDefinition.
	isOutdated bool
}

// getType keeps a refusal for capacityRetryInterval, and no failure of the connection.
func (c *Client) getType(ctx context.Context, cache *typeCache, node *ua.NodeID, isEncoding bool) dataType {
	if cache.isUnavailable {
		return dataType{err: errChangedDefinition}
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	t, isKnown := cache.types[node.String()]
	if !isKnown || t.err != nil && !errors.Is(t.err, errChangedDefinition) && time.Now().After(t.retryAt) {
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

func (cache *typeCache) listStructures() []dataType {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(cache.types)), func(t dataType) bool { return t.node == nil })
}

// excludeTypes returns a copy in which the structures that have changed cannot be decoded, or cache if none has.
func (cache *typeCache) excludeTypes(hasChanged func(dataType) bool) *typeCache {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	result := cache
	for key, t := range cache.types {
		if t.node == nil || t.err != nil || !hasChanged(t) {
			continue
		}
		if result == cache {
			result = &typeCache{types: maps.Clone(cache.types), isOutdated: true}
		}
		t.err = errChangedDefinition
		result.types[key] = t
	}
	return result
}

// confirmTypes reads each definition in caches once, and maps each cache to what excludeTypes leaves of it.
func (c *Client) confirmTypes(ctx context.Context, caches []*typeCache) (map[*typeCache]*typeCache, error) {
	confirmed, positions := map[*typeCache]*typeCache{}, map[string]int{}
	var nodes []*ua.NodeID
	for _, cache := range caches {
		if confirmed[cache] != nil {
			continue
		}
		confirmed[cache] = cache
		for _, t := range cache.listStructures() {
			if _, isListed := positions[t.node.String()]; !isListed {
				positions[t.node.String()], nodes = len(nodes), append(nodes, t.node)
			}
		}
	}
	values, err := c.Read(ctx, ua.AttributeIDDataTypeDefinition, nodes)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(values, func(value *ua.DataValue) bool { return isBusy(value.Status) }); index >= 0 {
		return nil, values[index].Status
	}
	for cache := range confirmed {
		confirmed[cache] = cache.excludeTypes(func(t dataType) bool {
			position, isRead := positions[t.node.String()] // Otherwise it was first resolved during the Read.
			return isRead && !reflect.DeepEqual(getDefinition(values[position]), t.definition)
		})
	}
	return confirmed, nil
}

func hashDefinition(definition *ua.StructureDefinition) uint64 {
	encoded, _ := ua.Encode(definition) // It has been decoded, so it can be encoded.
	return xxhash.Sum64(encoded)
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
