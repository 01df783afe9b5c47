package source

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"unicode"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	maxBrowsedNodeCount = 200_000
	// maxTypeDepth limits the search for the built-in type from which a data type derives.
	maxTypeDepth = 16
)

// builtInKinds holds the numeric data types of namespace 0, the abstract ones too.
var builtInKinds = map[uint32]schema.Kind{
	id.Boolean:     schema.Int,
	id.SByte:       schema.Int,
	id.Byte:        schema.Int,
	id.Int16:       schema.Int,
	id.UInt16:      schema.Int,
	id.Int32:       schema.Int,
	id.UInt32:      schema.Int,
	id.Int64:       schema.Int,
	id.Integer:     schema.Int,
	id.Enumeration: schema.Int,
	id.UInt64:      schema.Uint,
	id.UInteger:    schema.Uint,
	id.Float:       schema.Float,
	id.Double:      schema.Float,
	id.Number:      schema.Float,
}

// browsedNode is a node and the browse names that lead to it.
type browsedNode struct {
	id         *ua.NodeID
	path       []string
	isVariable bool
}

// browser lists the variables of one server.
type browser struct {
	client     *opcua.Client
	namespaces []string
	logger     *slog.Logger
	// isUsed holds table.NormalizeName of each channel's name.
	isUsed map[string]bool
}

// Browse writes a channel list with the numeric and Boolean variables below the node root, or below the
// Objects folder if root is empty. The device configuration at configPath names the OPC UA server. Every
// channel is exact and has the priority normal, because only their owner can choose bounds.
func Browse(ctx context.Context, configPath, root string, output io.Writer, logger *slog.Logger) error {
	var settings config.Device
	if err := config.Load(configPath, &settings); err != nil {
		return err
	}
	source, err := New(Options{Settings: settings.Source, DataDirectory: settings.DataDirectory, Logger: logger})
	if err != nil {
		return err
	}
	adapter, isOPCUA := source.adapter.(*opcuaAdapter)
	if !isOPCUA {
		return fmt.Errorf("source.url is %q; only an opc.tcp:// server can be browsed", settings.Source.URL)
	}
	return adapter.browse(ctx, root, output, logger)
}

func (a *opcuaAdapter) browse(ctx context.Context, root string, output io.Writer, logger *slog.Logger) error {
	rootNode, err := parseOPCUANode(cmp.Or(root, fmt.Sprint("i=", id.ObjectsFolder)))
	if err != nil {
		return err
	}
	client, err := a.connect(ctx, logger)
	if err != nil {
		return err
	}
	defer closeClient(ctx, client)
	b := &browser{client: client, namespaces: client.Namespaces(), logger: logger, isUsed: map[string]bool{}}
	rootID, err := rootNode.resolve(b.namespaces)
	if err != nil {
		return err
	}
	rows, err := b.listRows(ctx, rootID)
	switch {
	case err != nil:
		return err
	case len(rows) == 0:
		return errors.New("found no numeric or Boolean variable")
	case len(rows) > schema.MaxChannelCount:
		logger.Warn("the list exceeds a device's limit; remove rows or browse below another node",
			"channel_count", len(rows), "limit", schema.MaxChannelCount)
	}
	header := []string{"channel", "unit", "bound", "max_bound", "priority", "type", "address"}
	return csv.NewWriter(output).WriteAll(append([][]string{header}, rows...))
}

// listRows walks breadth first, so that a node with several parents gets its shortest path. It leaves out
// the standard nodes, and the properties, which describe a variable and are no readings.
func (b *browser) listRows(ctx context.Context, root *ua.NodeID) ([][]string, error) {
	var rows [][]string
	isVisited := map[string]bool{root.String(): true}
	for queue := []browsedNode{{id: root}}; len(queue) > 0; queue = queue[1:] {
		node, unit := queue[0], ""
		references, err := b.client.Node(node.id).References(
			ctx, id.HierarchicalReferences, ua.BrowseDirectionForward, ua.NodeClassObject|ua.NodeClassVariable, true)
		if err != nil {
			return nil, fmt.Errorf("browse %v: %w", node.id, err)
		}
		for _, reference := range references {
			child, name := reference.NodeID.NodeID, reference.BrowseName.Name
			isProperty := reference.ReferenceTypeID.Namespace() == 0 &&
				reference.ReferenceTypeID.IntID() == id.HasProperty
			switch {
			case isProperty && name == "EngineeringUnits":
				unit = b.readUnit(ctx, child)
			case isProperty, child.Namespace() == 0, reference.NodeID.ServerIndex != 0, isVisited[child.String()]:
			case len(isVisited) == maxBrowsedNodeCount:
				return nil, fmt.Errorf("the server has more than %d nodes; browse below one of them",
					maxBrowsedNodeCount)
			default:
				isVisited[child.String()] = true
				isVariable := reference.NodeClass == ua.NodeClassVariable
				queue = append(queue, browsedNode{child, append(slices.Clip(node.path), name), isVariable})
			}
		}
		if !node.isVariable {
			continue
		}
		kind, isNumeric, err := b.readKind(ctx, node.id)
		if err != nil {
			return nil, fmt.Errorf("read the type of %v: %w", node.id, err)
		} else if !isNumeric {
			b.logger.Info("leaving out a variable that is no single number", "node", node.id.String())
			continue
		}
		name, address := b.assignName(node.path), b.formatAddress(node.id)
		rows = append(rows, []string{name, unit, "0", "0", "normal", table.KindNames[kind], address})
	}
	return rows, nil
}

// readUnit returns "" if the property cannot be read.
func (b *browser) readUnit(ctx context.Context, property *ua.NodeID) string {
	values, err := readAttributes(ctx, b.client, property, ua.AttributeIDValue)
	if err != nil {
		return ""
	}
	return getUnitName(values[0])
}

func (b *browser) readKind(ctx context.Context, node *ua.NodeID) (kind schema.Kind, isNumeric bool, err error) {
	values, err := readAttributes(ctx, b.client, node, ua.AttributeIDDataType, ua.AttributeIDValueRank)
	// A ValueRank of 0 or more is an array.
	if err != nil || values[0].Value == nil || values[1].Value != nil && values[1].Value.Int() >= 0 {
		return 0, false, err
	}
	dataType := values[0].Value.NodeID()
	for depth := 0; dataType != nil && depth < maxTypeDepth; depth++ {
		if kind, found := builtInKinds[dataType.IntID()]; found && dataType.Namespace() == 0 {
			return kind, true, nil
		}
		parents, err := b.client.Node(dataType).References(
			ctx, id.HasSubtype, ua.BrowseDirectionInverse, ua.NodeClassDataType, true)
		if err != nil || len(parents) == 0 {
			return 0, false, err
		}
		dataType = parents[0].NodeID.NodeID
	}
	return 0, false, nil
}

// assignName joins path to a valid and unused channel name. A long path keeps its end.
func (b *browser) assignName(path []string) string {
	const maxLength = schema.MaxNameLength - len("_200000")
	base := strings.Join(path, ".")
	base = cmp.Or(cleanCell(base[max(len(base)-maxLength, 0):], "/*"), "node")
	name := base
	for count := 2; b.isUsed[table.NormalizeName(name)]; count++ {
		name = fmt.Sprint(base, "_", count)
	}
	b.isUsed[table.NormalizeName(name)] = true
	return name
}

// cleanCell replaces control characters and those in forbidden, and removes from the start of a server's
// text what a spreadsheet would run as a formula.
func cleanCell(text, forbidden string) string {
	text = strings.Map(func(character rune) rune {
		if unicode.IsControl(character) || strings.ContainsRune(forbidden, character) {
			return '_'
		}
		return character
	}, strings.ToValidUTF8(text, ""))
	return strings.TrimLeft(text, "=+-@#. ")
}

// formatAddress names the namespace by its URI, which survives a restart of the server.
func (b *browser) formatAddress(node *ua.NodeID) string {
	index := int(node.Namespace())
	if index >= len(b.namespaces) {
		return node.String()
	}
	_, identifier, _ := strings.Cut(node.String(), ";")
	return "nsu=" + uriEscaper.Replace(b.namespaces[index]) + ";" + identifier
}
