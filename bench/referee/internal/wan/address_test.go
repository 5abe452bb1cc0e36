package wan

import "testing"

func TestEveryHostHasItsOwnSubnet(t *testing.T) {
	subnets := map[[2]byte]bool{}
	for i := range maxHosts {
		subnets[[2]byte(Address(i).AsSlice())] = true
		if back, ok := hostAt(Address(i)); !ok || back != i {
			t.Fatalf("host %d has address %v, which maps to %d", i, Address(i), back)
		}
	}
	if len(subnets) != maxHosts {
		t.Errorf("%d subnets for %d hosts", len(subnets), maxHosts)
	}
}
