package workload

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// cacheVersion is part of the cache file's name, so that another layout is never read.
const cacheVersion = 2

// openTraceCache returns the trace's binary copy, and converts the text if cacheDirectory does not
// hold it yet. The copy is the rows of every recording, the traceIndex as JSON, and the position
// of that JSON as a little-endian int64.
func openTraceCache(cacheDirectory, channelsPath string, devicePaths []string) (*trace, error) {
	format, err := readFormat(filepath.Join(filepath.Dir(channelsPath), formatName))
	if err != nil {
		return nil, err
	}
	channelRows, err := table.ReadChannelRows(channelsPath, format.Encoding)
	if err != nil {
		return nil, err
	}
	channelRows = table.ListMeasuredRows(channelRows)
	var cachePath string
	if cacheDirectory != "" {
		name, err := getCacheName(format, append([]string{channelsPath}, devicePaths...))
		if err = errors.Join(err, os.MkdirAll(cacheDirectory, 0o700)); err != nil {
			return nil, err
		}
		cachePath = filepath.Join(cacheDirectory, name)
		if t, err := readTraceCache(cachePath); err == nil {
			return t, nil
		}
	}
	file, err := os.CreateTemp(cacheDirectory, "twinsync-trace-*")
	if err != nil {
		return nil, err
	}
	// Without a cache directory the open file needs no name, and disappears with the process.
	defer func() { _ = os.Remove(file.Name()) }()
	index, err := writeTraceCache(file, format, channelRows, devicePaths)
	if err == nil && cachePath != "" {
		if err = file.Sync(); err == nil {
			err = os.Rename(file.Name(), cachePath)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &trace{file: file, traceIndex: index}, nil
}

// getCacheName identifies the text files by path, size and modification time.
func getCacheName(format table.Format, paths []string) (string, error) {
	hash := sha256.New()
	fmt.Fprintf(hash, "%q\n", format)
	for _, path := range paths {
		absolutePath, pathErr := filepath.Abs(path)
		info, err := os.Stat(path)
		if err = errors.Join(pathErr, err); err != nil {
			return "", err
		}
		fmt.Fprintf(hash, "%q %d %d\n", absolutePath, info.Size(), info.ModTime().UnixNano())
	}
	return fmt.Sprintf("trace-v%d-%x.bin", cacheVersion, hash.Sum(nil)[:16]), nil
}

func writeTraceCache(
	file io.Writer, format table.Format, channelRows []table.ChannelRow, devicePaths []string,
) (traceIndex, error) {
	channels, err := record.ParseChannels(channelRows)
	if err != nil {
		return traceIndex{}, err
	}
	if ignored := table.ListIgnoredColumns(channelRows); len(ignored) > 0 {
		slog.Warn("ignoring columns of the channel list", "columns", ignored)
	}
	converter := newTraceConverter(format, channels, bufio.NewWriterSize(file, 1<<16))
	index, err := converter.convertFiles(devicePaths)
	if err != nil {
		return traceIndex{}, err
	}
	err = errors.Join(json.NewEncoder(converter.output).Encode(index),
		binary.Write(converter.output, binary.LittleEndian, converter.offset))
	return index, errors.Join(err, converter.output.Flush())
}

func readTraceCache(path string) (*trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	t := &trace{file: file}
	var indexOffset int64
	end, err := file.Seek(-8, io.SeekEnd)
	if err == nil {
		err = binary.Read(file, binary.LittleEndian, &indexOffset)
	}
	if err == nil {
		err = json.NewDecoder(io.NewSectionReader(file, indexOffset, end-indexOffset)).Decode(&t.traceIndex)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return t, nil
}
