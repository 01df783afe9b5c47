package device

import (
	"runtime"
	"slices"
	"sync"
	"weak"

	"twinsync.example/twinsync/internal/schema"
)

// sharedSchemas maps a schema.Hash to a weak.Pointer[schema.Schema]. Each write reads every channel's definition
// several times, so a copy per device would keep a process with many devices waiting for memory.
var sharedSchemas sync.Map

// shareSchema returns a schema of this process that equals parsed, or else parsed.
func shareSchema(parsed *schema.Schema) *schema.Schema {
	hash := parsed.Hash
	if stored, found := sharedSchemas.Load(hash); found {
		shared := stored.(weak.Pointer[schema.Schema]).Value()
		if shared != nil && slices.Equal(shared.Channels, parsed.Channels) {
			return shared
		}
	}
	pointer := weak.Make(parsed)
	sharedSchemas.Store(hash, pointer)
	runtime.AddCleanup(parsed, func(hash schema.Hash) { sharedSchemas.CompareAndDelete(hash, pointer) }, hash)
	return parsed
}
