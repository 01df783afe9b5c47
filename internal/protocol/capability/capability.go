// Package capability names the changes of protocols, of stored formats and of Apply that follow release 0.5.0. Nodes
// list what they support in their handshakes, and a site's log activates a capability once every node that it concerns
// supports it. docs/format/capabilities.md has the rules, and how to add one.
package capability

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/base/build"
	"twinsync.example/twinsync/internal/base/wire"
)

// Set has one bit for each capability. A node passes on and stores the bits that it does not know.
type Set uint64

// Has reports whether s includes all of other.
func (s Set) Has(other Set) bool { return other&^s == 0 }

// Iterate yields each capability of s as a Set of its own, in ascending order.
func (s Set) Iterate(yield func(Set) bool) {
	for s != 0 && yield(s&-s) {
		s &= s - 1
	}
}

// Append appends s as a varint.
func (s Set) Append(dst []byte) []byte { return binary.AppendUvarint(dst, uint64(s)) }

// Read reads what Append wrote.
func Read(reader *wire.Reader) Set { return Set(reader.ReadUvarint()) }

// AppendTail ends a message with s, unless that is empty.
func (s Set) AppendTail(dst []byte) []byte {
	if s == 0 {
		return dst
	}
	return s.Append(dst)
}

// ReadTail reads what AppendTail wrote, and skips the fields that a later release has put after it.
func ReadTail(reader *wire.Reader) (s Set) {
	if reader.Len() > 0 {
		s = Read(reader)
		reader.ReadRest()
	}
	return s
}

// Definition describes one capability. It concerns every twin, since any of them can get the site's replica.
type Definition struct {
	// Bit has one bit set. No release uses it for another capability, or changes the other fields.
	Bit                               Set
	Name                              string
	ConcernsGateways, ConcernsDevices bool
	// IsOfferedToDevices means that a device may use it once shore says that it is active. One that lacks it goes on
	// without it.
	IsOfferedToDevices bool
}

// Registry holds the capabilities of one build. The nil Registry stands for Supported.
type Registry []Definition

func (r Registry) iterate() iter.Seq[Definition] {
	if r == nil {
		r = Supported
	}
	return slices.Values(r)
}

func (r Registry) selectSet(isSelected func(Definition) bool) (selected Set) {
	for definition := range r.iterate() {
		if isSelected(definition) {
			selected |= definition.Bit
		}
	}
	return selected
}

// GetSet returns all of r.
func (r Registry) GetSet() Set { return r.selectSet(func(Definition) bool { return true }) }

// GetGatewaySet returns those that concern gateways.
func (r Registry) GetGatewaySet() Set {
	return r.selectSet(func(d Definition) bool { return d.ConcernsGateways })
}

// GetDeviceSet returns those that concern devices.
func (r Registry) GetDeviceSet() Set {
	return r.selectSet(func(d Definition) bool { return d.ConcernsDevices })
}

// GetOfferedSet returns those that are offered to devices.
func (r Registry) GetOfferedSet() Set {
	return r.selectSet(func(d Definition) bool { return d.IsOfferedToDevices })
}

// GetShoreSet returns those that concern only twins.
func (r Registry) GetShoreSet() Set { return r.GetSet() &^ (r.GetGatewaySet() | r.GetDeviceSet()) }

// Format names the capabilities of s. One that r lacks has the index of its bit.
func (r Registry) Format(s Set) string {
	var names []string
	for bit := range s.Iterate {
		name := fmt.Sprint("#", bits.TrailingZeros64(uint64(bit)))
		for definition := range r.iterate() {
			if definition.Bit == bit {
				name = definition.Name
			}
		}
		names = append(names, name)
	}
	return strings.Join(names, ", ")
}

// ErrTooOld means that a node's release lacks a capability that is active.
var ErrTooOld = errors.New("install the newer release")

// CheckActive returns an ErrTooOld unless r has all of active.
func (r Registry) CheckActive(active Set) error {
	if missing := active &^ r.GetSet(); missing != 0 {
		return fmt.Errorf("capability %s is active, and release %s lacks it; the upgrade cannot be undone, so %w",
			r.Format(missing), build.GetVersion(), ErrTooOld)
	}
	return nil
}
