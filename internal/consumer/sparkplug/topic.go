package sparkplug

import (
	"fmt"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Namespace is the first level of every Sparkplug B topic.
const Namespace = "spBv1.0"

// The message types, which are the third level of a topic.
const (
	NodeBirth   = "NBIRTH"
	NodeDeath   = "NDEATH"
	NodeData    = "NDATA"
	NodeCommand = "NCMD"
	DeviceBirth = "DBIRTH"
	DeviceDeath = "DDEATH"
	DeviceData  = "DDATA"
)

// isReserved reports whether a topic level must not contain character.
func isReserved(character rune) bool {
	return strings.ContainsRune("+#/", character) || unicode.IsControl(character) ||
		unicode.Is(unicode.Noncharacter_Code_Point, character)
}

// escapeID percent-encodes the reserved characters and "%", so distinct names give distinct IDs.
func escapeID(name string) string {
	var id strings.Builder
	for _, character := range name {
		if isReserved(character) || character == '%' {
			id.WriteString(url.QueryEscape(string(character)))
		} else {
			id.WriteRune(character)
		}
	}
	return id.String()
}

func validateID(role, id string) error {
	if id == "" || !utf8.ValidString(id) || strings.ContainsFunc(id, isReserved) {
		return fmt.Errorf(`the %s %q must be printable UTF-8 text without "+", "#" and "/"`, role, id)
	}
	return nil
}

// FormatTopic returns the topic for an edge node's name, or for its name and a device's.
func FormatTopic(group, messageType string, names ...string) string {
	levels := []string{Namespace, group, messageType}
	for _, name := range names {
		levels = append(levels, escapeID(name))
	}
	return strings.Join(levels, "/")
}
