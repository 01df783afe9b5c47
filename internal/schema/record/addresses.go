package record

import (
	"errors"
	"fmt"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// ErrDuplicateAddress is wrapped if two channels read the same field of a record.
var ErrDuplicateAddress = errors.New("both have the address")

// matchKind says how closely a name matches an address. The closest of a record's names is taken.
type matchKind uint8

const (
	exactMatch matchKind = iota
	// looseMatch differs in letter case or word separators, or has the channel's unit appended.
	looseMatch
	// nameMatch is the channel's name and not its address; see Options.IsTrace.
	nameMatch
)

// match is a channel that a name denotes. channel is -1 if there is none.
type match struct {
	channel int
	kind    matchKind
}

var noMatch = match{channel: -1}

// addressIndex finds channels by the names in an input.
type addressIndex struct {
	channels []Channel
	// selection holds the indexes of the channels that the input can supply.
	selection []int
	// exact is keyed by address, and loose by table.NormalizeName. loose has noMatch for a key that
	// several channels share.
	exact, loose map[string]match
	// isUnselected holds the addresses of the other channels, which another Decoder reads.
	isUnselected map[string]bool
}

func newAddressIndex(channels []Channel, selection []int, matchesNames bool) (*addressIndex, error) {
	x := &addressIndex{channels: channels, selection: selection, exact: map[string]match{}, loose: map[string]match{}}
	for _, index := range selection {
		channel := &channels[index]
		if other, exists := x.exact[channel.Address]; exists {
			return nil, fmt.Errorf("the channels %q and %q %w %q",
				channels[other.channel].Name, channel.Name, ErrDuplicateAddress, channel.Address)
		}
		x.exact[channel.Address] = match{index, exactMatch}
		key, found := table.NormalizeName(channel.Address), match{index, looseMatch}
		if _, exists := x.loose[key]; exists {
			found = noMatch
		}
		x.loose[key] = found
	}
	x.isUnselected = map[string]bool{}
	for _, channel := range channels {
		if _, isSelected := x.exact[channel.Address]; !isSelected {
			x.isUnselected[channel.Address] = true
		}
	}
	for _, index := range selection {
		key := table.NormalizeName(channels[index].Name)
		if _, exists := x.loose[key]; !exists && matchesNames {
			x.loose[key] = match{index, nameMatch}
		}
	}
	return x, nil
}

func (x *addressIndex) findChannel(name string) match {
	if found, exists := x.exact[name]; exists {
		return found
	}
	if found, exists := x.loose[table.NormalizeName(name)]; exists {
		return found
	}
	if !strings.HasSuffix(name, ")") && !strings.HasSuffix(name, "]") {
		return noMatch
	}
	// "power (MW)" is not the channel power in kW.
	bare, unit := splitUnit(name)
	found, exists := x.loose[table.NormalizeName(bare)]
	if exists && found.channel >= 0 && isSameUnit(x.channels[found.channel].Unit, unit) {
		return found
	}
	return noMatch
}

// listAddresses returns the first few addresses, for a message.
func (x *addressIndex) listAddresses() []string {
	var addresses []string
	for _, index := range x.selection[:min(len(x.selection), maxListedNameCount)] {
		addresses = append(addresses, x.channels[index].Address)
	}
	return addresses
}

// keepClosestMatches removes each binding whose channel another one matches more closely.
func keepClosestMatches(bindings []binding) []binding {
	closest := make(map[int]matchKind, len(bindings))
	for _, b := range bindings {
		if kind, exists := closest[b.channel]; !exists || b.kind < kind {
			closest[b.channel] = b.kind
		}
	}
	kept := bindings[:0]
	for _, b := range bindings {
		if b.kind == closest[b.channel] {
			kept = append(kept, b)
		}
	}
	return kept
}
