package suggest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

var (
	recordingExtensions = []string{".csv", ".tsv", ".json", ".jsonl", ".ndjson"}
	// traceFileNames holds the files of a trace that are no recordings.
	traceFileNames = []string{"channels.csv", "format.yaml", "scenario.json"}
)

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
	// problemCount counts the samples that could not be parsed.
	problemCount int
	firstProblem error
	// faultValues holds the codes with which the source marks a fault.
	faultValues []string
}

// Recordings holds the samples of some devices.
type Recordings struct {
	// Warnings names everything that was left out.
	Warnings []string

	channels      []*recordedChannel
	channelByName map[string]*recordedChannel
	sampleCount   int
	// unusableNames holds the channels that were left out for lack of numbers.
	unusableNames []string
}

// Read reads CSV and JSON files, and those in directories or in their subdirectory devices.
func Read(paths []string) (*Recordings, error) {
	r := &Recordings{channelByName: map[string]*recordedChannel{}}
	for _, path := range paths {
		files, directory, err := r.listFiles(path)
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
	return r.removeUnusableSamples()
}

// NewRecordings returns the samples of one device, for each of tags.
func NewRecordings(tags []record.Tag, samples map[record.Tag][]record.Sample) (*Recordings, error) {
	r := &Recordings{channelByName: map[string]*recordedChannel{}}
	for _, tag := range tags {
		channel, err := r.getChannel(tag)
		for index := 0; index < len(samples[tag]) && err == nil; index++ {
			s := samples[tag][index]
			err = r.addSample(channel, "", sample{s.Time.Ms, s.Number, s.Quality == schema.Good})
		}
		if err != nil {
			return nil, err
		}
	}
	return r.removeUnusableSamples()
}

// removeUnusableSamples sorts the samples, and returns r unless none is left.
func (r *Recordings) removeUnusableSamples() (*Recordings, error) {
	r.channels = slices.DeleteFunc(r.channels, func(c *recordedChannel) bool {
		hasNumber, repeatCount := false, 0
		for device, samples := range c.samples {
			slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.timeMs, b.timeMs) })
			c.samples[device] = slices.CompactFunc(samples, func(a, b sample) bool { return a.timeMs == b.timeMs })
			repeatCount += len(samples) - len(c.samples[device])
			hasNumber = hasNumber || slices.ContainsFunc(c.samples[device], func(s sample) bool { return s.isGood })
		}
		if !hasNumber {
			r.addWarning("leaving out the channel %q, which has no numbers", c.Address)
			r.unusableNames = append(r.unusableNames, c.Name)
			return true
		}
		if repeatCount > 0 {
			r.addWarning("leaving out %d samples of %q that repeat a timestamp", repeatCount, c.Address)
		}
		if c.problemCount > 0 {
			r.addWarning("%d samples of %q are sensor faults; the first: %v", c.problemCount, c.Address, c.firstProblem)
		}
		r.removeDetachedValues(c)
		return false
	})
	if len(r.channels) == 0 {
		return nil, errors.New(strings.Join(append([]string{"the recordings hold no numbers"}, r.Warnings...), "\n"))
	}
	return r, nil
}

func (r *Recordings) addWarning(format string, arguments ...any) {
	r.Warnings = append(r.Warnings, fmt.Sprintf(format, arguments...))
}

// listFiles returns the recordings at path, and the directory that can hold their format.yaml.
func (r *Recordings) listFiles(path string) (files []string, directory string, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, filepath.Dir(path), err
	}
	parent := filepath.Join(path, "devices")
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		parent = path
	}
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		switch name, file := entry.Name(), filepath.Join(parent, entry.Name()); {
		case workload.IsCompanionFile(name), parent == path && slices.Contains(traceFileNames, name):
		case slices.Contains(recordingExtensions, strings.ToLower(filepath.Ext(name))):
			files = append(files, file)
		default:
			r.addWarning("leaving out %s, whose extension is none of %v", file, recordingExtensions)
		}
	}
	return files, path, err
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
	declared := format.Mapping.String()
	if format.Mapping, err = record.ProposeMapping(file, path, format); err != nil {
		return workload.AddFormatAdvice(err)
	} else if format.Mapping.String() != declared {
		r.addWarning("%s: reading it with this proposal, which a device can use too: mapping: %v", path, format.Mapping)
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
	options := record.Options{Format: format, IsTrace: true, Ignore: func(description string) {
		r.addWarning("%s: leaving out the %s", path, description)
	}}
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
	var skippedCount, readCount int
	var firstErr error
	err = record.NewStream(decoder, path, func(row record.Record) error {
		if row.Err != nil {
			skippedCount, firstErr = skippedCount+1, cmp.Or(firstErr, row.Err)
			return nil
		}
		readCount++
		for _, s := range row.Samples {
			channel := channels[s.Channel]
			if s.Problem != nil {
				channel.problemCount++
				channel.firstProblem = cmp.Or(channel.firstProblem, s.Problem)
			}
			if err := r.addSample(channel, path, sample{s.Time.Ms, s.Number, s.Quality == schema.Good}); err != nil {
				return err
			}
		}
		return nil
	}).ReadAll(input, time.Time{})
	// A device skips a bad record too. If most are bad, the rest says little about the channels.
	if skippedCount > readCount {
		return cmp.Or(err, firstErr)
	}
	if skippedCount > 0 {
		r.addWarning("leaving out %d of %d records; the first: %v", skippedCount, skippedCount+readCount, firstErr)
	}
	return err
}
