package spec

import (
	"fmt"

	"lanternpost/lab/table"
)

// Relay is one row of a population file.
type Relay struct {
	Name        string
	Capacity    float64 // in the file's unit
	Unit        float64 // that unit in bits a second
	Entry, Exit bool
	Group       string // relays of one group share a subnet; empty for none
}

// ReadRelays reads a testnet's hosts.csv, in Mbit/s, or a table of a Tor
// consensus with the columns weight (kB/s), guard, exit and perhaps group.
func ReadRelays(path string) ([]Relay, error) {
	var relays []Relay
	flag := func(row *table.Row, column string) bool {
		value := row.OneOf(column, "1", "0", "yes", "no", "true", "false")
		return value == "1" || value == "yes" || value == "true"
	}
	err := table.Read(path, func(row *table.Row) {
		switch {
		case len(relays) == maxIdentities:
			row.Failf("over %d relays", maxIdentities)
		case !row.Has("mbit"):
			r := Relay{Capacity: row.Number("weight", 0, 1e9), Unit: 8000, Entry: flag(row, "guard"), Exit: flag(row, "exit")}
			if row.Has("group") {
				r.Group = row.Folded("group")
			}
			relays = append(relays, r)
		case row.OneOf("kind", "authority", "relay", "client", "destination") == "relay":
			relays = append(relays, Relay{
				Name: row.Text("name"), Capacity: row.Number("mbit", leastMbit, mostMbit), Unit: 1e6,
				Entry: flag(row, "entry"), Exit: flag(row, "exit"),
			})
		}
	})
	if err == nil && len(relays) == 0 {
		err = fmt.Errorf("%s: no relays", path)
	}
	return relays, err
}
