package modelcache

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/modelpool"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/modeltest"
)

func trainModel(t *testing.T) (codec.ModelHash, []byte) {
	channels := expect.Must(schema.New([]schema.Channel{{Name: "speed", Bound: 0.01, MaxBound: 0.01}}))
	data := modeltest.Train(t, channels, 0, func(_ *schema.Channel, timeMs int64) schema.Value {
		return schema.FloatValue(math.Sin(float64(timeMs) / 700))
	})
	return codec.HashModel(data), data
}

// openCache returns the Cache of a new process.
func openCache(directory string) *Cache {
	return New(directory, new(modelpool.Pool), slog.New(slog.DiscardHandler))
}

// waitForModel returns the result of Find once nothing is loading.
func waitForModel(t *testing.T, cache *Cache, hash codec.ModelHash) *codec.Model {
	cache.Find(hash)
	cache.Wait()
	model, isLoading := cache.Find(hash)
	expect.Equal(t, "isLoading", isLoading, false)
	return model
}

func TestModelSurvivesARestartUnlessItsFileIsDamaged(t *testing.T) {
	hash, data := trainModel(t)
	directory := t.TempDir()
	cache := openCache(directory)
	expect.Equal(t, "model before the download", waitForModel(t, cache, hash), nil)
	cache.Add(hash, data)
	expect.Equal(t, "hash after the download", waitForModel(t, cache, hash).GetHash(), hash)
	expect.Equal(t, "hash after a restart", waitForModel(t, openCache(directory), hash).GetHash(), hash)
	expect.Equal(t, "model with another hash", waitForModel(t, openCache(directory), hash+1), nil)

	data[len(data)-1]++
	expect.NoError(t, os.WriteFile(filepath.Join(directory, FileName), data, 0o600))
	cache = openCache(directory)
	expect.Equal(t, "model from a damaged file", waitForModel(t, cache, hash), nil)
	cache.Add(hash, data)
	expect.Equal(t, "model from a damaged download", waitForModel(t, cache, hash), nil)
}

func TestDevicesOfAProcessShareOneModel(t *testing.T) {
	hash, data := trainModel(t)
	first := openCache(t.TempDir())
	first.Add(hash, data)
	model := waitForModel(t, first, hash)
	shared, _ := New(t.TempDir(), first.pool, first.logger).Find(hash)
	expect.Equal(t, "is the same model", model != nil && shared == model, true)
}
