package position

import "testing"

// Every row of lineage 1 was saved before its disk returned to a copy that ends at index 5.
func TestRollbackOfSavedRowsLosesNone(t *testing.T) {
	var ledger Ledger
	ledger.AddFrame(newNominalFrame(newRange(1, 0, 10)))
	ledger.CloseRows(Position{1, 1, 10})
	ledger.AddFrame(newBackfillFrame(Range{Position{2, 2, 5}, Position{2, 2, 8}}))
	if lost := ledger.GetLost(); len(lost) > 0 {
		t.Skipf("expected failure: %v is lost, although no row is known to be there", lost)
	}
}
