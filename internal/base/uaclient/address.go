package uaclient

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gopcua/opcua/ua"
)

// The text form of a node ID percent-encodes these characters of a namespace URI.
var (
	uriEscaper   = strings.NewReplacer("%", "%25", ";", "%3B")
	uriUnescaper = strings.NewReplacer("%25", "%", "%3B", ";", "%3b", ";")
)

// Address is a node ID whose namespace can be a URI, which survives a renumbering.
type Address struct {
	namespaceURI string
	identifier   string
}

// ParseAddress parses the text form of a node ID.
func ParseAddress(text string) (Address, error) {
	a := Address{identifier: text}
	if rest, found := strings.CutPrefix(text, "nsu="); found {
		a.namespaceURI, a.identifier, _ = strings.Cut(rest, ";")
		a.namespaceURI = uriUnescaper.Replace(a.namespaceURI)
	}
	if _, err := a.Resolve([]string{a.namespaceURI}); err != nil || !strings.Contains(a.identifier, "=") {
		return a, fmt.Errorf("%q is not a node ID such as ns=2;s=Rotor.Speed or nsu=URI;i=1001", text)
	}
	return a, nil
}

// Resolve returns the node's ID on a server with the given namespace array.
func (a Address) Resolve(namespaces []string) (*ua.NodeID, error) {
	if a.namespaceURI == "" {
		return ua.ParseNodeID(a.identifier)
	}
	index := slices.Index(namespaces, a.namespaceURI)
	if index < 0 {
		return nil, fmt.Errorf("the server has no namespace %q", a.namespaceURI)
	}
	return ua.ParseNodeID(fmt.Sprintf("ns=%d;%s", index, a.identifier))
}

// formatAddress names the namespace by its URI. That of namespace 1 names the host, so the index is kept.
func formatAddress(node *ua.NodeID, namespaces []string) string {
	index := int(node.Namespace())
	if index <= 1 || index >= len(namespaces) {
		return node.String()
	}
	_, identifier, _ := strings.Cut(node.String(), ";")
	return "nsu=" + uriEscaper.Replace(namespaces[index]) + ";" + identifier
}
