package source

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/edge/deadletter"
	"twinsync.example/twinsync/internal/schema/record"
)

// These are in the data directory.
const originsName, deadLetterDirectoryName = "mqtt-origins.json", "dead-letters"

// savedOrigins keeps a restart from moving a channel to another topic or machine.
type savedOrigins struct {
	Filter map[string]string `json:"filter"`
	// Topic is mqttAdapter.savedTopic.
	Topic string `json:"topic,omitempty"`
	// FirstDeviceID is that of mqttAdapter, and applies to DeviceID.
	DeviceID      string `json:"device_id,omitempty"`
	FirstDeviceID string `json:"first_device_id,omitempty"`
	// BoundUser is the describeUser of a device whose client ID the broker binds, or empty.
	BoundUser string `json:"bound_user,omitempty"`
	// Channels is keyed by getOriginKey.
	Channels map[string][]record.Origin `json:"channels"`
	// Outdated is that of mqttAdapter.
	Outdated map[string]outdatedSample `json:"outdated,omitempty"`
	// QoS0Channels holds the names of the channels with an Interval and mqttAdapter.hasQoS0.
	QoS0Channels []string `json:"qos0_channels,omitempty"`
}

func (a *mqttAdapter) getOriginKey(index int) string {
	return fmt.Sprintf("%s\n%s\n%s", a.channels[index].Name, a.topics[index], a.channels[index].Address)
}

// removeChannelName returns the topic and the address in a key of getOriginKey, which a renamed channel keeps.
func removeChannelName(key string) string {
	_, location, _ := strings.Cut(key, "\n")
	return location
}

// readOrigins returns an empty result if directory is empty or has no such file.
func readOrigins(directory string) (saved savedOrigins, _ error) {
	text, err := os.ReadFile(filepath.Join(directory, originsName))
	if directory == "" || errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	err = json.Unmarshal(text, &saved)
	return saved, err
}

// openState reads the data directory in the first session, which follows the last commit before a reload.
func (a *mqttAdapter) openState(writer *rowWriter) {
	if a.deadLetters != nil || a.directory == "" {
		return
	}
	saved, err := readOrigins(a.directory)
	a.savedTopic = saved.Topic
	a.restoreOutdatedSamples(saved.Outdated, writer)
	_, savedName, _ := strings.Cut(saved.DeviceID, "/")
	if _, name, _ := strings.Cut(a.deviceID, "/"); saved.DeviceID == a.deviceID {
		a.firstDeviceID = saved.FirstDeviceID
	} else if a.hasUnsavedOrigins = true; a.followsRenewal && savedName == name {
		a.firstDeviceID = cmp.Or(saved.FirstDeviceID, saved.DeviceID)
	}
	originsByLocation := map[string][]record.Origin{}
	for key, origins := range saved.Channels {
		originsByLocation[removeChannelName(key)] = origins
	}
	settings := xxhash.New()
	fmt.Fprintf(settings, "%#v %s", a.settings.Format, a.settings.Topic)
	for index := range a.channels {
		channel := &a.channels[index]
		a.hasQoS0[index] = slices.Contains(saved.QoS0Channels, channel.Name)
		fmt.Fprint(settings, a.getOriginKey(index), channel.FormatConversion())
		// Another filter may select another machine.
		origins := originsByLocation[removeChannelName(a.getOriginKey(index))]
		channel.Origins = slices.DeleteFunc(origins, func(origin record.Origin) bool {
			return origin.Key != record.TopicKey && !maps.Equal(saved.Filter, a.settings.Filter)
		})
		if len(channel.Origins) > 0 && !mqtt.MatchesFilter(a.settings.Topic, channel.Origins[0].Text) {
			channel.Origins = nil
		}
	}
	var openErr error
	a.deadLetters, openErr = deadletter.Open(filepath.Join(a.directory, deadLetterDirectoryName), settings.Sum64())
	if err = errors.Join(err, openErr); err != nil {
		writer.warn(deadLetterWarning, "cannot read "+originsName+" or "+deadLetterDirectoryName, err)
	}
}

func (a *mqttAdapter) encodeOrigins() []byte {
	saved := savedOrigins{Filter: a.settings.Filter, Topic: a.savedTopic, Channels: map[string][]record.Origin{}}
	saved.DeviceID, saved.FirstDeviceID, saved.Outdated = a.deviceID, a.firstDeviceID, a.outdated
	if a.binding == boundID {
		saved.BoundUser = a.describeUser()
	}
	for index := range a.channels {
		saved.Channels[a.getOriginKey(index)] = a.channels[index].Origins
		if a.hasQoS0[index] && a.channels[index].Interval > 0 {
			saved.QoS0Channels = append(saved.QoS0Channels, a.channels[index].Name)
		}
	}
	text, _ := json.Marshal(saved) // It has only strings, integers and booleans.
	return text
}

// storeCommit runs beside the session, which meanwhile does not use deadLetters.
func (a *mqttAdapter) storeCommit(c *commit) (err error) {
	if c.origins != nil {
		err = atomicfile.Write(filepath.Join(a.directory, originsName), c.origins)
	}
	if c.isReread && c.err == nil {
		err = errors.Join(err, a.deadLetters.ReplaceOutdated(c.remaining, c.isPostponed))
	}
	deletedCount, appendErr := a.deadLetters.Append(c.rejected)
	if deletedCount > 0 {
		err = errors.Join(err, fmt.Errorf("deleted the oldest messages to keep %d MiB", deadletter.MaxBytes>>20))
	}
	return errors.Join(err, appendErr)
}
