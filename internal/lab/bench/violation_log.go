package bench

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// maxLoggedViolationCount keeps a run in which every value is wrong from filling the disk.
const maxLoggedViolationCount = 1_000_000

// violationLog writes each violation to a file in the temporary directory, which it creates for the first.
type violationLog struct {
	mutex sync.Mutex
	file  *os.File
	count int
	err   error
}

func (l *violationLog) write(site, description string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil && l.err == nil {
		l.file, l.err = os.CreateTemp("", "twinsync-violations-*.txt")
	}
	if l.err == nil && l.count < maxLoggedViolationCount {
		l.count++
		_, l.err = fmt.Fprintf(l.file, "%s: %s\n", site, description)
	}
}

// close names the file on progress, if there is one.
func (l *violationLog) close(progress io.Writer) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil {
		return l.err
	}
	fmt.Fprintf(progress, "%s lists %d violations.\n", l.file.Name(), l.count)
	return errors.Join(l.err, l.file.Close())
}
