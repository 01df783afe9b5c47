package uaclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

const maxBrowsedNodeCount = 200_000

// Variable is a variable, or one member of it, that holds a number or a Boolean.
type Variable struct {
	// Path holds the browse names that lead to the node.
	Path                  []string
	Address, Member, Unit string
	// Type is a numeric built-in type or Boolean, or Variant if the type is abstract and the node has no value yet.
	Type ua.TypeID
}

// browsedNode is a node and the browse names that lead to it.
type browsedNode struct {
	id         *ua.NodeID
	path       []string
	isVariable bool
	// childCount counts the variables directly below it.
	childCount int
}

// ListVariables lists the variables below root, or below the Objects folder if that is empty. It logs what it leaves
// out.
func (c *Client) ListVariables(ctx context.Context, root string) ([]Variable, error) {
	address, err := ParseAddress(cmp.Or(root, fmt.Sprint("i=", id.ObjectsFolder)))
	if err != nil {
		return nil, err
	}
	namespaces, err := c.ReadNamespaces(ctx)
	if err != nil {
		return nil, err
	}
	rootID, err := address.Resolve(namespaces)
	if err != nil {
		return nil, err
	}
	nodes, err := c.walkNodes(ctx, rootID)
	if err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(node *browsedNode) bool { return !node.isVariable })
	ids := mapSlice(nodes, func(node *browsedNode) *ua.NodeID { return node.id })
	values, valueErr := c.Read(ctx, ua.AttributeIDValue, ids)
	types, typeErr := c.Read(ctx, ua.AttributeIDDataType, ids)
	units, unitErr := c.readUnits(ctx, ids)
	if err := cmp.Or(valueErr, typeErr, unitErr); err != nil {
		return nil, fmt.Errorf("read %d variables: %w", len(ids), err)
	}
	var variables []Variable
	for index, node := range nodes {
		found, err := c.listMembers(ctx, values[index], types[index])
		switch {
		case node.childCount >= max(countFields(found), 1): // The server has a node for each member.
			found = slices.DeleteFunc(found, func(variable Variable) bool { return variable.Member != "" })
		case err != nil:
			c.options.Logger.Warn("leaving out a variable", "node", node.id.String(), "error", err)
		case len(found) == 0:
			c.options.Logger.Info("leaving out a variable that holds no number", "node", node.id.String())
		}
		unit := units[index]
		if !IsGood(unit.Status) {
			c.options.Logger.Warn("cannot read a node's unit", "node", node.id.String(), "error", unit.Status)
		}
		for _, variable := range found {
			variable.Path, variable.Address = node.path, formatAddress(node.id, namespaces)
			variable.Unit = cmp.Or(unit.Name, unit.Symbol)
			variables = append(variables, variable)
		}
	}
	return variables, nil
}

// countFields counts the outermost fields or elements of the members of one variable.
func countFields(members []Variable) int {
	return len(slices.Compact(mapSlice(members, func(v Variable) string {
		field, _, _ := strings.Cut(strings.ReplaceAll(strings.TrimPrefix(v.Member, "["), "[", "."), ".")
		return field
	})))
}

// listMembers sets Member and Type. A variable without a value is listed by its data type.
func (c *Client) listMembers(ctx context.Context, value, dataType *ua.DataValue) (variables []Variable, err error) {
	if GetValue(value) == nil {
		node, isKnown := GetValue(dataType).(*ua.NodeID)
		if !isKnown {
			return nil, fmt.Errorf("its data type: %w", dataType.Status)
		}
		t := c.getType(ctx, c.types.Load(), node, false)
		if t.err != nil || t.builtIn > ua.TypeIDDouble && t.builtIn != ua.TypeIDVariant {
			return nil, cmp.Or(t.err, fmt.Errorf("its value: %w", value.Status))
		}
		return []Variable{{Type: t.builtIn}}, nil
	}
	members, err := c.Decode(ctx, GetValue(value))
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		variant, err := ua.NewVariant(member.Value)
		if err == nil && member.Value != nil && variant.Type() <= ua.TypeIDDouble {
			variables = append(variables, Variable{Member: member.Path, Type: variant.Type()})
		}
	}
	return variables, nil
}

// walkNodes goes breadth first, so that a node with several parents gets its shortest path. It leaves out the standard
// nodes, and the properties, which describe a variable and are no readings.
func (c *Client) walkNodes(ctx context.Context, root *ua.NodeID) ([]*browsedNode, error) {
	nodes, isVisited := []*browsedNode{{id: root}}, map[string]bool{root.String(): true}
	for start := 0; start < len(nodes); {
		level := nodes[start:]
		results, err := c.Browse(ctx, ua.BrowseDescription{
			BrowseDirection: ua.BrowseDirectionForward,
			ReferenceTypeID: ua.NewNumericNodeID(0, id.HierarchicalReferences),
			NodeClassMask:   uint32(ua.NodeClassObject | ua.NodeClassVariable),
		}, mapSlice(level, func(node *browsedNode) *ua.NodeID { return node.id })...)
		if start = len(nodes); err != nil {
			return nil, fmt.Errorf("browse %d nodes: %w", len(level), err)
		}
		for index, result := range results {
			parent := level[index]
			if hasCode(result.StatusCode, ua.StatusBadUserAccessDenied) && parent.id != root {
				c.options.Logger.Warn("leaving out the nodes below one", "node", parent.id.String(), "error",
					result.StatusCode)
			} else if !IsGood(result.StatusCode) {
				return nil, fmt.Errorf("browse %v: %w", parent.id, result.StatusCode)
			}
			for _, reference := range result.References {
				child, isVariable := reference.NodeID.NodeID, reference.NodeClass == ua.NodeClassVariable
				if child.Namespace() == 0 || reference.NodeID.ServerIndex != 0 ||
					reference.ReferenceTypeID.Namespace() == 0 && reference.ReferenceTypeID.IntID() == id.HasProperty {
					continue
				}
				if isVariable {
					parent.childCount++
				}
				if !isVisited[child.String()] {
					isVisited[child.String()] = true
					nodes = append(nodes, &browsedNode{
						id: child, path: append(slices.Clip(parent.path), reference.BrowseName.Name),
						isVariable: isVariable,
					})
				}
			}
		}
		if len(nodes) > maxBrowsedNodeCount {
			return nil, fmt.Errorf("the server has more than %d nodes; browse below one of them", maxBrowsedNodeCount)
		}
	}
	return nodes, nil
}
