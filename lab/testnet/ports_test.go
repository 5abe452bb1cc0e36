package testnet

import "testing"

func TestATestnetKeepsOffThePortsThatBrowsersRefuse(t *testing.T) {
	for range 300 {
		first, release, err := reservePorts(16, 0)
		if err != nil {
			t.Fatal(err)
		}
		release()
		for _, port := range []int{2049, 6666} {
			if first <= port && port < first+16 {
				t.Fatalf("its ports start at %d", first)
			}
		}
	}
}
