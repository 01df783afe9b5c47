package source

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
)

// idBinding says whether a broker gives all connections of the user one client ID, so that each ends the previous one.
type idBinding uint8

const (
	unknownBinding idBinding = iota
	unboundID
	boundID
)

var errBoundProbe = errors.New("the broker binds the client ID to the user, so listening would disconnect " +
	"that user's device and delete its queued messages; use another username or client_certificate")

// getPersistentClientID includes the topic filter, so that another filter starts another session.
func (a *mqttAdapter) getPersistentClientID() string {
	hash := sha256.Sum256([]byte(cmp.Or(a.firstDeviceID, a.deviceID) + a.settings.Topic))
	return cmp.Or(a.settings.ClientID, fmt.Sprintf("twinsync%.7x", hash))
}

func (a *mqttAdapter) newClientOptions(clientID, filter string) mqtt.Options {
	return mqtt.Options{
		ClientID:        cmp.Or(clientID, mqtt.NewClientID()),
		KeepAlive:       mqttKeepAlive,
		PingInterval:    mqttPingInterval,
		StallThreshold:  maxMessageDelay,
		StalledAt:       a.stalledAt,
		Timeout:         a.settings.Timeout,
		Filters:         []string{filter},
		MaxMessageSize:  maxMessageSize,
		KeepsRetainFlag: a.settings.Retained != config.RetainedLive,
	}
}

// detectBinding runs test, which is a method of the broker, unless the result is known.
func (a *mqttAdapter) detectBinding(ctx context.Context, test func(context.Context, mqtt.Options) (bool, error)) error {
	if a.binding != unknownBinding {
		return nil
	}
	isBound, err := test(ctx, a.newClientOptions("", ""))
	if isBound {
		a.binding = boundID
	} else if err == nil {
		a.binding = unboundID
	}
	a.hasUnsavedOrigins = true
	return err
}

// describeUser identifies the broker and what it can bind a client ID to.
func (a *mqttAdapter) describeUser() string {
	return fmt.Sprintf("%s %s %s", a.broker.Address, a.settings.Username, filepath.Base(a.settings.ClientCertificate))
}

// connectProbe opens a connection that takes neither a device's session nor its part of a shared subscription. Any
// connection would end that of a device with a bound ID, so it first reads what the device has found.
func (a *mqttAdapter) connectProbe(ctx context.Context) (*mqtt.Client, error) {
	if saved, _ := readOrigins(a.dataDirectory); saved.BoundUser == a.describeUser() {
		return nil, errBoundProbe
	} else if err := a.detectBinding(ctx, a.broker.HasBoundSession); err != nil {
		return nil, err
	} else if a.binding == boundID {
		return nil, errBoundProbe
	}
	return a.broker.Connect(ctx, a.newClientOptions("", mqtt.RemoveShareGroup(a.settings.Topic)))
}

// openConnections sets the clients that s needs. The caller closes them, also after an error.
func (s *mqttSession) openConnections(ctx context.Context, writer *rowWriter) (err error) {
	var client *mqtt.Client
	s.hasPersistentSession = s.deviceID != "" && s.settings.TimeFormat != table.TimeArrival
	switch {
	case s.deviceID == "":
		client, err = s.connectProbe(ctx)
	case !s.hasPersistentSession:
		// Only a probe needs the result, and a broker may close the test's connections.
		_ = s.detectBinding(ctx, s.broker.BindsClientID)
		client, err = s.broker.Connect(ctx, s.newClientOptions(s.settings.ClientID, s.settings.Topic))
		if err == nil && s.binding == unknownBinding {
			s.binding = unboundID
		}
	default:
		return s.openPersistentConnections(ctx, writer)
	}
	if err == nil {
		s.clean = client
	}
	return err
}

func (s *mqttSession) openPersistentConnections(ctx context.Context, writer *rowWriter) error {
	options := s.newClientOptions(s.getPersistentClientID(), s.settings.Topic)
	options.IsPersistent, options.QoS = true, 1
	options.ReportLowerQoS = func() {
		s.logger.Warn("the broker grants only QoS 0, so messages are lost while the device is away; allow QoS 1 there")
	}
	if s.savedTopic != "" && s.savedTopic != s.settings.Topic {
		options.FormerFilters = []string{s.savedTopic}
	}
	client, err := s.broker.Connect(ctx, options)
	if err != nil {
		return err
	}
	if s.savedTopic != s.settings.Topic {
		s.savedTopic, s.hasUnsavedOrigins = s.settings.Topic, true
	} else if !client.IsResumed {
		writer.sink.AddSourceLosses(1)
		s.skipLostSamples(false, writer)
		writer.warn(lossWarning, "the broker no longer has the device's session and its queued messages", nil)
	}
	if s.settings.RequiresTime() || s.binding == boundID {
		s.persistent = client
		return nil
	}
	if err = s.detectBinding(ctx, s.broker.HasBoundSession); s.binding == boundID {
		client.Close()
		s.logger.Warn("the broker binds the client ID to the user, so only messages with a timestamp are read; " +
			"if they have none, set source.time_format to arrival")
		return s.openPersistentConnections(ctx, writer)
	}
	// A broker may close a connection with another ID than client_id's, without a response.
	if s.settings.ClientID != "" && !mqtt.IsTimeout(err) && client.Context.Err() == nil {
		err = nil
	}
	if s.persistent = client; err == nil {
		options = s.newClientOptions("", s.settings.Topic)
		if s.settings.ClientID != "" {
			options.ClientID = s.settings.ClientID + "-live"
		}
		client, err = s.broker.Connect(ctx, options)
	}
	if err != nil {
		return fmt.Errorf("open a second connection, which source.mapping.time makes unnecessary: %w", err)
	}
	s.clean = client
	return nil
}
