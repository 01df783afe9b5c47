package source

import (
	"context"
	"fmt"
	"reflect"
	"sync"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/schema"
)

// appendNotifications appends change once for each channel of its item, whose index is the handle. The timestamp with
// which another member has changed is no restamping of this one, so it is left out unless the channel is cyclic.
func (s *opcuaSubscription) appendNotifications(
	ctx context.Context, notifications []*ua.MonitoredItemNotification, change uaclient.Change,
) []*ua.MonitoredItemNotification {
	selectMember, previous := s.newMemberSelector(ctx, change), s.variables[change.Item]
	selectPrevious := s.newMemberSelector(ctx, previous)
	for _, index := range s.channelsByItem[change.Item] {
		if item := &s.state.items[index]; change.IsRepeat && item.latest == nil {
			item.startsWithRepeat = true
		}
		tag := s.tags[index]
		value, err := selectMember(tag.member)
		if err != nil {
			s.state.writer.warn(index, "cannot read a member", err, "channel", s.state.writer.channels[index].Name)
		}
		if tag.member != "" {
			s.variables[change.Item], s.state.items[index].isMember = change, true
		}
		if tag.member != "" && previous.Value != nil && s.state.writer.getMode(index) != schema.ModeCyclic &&
			previous.Unit == change.Unit && previous.Value.Status == change.Value.Status &&
			!reflect.DeepEqual(previous.Value.Value, change.Value.Value) {
			if old, _ := selectPrevious(tag.member); reflect.DeepEqual(old.Value, value.Value) {
				continue
			}
		}
		value = s.state.applyUnit(index, value, change.Unit)
		notifications = append(notifications, &ua.MonitoredItemNotification{ClientHandle: uint32(index), Value: value})
	}
	return notifications
}

// newMemberSelector returns a function that gives a member of change its status and timestamps. It decodes once.
func (a *opcuaAdapter) newMemberSelector(
	ctx context.Context, change uaclient.Change,
) func(path string) (*ua.DataValue, error) {
	variable := change.Value
	decode := sync.OnceValues(func() (map[string]any, error) {
		members, err := a.client.DecodeChange(ctx, change)
		values := make(map[string]any, len(members))
		for _, member := range members {
			values[member.Path] = member.Value
		}
		return values, err
	})
	return func(path string) (*ua.DataValue, error) {
		if path == "" || uaclient.GetValue(variable) == nil {
			return variable, nil
		}
		value := *variable
		members, err := decode()
		if member, found := members[path]; err == nil && !found {
			value.Value, value.Status = nil, ua.StatusBadNoData
			return &value, fmt.Errorf("the value has no member %q", path)
		} else if err == nil {
			value.Value, err = ua.NewVariant(member)
		}
		if err != nil {
			value.Value, value.Status = nil, ua.StatusBadDecodingError
		}
		return &value, err
	}
}

// readChannels returns one value for each of nodes, of which the first are those of channels. It reads each node once.
func (a *opcuaAdapter) readChannels(ctx context.Context, channels []int, nodes []*ua.NodeID) ([]*ua.DataValue, error) {
	var distinct []*ua.NodeID
	selectors := map[*ua.NodeID]func(string) (*ua.DataValue, error){}
	for _, node := range nodes {
		if _, isListed := selectors[node]; !isListed {
			selectors[node], distinct = nil, append(distinct, node)
		}
	}
	variables, err := a.client.ReadValues(ctx, distinct)
	if err != nil {
		return nil, fmt.Errorf("read %d nodes: %w", len(distinct), err)
	}
	for position, variable := range variables {
		selectors[distinct[position]] = a.newMemberSelector(ctx, uaclient.Change{Value: variable})
	}
	values := make([]*ua.DataValue, len(nodes))
	for position, node := range nodes {
		path := ""
		if position < len(channels) {
			path = a.tags[channels[position]].member
		}
		values[position], _ = selectors[node](path) // The status has the error.
	}
	return values, nil
}
