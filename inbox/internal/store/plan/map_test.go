package plan

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	_ "lanternpost/internal/testkit/seeded"
)

func address(number int) string { return fmt.Sprintf("in%d:7402", number) }

// first takes a letter for each machine's zone, or "-" for none.
func first(t interface{ Fatal(...any) }, zones string, shards int) Map {
	var machines []Machine
	for number, zone := range zones {
		machines = append(machines, Machine{Address: address(number), Zone: strings.Trim(string(zone), "-")})
	}
	m, err := First(machines, shards)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// Machines that never met must agree on these, whatever their releases.
func TestFirstPlacementsNeverChange(t *testing.T) {
	for zones, want := range map[string]string{
		"---":    "[[0 1 2] [1 2 0] [2 0 1] [0 2 1] [1 0 2] [2 1 0]]",
		"eee":    "[[0 1 2] [1 2 0] [2 0 1] [0 2 1] [1 0 2] [2 1 0]]",
		"ewn":    "[[0 1 2] [1 2 0] [2 0 1] [0 2 1] [1 0 2] [2 1 0]]",
		"----":   "[[0 1 2] [1 2 3] [2 3 0] [3 0 1] [0 2 1] [2 0 3]]",
		"eewwnn": "[[0 2 4] [1 3 5] [2 4 0] [3 5 1] [4 0 2] [5 1 3]]",
	} {
		if got := fmt.Sprint(first(t, zones, 6).Seats); got != want {
			t.Errorf("zones %s: got %s, want %s", zones, got, want)
		}
	}
}

func TestAChangeThatWouldWeakenTheInboxIsRefused(t *testing.T) {
	plain, zoned := first(t, "---", 6), first(t, "ewne", 6)
	for _, c := range []struct {
		change func() (Map, error)
		want   string
	}{
		{func() (Map, error) { return plain.Remove(address(0)) }, "fewer than three"},
		{func() (Map, error) { return plain.Remove(address(7)) }, "not one of"},
		{func() (Map, error) { return plain.Add(address(0), "") }, "already"},
		{func() (Map, error) { return plain.Add("no port", "") }, "HOST:PORT"},
		{func() (Map, error) { return plain.SetAddress(address(0), address(1)) }, "already"},
		{func() (Map, error) { return plain.SetZone(address(0), "far east") }, "not a zone"},
		{func() (Map, error) { return zoned.Remove(address(1)) }, "two zones"},
		{func() (Map, error) { return zoned.SetZone(address(1), "e") }, "two zones"},
		{func() (Map, error) { return zoned.Add(address(4), "") }, "needs a zone"},
		{func() (Map, error) { return first(t, "ew-", 6).SetZone(address(2), "w") }, "two zones"},
		{func() (Map, error) { return first(t, strings.Repeat("-", MaxMachines), 6).Add("more:1", "") }, "at most"},
	} {
		if _, err := c.change(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", err, c.want)
		}
	}
}

func TestARepeatedChangeChangesNothing(t *testing.T) {
	m := first(t, "---", 6)
	for _, change := range []func(Map) (Map, error){
		func(m Map) (Map, error) { return m.Add(address(3), "") },
		func(m Map) (Map, error) { return m.SetZone(address(1), "west") },
		func(m Map) (Map, error) { return m.Remove(address(0)) },
	} {
		before := string(m.Encode())
		once, err := change(m)
		twice, again := change(once)
		if err != nil || again != nil || once.Version != m.Version+1 || !reflect.DeepEqual(once, twice) || string(m.Encode()) != before {
			t.Fatalf("from %s: %v (%v), and then %v (%v)", before, once, err, twice, again)
		}
		m = once
	}
}

func FuzzParse(f *testing.F) {
	f.Add(first(f, "ewne", 6).Encode())
	f.Add([]byte(`{"version":2,"later":1,"machines":[{"address":"a:1","state":"removed"}],"seats":[[0,0,9]]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := Parse(encoded)
		if err != nil {
			return
		}
		next, _ := Next(m, newWorld(m).view())
		for _, m := range []Map{m, next} {
			if again, err := Parse(m.Encode()); m.Version != 0 && (err != nil || !reflect.DeepEqual(m, again)) {
				t.Fatalf("%v came back as %v (%v)", m, again, err)
			}
		}
	})
}
