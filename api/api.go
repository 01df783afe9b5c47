// Package api holds the protobuf definitions of the twinsync.v1 API. docs/api.md is its manual.
package api

import (
	"net/url"
	"slices"
	"strings"
)

//go:generate go tool -modfile=../tools/go.mod buf lint
//go:generate go tool -modfile=../tools/go.mod buf generate

// SiteHeader names a request header that restricts a request to a list of sites, separated by commas, whatever its
// patterns.
const SiteHeader = "Twinsync-Site"

// FormatSiteHeader returns the value of SiteHeader for sites. It percent-encodes a name that has a comma or a space.
func FormatSiteHeader(sites ...string) string {
	names := slices.Clone(sites)
	for index, name := range names {
		if strings.ContainsAny(name, ", ") {
			names[index] = url.PathEscape(name)
		}
	}
	return strings.Join(names, ",")
}

// UnverifiedHeader names a request header. With the value "true", a replica answers from its last state without a
// quorum, and marks the reply as unverified.
const UnverifiedHeader = "Twinsync-Unverified"
