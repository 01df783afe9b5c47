package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// revisionFollower keeps a device on the plan's newest revision.
type revisionFollower struct {
	*config.Follower[config.Device, *config.Device]
	deliveries config.Deliveries
	// The device's mutex guards the rest. status is nil at first, and has been sent on the connection informed.
	status   *lan.RevisionStatus
	informed any
}

func newRevisionFollower() revisionFollower {
	return revisionFollower{deliveries: config.NewDeliveries()}
}

// startFollower needs the connections to have been started.
func (d *Device) startFollower(ctx context.Context, started Config) {
	file := cmp.Or(started.file, &config.Device{
		Credential: started.CredentialFile, DataDirectory: started.DataDirectory, Channels: "the plan's channel list",
	})
	apply := started.ApplyRevision
	if apply == nil {
		apply = d.applyCompatibleRevision
	}
	d.revisions.Follower = config.NewFollower(*file, config.FollowerOptions[config.Device]{
		Apply: func(file config.Device) ([]string, error) {
			next, err := newConfig(file)
			if err != nil {
				return nil, err
			}
			return nil, apply(next)
		},
		Probe: func(next config.Device) error {
			if started.file == nil && started.ApplyRevision == nil {
				return nil // The program's own gateways stay.
			}
			return d.probeGateways(ctx, next.Gateways)
		},
		Revoke: func(serials []string) {
			if err := d.addRevocations(serials); err != nil {
				d.logger.Warn("the revocations of a refused revision were not applied", "error", err)
			}
		},
		Report: func(state protocol.RevisionState, inUse *revision.Revision) {
			status := &lan.RevisionStatus{State: state, HeldObjects: inUse.ListObjects()}
			d.update(func(time.Duration) {
				if state.NextKey != "" {
					status.State.InstallationID = d.spool.Identity().InstallationID
				}
				d.revisions.status, d.revisions.informed = status, nil
			})
		},
		Logger: d.logger,
	})
	d.workers.Go(func() { d.revisions.Run(ctx, d.revisions.deliveries) })
}

// Reload reads the file that LoadConfig has read again, and applies it like a revision; see Config.ApplyRevision.
func (d *Device) Reload() error {
	if d.getConfig().file == nil {
		return fmt.Errorf("reload device %s: its Config is not from LoadConfig", d.name.Node)
	}
	return d.revisions.ReloadFile()
}

func (d *Device) getConfig() Config {
	d.dialMutex.Lock()
	defer d.dialMutex.Unlock()
	return d.config
}

// applyCompatibleRevision is the default of Config.ApplyRevision. A field that the plan has not changed keeps the value
// that the program has given it.
func (d *Device) applyCompatibleRevision(planned Config) error {
	next := d.getConfig()
	if next.file == nil {
		return d.compareOwnConfig(next, planned)
	}
	if !slices.Equal(planned.Channels, next.plannedChannels) {
		isWrittenAlike := func(a, b Channel) bool {
			return a.Name == b.Name && a.Unit == b.Unit && a.Kind == b.Kind && a.Interval == b.Interval &&
				a.IsComputed() == b.IsComputed()
		}
		if !slices.Equal(next.Channels, next.plannedChannels) || !slices.EqualFunc(
			schema.TrimComputed(planned.Channels), schema.TrimComputed(next.Channels), isWrittenAlike) {
			return errors.New("its program cannot change its channels while it runs; " +
				"install the device's directory, and restart it")
		}
		next.Channels = planned.Channels
	}
	if !slices.Equal(planned.Gateways, next.file.Gateways) {
		next.Gateways = planned.Gateways
	}
	if planned.SpoolRetention != next.file.SpoolRetention || planned.SpoolMaxBytes != next.file.SpoolMaxBytes {
		next.SpoolRetention, next.SpoolMaxBytes = planned.SpoolRetention, planned.SpoolMaxBytes
	}
	next.Revoked, next.file, next.plannedChannels = planned.Revoked, planned.file, planned.plannedChannels
	next.CredentialFile, next.credential = planned.CredentialFile, nil
	return d.Reconfigure(next)
}

// compareOwnConfig gives own, which the program has made, only the revocations and the credential of planned. It fails
// if their channels differ.
func (d *Device) compareOwnConfig(own, planned Config) error {
	ownChannels, ownErr := own.validate()
	plannedChannels, err := planned.validate()
	if err = errors.Join(ownErr, err); err != nil {
		return err
	} else if ownChannels.Hash != plannedChannels.Hash {
		return errors.New("its program has other channels than the plan, and does not use device.LoadConfig")
	}
	return d.addRevocations(planned.Revoked)
}

// addRevocations also takes over the credential on disk, which a revision can have renewed.
func (d *Device) addRevocations(serials []string) error {
	next := d.getConfig()
	next.Revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.Revoked, serials))))
	next.credential = nil
	return d.Reconnect(next)
}

// probeGateways fails unless the gateway in use is among addresses, or one of them accepts the device and
// reaches shore.
func (d *Device) probeGateways(ctx context.Context, addresses []string) error {
	current := d.getConfig()
	if slices.Contains(addresses, d.Status().Gateway) ||
		current.file != nil && slices.Equal(addresses, current.file.Gateways) {
		return nil
	}
	var problems []error
	for _, address := range addresses {
		err := d.probeGateway(ctx, address, current.credential)
		if err == nil {
			return nil
		}
		problems = append(problems, fmt.Errorf("%s: %w", address, err))
	}
	return fmt.Errorf("it would reach no gateway: %w", errors.Join(problems...))
}

func (d *Device) probeGateway(ctx context.Context, address string, credential *pki.Credential) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c, err := d.dialGateway(ctx, address, credential.NewTLSConfig(pki.Name{Role: pki.RoleGateway, Site: d.name.Site}))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, c.close)
	c.Send(lan.Append(nil, &lan.LinkQuery{}))
	message, err := lan.NewReader(c.tls).Read()
	if answer, isAnswer := message.(*lan.LinkAnswer); err == nil && (!isAnswer || !answer.LinkUp) {
		return errors.New("the gateway does not reach shore")
	}
	return err
}

// sendRevisionStatus tells the gateway in use what it has not been told. The mutex is held, and Hello has been sent.
func (d *Device) sendRevisionStatus() {
	r, active := &d.revisions, d.gateways.GetActive()
	if active != nil && r.informed != active && r.status != nil {
		r.informed = active
		active.Send(lan.Append(nil, r.status))
	}
}
