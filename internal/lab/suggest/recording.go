package suggest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// maxSampleCount limits the memory of the recordings to about 2 GB.
const maxSampleCount = 50_000_000

type sample struct {
	timeMs int64
	number table.Number
	isGood bool
}

// recordedChannel holds one channel's samples by device.
type recordedChannel struct {
	record.Tag
	samples map[string][]sample
	// exportBound is the tightest bound that an export states, if isExported.
	exportBound float64
	isExported  bool
}

// Recordings holds the samples of some devices.
type Recordings struct {
	channels      []*recordedChannel
	channelByName map[string]*recordedChannel
	sampleCount   int
}

// Read reads CSV files, and those in directories or in their subdirectory devices.
func Read(paths []string) (*Recordings, error) {
	r := &Recordings{channelByName: map[string]*recordedChannel{}}
	for _, path := range paths {
		files, directory, err := listFiles(path)
		if err != nil {
			return nil, err
		}
		format, err := workload.ReadFormat(directory)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			if err := r.readFile(file, format); err != nil {
				return nil, err
			}
		}
	}
	r.channels = slices.DeleteFunc(r.channels, func(c *recordedChannel) bool {
		hasNumber := false
		for device, samples := range c.samples {
			slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.timeMs, b.timeMs) })
			c.samples[device] = slices.CompactFunc(samples, func(a, b sample) bool { return a.timeMs == b.timeMs })
			hasNumber = hasNumber || slices.ContainsFunc(samples, func(s sample) bool { return s.isGood })
		}
		if !hasNumber {
			slog.Warn("leaving out a channel without numbers", "channel", c.Address)
		}
		return !hasNumber
	})
	if len(r.channels) == 0 {
		return nil, errors.New("the recordings hold no numbers")
	}
	return r, nil
}

// listFiles returns the recordings at path, and the directory that can hold their format.yaml.
func listFiles(path string) (files []string, directory string, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, filepath.Dir(path), err
	}
	parent := filepath.Join(path, "devices")
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		parent = path
	}
	files, err = workload.ListCSVFiles(parent)
	return slices.DeleteFunc(files, func(file string) bool { return file == filepath.Join(path, "channels.csv") }),
		path, err
}

// getChannel returns the channel of tag. One name must have one unit.
func (r *Recordings) getChannel(tag record.Tag) (*recordedChannel, error) {
	tag.Name = strings.NewReplacer("/", "_", "*", "_").Replace(tag.Name)
	if err := schema.ValidateName(tag.Name); err != nil {
		return nil, fmt.Errorf("channel %w; for another encoding, set encoding in format.yaml", err)
	}
	channel := r.channelByName[tag.Name]
	if channel == nil {
		channel = &recordedChannel{Tag: tag, samples: map[string][]sample{}}
		r.channelByName[tag.Name], r.channels = channel, append(r.channels, channel)
	}
	if channel.Unit != tag.Unit {
		return nil, fmt.Errorf("the channel %q has the units %q and %q", tag.Name, channel.Unit, tag.Unit)
	}
	return channel, nil
}

func (r *Recordings) addSample(channel *recordedChannel, device string, s sample) error {
	r.sampleCount++
	if r.sampleCount > maxSampleCount {
		return fmt.Errorf("the recordings exceed %d samples; select fewer devices or a shorter time", maxSampleCount)
	}
	s.isGood = s.isGood && s.number.IsFinite()
	channel.samples[device] = append(channel.samples[device], s)
	return nil
}

func (r *Recordings) readFile(path string, format table.Format) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if isExport, err := r.readExport(file, path, format); isExport || err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	tags, err := record.DiscoverTags(file, path, format)
	if err != nil {
		return workload.AddFormatAdvice(err)
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return workload.AddFormatAdvice(r.readTable(file, path, format, tags))
}

// readTable reads one device's table.
func (r *Recordings) readTable(input io.Reader, path string, format table.Format, tags []record.Tag) error {
	options := record.Options{Format: format, IsTrace: true}
	var channels []*recordedChannel
	for _, tag := range tags {
		channel, err := r.getChannel(tag)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		channels, options.Channels = append(channels, channel), append(options.Channels, record.NewTagChannel(tag))
	}
	decoder, err := record.NewDecoder(options)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return record.NewStream(decoder, path, func(row record.Record) error {
		for _, s := range row.Samples {
			err := r.addSample(channels[s.Channel], path, sample{s.Time.Ms, s.Number, s.Quality == schema.Good})
			if err != nil {
				return err
			}
		}
		return row.Err
	}).ReadAll(input, time.Time{})
}
