package deploy

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
)

// tagReaders holds the first device of a site that reads each set of tags, or has each MQTT session.
type tagReaders map[string]string

// checkTags refuses a device that would store another's readings under its own name, or share its MQTT session.
// For tags, a loopback address only gets a warning, because it names another server on each machine.
func (r *renderer) checkTags(readers tagReaders, name string, settings config.Source, rows []table.ChannelRow) error {
	address, err := settings.ParseURL()
	if err != nil || settings.URL == "" {
		return err
	}
	if settings.ClientID != "" {
		session := fmt.Sprint(strings.ToLower(address.Host), " ", settings.ClientID)
		if other, isTaken := readers[session]; isTaken {
			return fmt.Errorf("the devices %s and %s would take each other's messages with the client_id %q at %s; "+
				"put {device} in it, or set separate_networks if each device reaches a broker of its own there",
				other, name, settings.ClientID, address.Host)
		}
		readers[session] = name
	}
	var tags []string
	for _, row := range table.ListMeasuredRows(rows) {
		tags = append(tags, fmt.Sprintf("%q", []string{
			cmp.Or(row.GetField("address"), row.Name), row.GetField("member"),
			cmp.Or(row.GetField("topic"), settings.Topic),
			cmp.Or(row.GetField("unit_id"), fmt.Sprint(*cmp.Or(settings.UnitID, new(uint8(1))))),
		}))
	}
	slices.Sort(tags)
	key := fmt.Sprint(strings.ToLower(address.Host), address.Path, settings.Filter, tags)
	other, isTaken := readers[key]
	if !isTaken {
		readers[key] = name
		return nil
	}
	const advice = "put {device} in the URL, the topic, the filter or the addresses, " +
		"or set separate_networks if each device reaches a server of its own there"
	if host := address.Hostname(); !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("the devices %s and %s would read the same tags of %s; %s", other, name, settings.URL, advice)
	}
	warning := fmt.Sprintf("%s and other devices on its machine would read the same tags of %s; %s", other,
		settings.URL,
		advice)
	if !slices.Contains(r.warnings, warning) {
		r.warnings = append(r.warnings, warning)
	}
	return nil
}
