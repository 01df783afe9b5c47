package schema

import (
	"fmt"
	"strings"
)

// Mode states how a source stamps a channel. Only the device uses it, so it is no part of a Channel.
type Mode uint8

const (
	// ModeUndeclared is provisional until the source's timestamps decide it.
	ModeUndeclared Mode = iota
	// ModeCyclic means that the source stamps every scan, so the value is never held.
	ModeCyclic
	// ModeOnChange means that the source stamps only changes, so the value is held between them.
	ModeOnChange
)

// String returns the cell of the channel list's mode column.
func (m Mode) String() string { return [...]string{"", "cyclic", "on_change"}[m] }

var separatorRemover = strings.NewReplacer("_", "", "-", "", " ", "")

// ParseMode accepts "cyclic", "on_change" and "", in any letter case and with any separator.
func ParseMode(text string) (Mode, error) {
	switch separatorRemover.Replace(strings.ToLower(text)) {
	case "":
		return ModeUndeclared, nil
	case "cyclic":
		return ModeCyclic, nil
	case "onchange":
		return ModeOnChange, nil
	}
	return ModeUndeclared, fmt.Errorf("%q is not cyclic or on_change", text)
}
