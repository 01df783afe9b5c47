package protocol

import (
	"encoding/binary"
	"fmt"
	"strings"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// MaxRevisionProblemSize limits RevisionState.Problem, in bytes.
const MaxRevisionProblemSize = 300

// maxKeyRequestSize allows for a certificate with the longest names.
const maxKeyRequestSize = 2048

// RevisionState says which revision of the plan a node runs.
type RevisionState struct {
	// Number is 0 if the node runs on its own files alone.
	Number uint64
	// RefusedNumber is a higher revision that the node cannot use, or 0.
	RefusedNumber uint64
	// Problem is why it cannot, or else how the node departs from Number, or empty.
	Problem string
	// Rotation is the one of the credentials that the node takes part in, or 0. NextKey and KeyProof are its
	// pki.KeyRequest, and empty once it uses its new certificate.
	Rotation          uint64
	NextKey, KeyProof string
	// InstallationID is a secret of the node's disk, which a copy of its credential alone lacks. A twin has none. A
	// device states it only with NextKey, because its registration has it too.
	InstallationID uint64
	// HasRevokedCopy is set by a device's gateway, while another machine presents a revoked credential in its name.
	HasRevokedCopy bool
}

// LimitRevisionProblem returns text as one line of valid UTF-8 of at most MaxRevisionProblemSize bytes.
func LimitRevisionProblem(text string) string {
	text = strings.ReplaceAll(text, "\n", "; ")
	return strings.ToValidUTF8(text[:min(len(text), MaxRevisionProblemSize)], "")
}

// DescribeDifference returns "" if the node runs exactly the revision with plannedNumber.
func (s RevisionState) DescribeDifference(plannedNumber uint64) string {
	switch {
	case plannedNumber == 0:
		return ""
	case s.RefusedNumber >= plannedNumber && s.Number < plannedNumber:
		return fmt.Sprintf("cannot use revision %d: %s", s.RefusedNumber, s.Problem)
	case s.Number == 0:
		return fmt.Sprintf("has not confirmed revision %d", plannedNumber)
	case s.Number != plannedNumber:
		return fmt.Sprintf("runs revision %d, not %d", s.Number, plannedNumber)
	case s.RefusedNumber != 0:
		return fmt.Sprintf("cannot use revision %d: %s", s.RefusedNumber, s.Problem)
	}
	return s.Problem
}

// NeedsAction reports whether the node has met the revision with plannedNumber, and still differs.
func (s RevisionState) NeedsAction(plannedNumber uint64) bool {
	return s.DescribeDifference(plannedNumber) != "" && max(s.Number, s.RefusedNumber) >= plannedNumber
}

// Append appends the state with its length, so that a reader skips the fields of a later release.
func (s RevisionState) Append(dst []byte) []byte {
	fields := binary.AppendUvarint(binary.AppendUvarint(nil, s.Number), s.RefusedNumber)
	fields = binary.AppendUvarint(wire.AppendString(fields, s.Problem), s.Rotation)
	fields = wire.AppendString(wire.AppendString(fields, s.NextKey), s.KeyProof)
	fields = wire.AppendBool(binary.AppendUvarint(fields, s.InstallationID), s.HasRevokedCopy)
	return wire.AppendBytes(dst, fields)
}

// ReadRevisionState reads what RevisionState.Append wrote.
func ReadRevisionState(reader *wire.Reader) RevisionState {
	fields := wire.NewReader(reader.ReadBytes())
	state := RevisionState{
		Number: fields.ReadUvarint(), RefusedNumber: fields.ReadUvarint(),
		Problem:  LimitRevisionProblem(fields.ReadString()),
		Rotation: fields.ReadUvarint(), NextKey: fields.ReadString(), KeyProof: fields.ReadString(),
		InstallationID: fields.ReadUvarint(), HasRevokedCopy: fields.ReadBool(),
	}
	if size := len(state.NextKey) + len(state.KeyProof); size > maxKeyRequestSize {
		fields.Fail(fmt.Errorf("a key request of %d bytes exceeds the limit of %d", size, maxKeyRequestSize))
	}
	if err := fields.Err(); err != nil {
		reader.Fail(err)
	}
	return state
}

// RevisionReport names gateways and devices of one site, in ascending order, that have reached a state.
type RevisionReport struct {
	State RevisionState
	Names []string
}

// Append appends the report to dst. A name leaves out the prefix that it shares with the one before.
func (r *RevisionReport) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(r.State.Append(dst), uint64(len(r.Names)))
	previous := ""
	for _, name := range r.Names {
		shared := 0
		for shared < min(len(name), len(previous)) && name[shared] == previous[shared] {
			shared++
		}
		dst, previous = wire.AppendString(binary.AppendUvarint(dst, uint64(shared)), name[shared:]), name
	}
	return dst
}

// ReadRevisionReport reads what RevisionReport.Append wrote.
func ReadRevisionReport(reader *wire.Reader) RevisionReport {
	report, name := RevisionReport{State: ReadRevisionState(reader)}, ""
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		name = name[:reader.ReadUvarintMax(uint64(len(name)))] + reader.ReadString()
		if err := schema.ValidateName(name); err != nil {
			reader.Fail(err)
		}
		report.Names = append(report.Names, name)
	}
	return report
}
