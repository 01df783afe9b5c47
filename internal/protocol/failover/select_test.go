package failover

import (
	"net/http"
	"testing"
)

func TestSelectedPoolSharesItsStubs(t *testing.T) {
	pool := NewPool(http.DefaultClient, []string{"http://a", "http://b", "http://c"})
	selected := pool.Select([]string{"http://c", "http://a"})
	if selected.Len() != 2 || selected.stubs[0] != pool.stubs[2] || selected.stubs[1] != pool.stubs[0] {
		t.Errorf("the stubs are %v; expected the third and the first of %v", selected.stubs, pool.stubs)
	}
}
