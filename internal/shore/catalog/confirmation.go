package catalog

import "twinsync.example/twinsync/internal/ops/revision"

// Witness is what one twin knows of the revision in force.
type Witness struct {
	// Number is the highest revision that the twin has used, or that its replica of the catalog holds, or 0.
	Number uint64
	// IsCatalogCurrent means that its replica of the catalog holds everything that is committed.
	IsCatalogCurrent bool
}

// FindNewest returns the highest Number of witnesses, or 0.
func FindNewest(witnesses []Witness) (number uint64) {
	for _, witness := range witnesses {
		number = max(number, witness.Number)
	}
	return number
}

// CheckInstalled decides on a revision that has come with a twin's directory. witnesses holds the twins that have
// answered, including that twin, of the twinCount in its topology. conflictNumber is the highest revision of which
// installed is no successor, or 0. Without a conflict, isConfirmed means that no other twin can know of one.
func CheckInstalled(
	installed revision.Header, witnesses []Witness, twinCount int,
) (isConfirmed bool, conflictNumber uint64) {
	newest, revisionCount, hasCatalog := FindNewest(witnesses), 0, false
	for _, witness := range witnesses {
		if witness.Number != 0 {
			revisionCount++
		}
		hasCatalog = hasCatalog || witness.IsCatalogCurrent
	}
	if newest == installed.Number {
		return true, 0
	} else if installed.CheckSuccessorOf(newest) != nil {
		return false, newest
	}
	// A twin without a revision can be the replacement of one that had a later one.
	return hasCatalog || 2*revisionCount > twinCount || len(witnesses) >= twinCount, 0
}
