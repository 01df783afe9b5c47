// Package spoolpb holds the protobuf messages of a spool's metadata.
package spoolpb

//go:generate go tool -modfile=../../../../tools/go.mod buf generate
