package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// stateRetryDelay spaces the reads of the state of a server that is not running.
const stateRetryDelay = 500 * time.Millisecond

var securityModes = map[string]ua.MessageSecurityMode{
	config.SecurityNone: ua.MessageSecurityModeNone, config.SecuritySign: ua.MessageSecurityModeSign,
	config.SecuritySignAndEncrypt: ua.MessageSecurityModeSignAndEncrypt,
}

// errNotRunning is wrapped if the server's own state says that its values are not current.
var errNotRunning = errors.New("the server is not running")

// opcuaAdapter subscribes to the node of each channel.
type opcuaAdapter struct {
	settings config.Source
	options  uaclient.Options
	tags     []opcuaTag
	// client and subscription outlive a connection, and are nil before the first.
	client       *uaclient.Client
	subscription *opcuaSubscription
	// nextOptions is set before a reload ends this adapter, if another follows it.
	nextOptions atomic.Pointer[uaclient.Options]
}

// opcuaTag locates one channel.
type opcuaTag struct {
	address uaclient.Address
	// member is the path to an element of an array or a field of a structure, or empty.
	member string
}

// NewOPCUAOptions returns the client's options for the completed settings. Its certificates are below dataDirectory.
func NewOPCUAOptions(settings config.Source, dataDirectory string, logger *slog.Logger) (uaclient.Options, error) {
	address, urlErr := settings.ParseURL()
	password, err := readPassword(settings)
	if err = cmp.Or(urlErr, err); err != nil {
		return uaclient.Options{}, err
	}
	return uaclient.Options{
		URL: address.String(), SecurityMode: securityModes[settings.Security], Username: settings.Username,
		Password: password, InsecurePassword: settings.InsecurePassword, ServerCertificate: settings.ServerCertificate,
		Directory: filepath.Join(dataDirectory, "opcua"), Timeout: settings.Timeout, ScanInterval: settings.Interval,
		PublishingInterval: assembler.GetPublishingInterval(settings.Interval), Now: time.Now, Logger: logger,
	}, nil
}

func newOPCUAAdapter(s *Source, options Options) (_ *opcuaAdapter, err error) {
	a := &opcuaAdapter{settings: options.Settings}
	if a.options, err = NewOPCUAOptions(options.Settings, options.DataDirectory, s.logger); err != nil {
		return nil, err
	}
	s.setMinInterval(getConfirmationInterval(a.settings.Interval, a.settings.Interval, 1))
	if s.tags, err = newTagStates(options); err != nil {
		return nil, err
	}
	for index := range options.Channels {
		row := &options.Channels[index]
		tag := opcuaTag{member: row.GetField("member")}
		if tag.address, err = uaclient.ParseAddress(cmp.Or(row.GetField("address"), "ns=1;s="+row.Name)); err != nil {
			return nil, row.NewError("address", err)
		}
		if tag.member != "" && !uaclient.IsMemberPath(tag.member) {
			return nil, row.NewError("member",
				fmt.Errorf("%q is not a path such as [0] or Blades[1].Pitch", tag.member))
		}
		a.tags = append(a.tags, tag)
	}
	return a, nil
}

// setSuccessor precedes the end of s for a reload to next, which is not running yet.
func (s *Source) setSuccessor(next *Source) {
	current, isOPCUA := s.adapter.(*opcuaAdapter)
	if successor, staysOPCUA := next.adapter.(*opcuaAdapter); isOPCUA && staysOPCUA {
		current.nextOptions.Store(new(successor.options))
	}
}

// runSession keeps the session while the server is suspended, and subscribes anew when it runs again.
func (a *opcuaAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	if a.client == nil {
		a.options.Now, a.options.KeepsSession = writer.sink.Now, writer.directory != ""
		a.client = uaclient.New(a.options)
	}
	if err := a.client.Connect(ctx); err != nil {
		return err
	}
	defer func() {
		if next := a.nextOptions.Load(); next != nil && ctx.Err() != nil {
			a.client.ReleaseSession(ctx, next)
		}
		a.client.Disconnect(ctx, ctx.Err() != nil)
	}()
	for {
		state, err := a.client.ReadVariable(ctx, id.Server_ServerStatus_State)
		if err == nil {
			err = checkStateValue(state)
		}
		if err == nil {
			err = a.runSubscription(ctx, writer)
		}
		if !errors.Is(err, errNotRunning) {
			return err
		}
		writer.warn(connectWarning, "the source's streams go stale until it runs again", err)
		writer.setSourceError(err)
		a.subscription = nil
		if err := a.client.Unsubscribe(ctx); err != nil || !clock.Sleep(ctx, stateRetryDelay) {
			return err
		}
	}
}

// checkStateValue accepts a server that does not expose its state.
func checkStateValue(value *ua.DataValue) error {
	reading := convertDataValue(value, &record.Channel{}, &table.NumberFormat{})
	state := ua.ServerState(reading.Number.Float())
	if reading.Quality == schema.Good && state != ua.ServerStateRunning {
		return fmt.Errorf("%w: its state is %v", errNotRunning, state)
	}
	return nil
}
