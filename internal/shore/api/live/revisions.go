package live

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin"
)

// addRevisions says how each planned node of health differs from plan, if that is from a signed revision.
func (s *Site) addRevisions(health *apiv1.GetFleetHealthResponse, plan *twin.SiteConfig) {
	if !plan.IsSigned {
		return
	}
	states := s.Twin.GetNodeRevisions()
	describeNode := func(name string) *apiv1.NodeRevision {
		state := states[name]
		result := &apiv1.NodeRevision{
			Running: state.Number, Planned: plan.Revision, Difference: state.DescribeDifference(plan.Revision),
			NeedsAction: state.NeedsAction(plan.Revision), Rotation: DescribeRotation(state.RevisionState),
		}
		if result.RevokedCopy = state.HasRevokedCopy; result.Rotation != nil {
			result.Rotation.Installation = hashInstallation(state.InstallationID)
			result.Rotation.FirstInstallation = hashInstallation(state.FirstInstallationID)
		}
		if state.HasDuplicateKey && result.Rotation != nil {
			result.Rotation.Duplicate, result.NeedsAction = true, true
			result.Difference = "has asked for two different keys, so its credential may have been copied"
		}
		return result
	}
	for _, gateway := range health.Gateways {
		if slices.Contains(plan.Gateways, gateway.Gateway) {
			gateway.Revision = describeNode(gateway.Gateway)
		}
	}
	planned := slices.Sorted(slices.Values(plan.ListDeviceNames()))
	for _, device := range health.Devices {
		_, isPlanned := slices.BinarySearch(planned, device.Device)
		if !isPlanned || device.State == apiv1.ConnectionState_CONNECTION_STATE_PLANNED {
			continue
		}
		if device.Revision = describeNode(device.Device); device.Revision.Difference != "" {
			device.Problems = append(device.Problems, device.Revision.Difference)
		}
		if device.Revision.RevokedCopy {
			device.Problems = append(device.Problems,
				"another machine presents its revoked credential; check which of the two is the device")
		}
	}
}

// hashInstallation keeps installationID secret from readers. It returns "" for 0.
func hashInstallation(installationID uint64) string {
	if installationID == 0 {
		return ""
	}
	digest := sha256.Sum256(wire.AppendUint64([]byte("twinsync installation\x00"), installationID))
	return hex.EncodeToString(digest[:16])
}

// DescribeRotation returns nil unless state is that of a node in a rotation.
func DescribeRotation(state protocol.RevisionState) *apiv1.KeyRotation {
	if state.Rotation == 0 {
		return nil
	}
	return &apiv1.KeyRotation{Rotation: state.Rotation, NextKey: []byte(state.NextKey), Proof: []byte(state.KeyProof)}
}
