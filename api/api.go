// Package api holds the protobuf definitions of the twinsync.v1 API. docs/api.md is its manual.
package api

//go:generate go tool -modfile=../tools/go.mod buf lint
//go:generate go tool -modfile=../tools/go.mod buf generate

// SiteHeader names a request header that restricts a request to a list of sites, separated by commas, whatever its
// patterns.
const SiteHeader = "Twinsync-Site"

// UnverifiedHeader names a request header. With the value "true", a replica answers from its last state without a
// quorum, and marks the reply as unverified.
const UnverifiedHeader = "Twinsync-Unverified"
