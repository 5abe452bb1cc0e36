package procfs

import (
	"slices"
	"strconv"
	"strings"
)

// Packets counts what one interface has sent and received.
type Packets struct{ Out, In int64 }

// Since returns what was counted after an earlier reading.
func (p Packets) Since(before Packets) Packets { return Packets{p.Out - before.Out, p.In - before.In} }

// Network is the machine's packet counters.
type Network struct {
	Packets map[string]Packets // by interface
	// Drops are named by where they happened: "sockets", "ip", "backlog" or an interface, and then the way.
	Drops map[string]int64
}

// ReadNetwork reads the counters. Drops at UDP sockets on the given ports are also counted apart, as "relay sockets in".
func ReadNetwork(relayPorts []uint16) Network { return parseNetwork(Read, relayPorts) }

func parseInterfaces(read func(string) string) Network {
	n := Network{map[string]Packets{}, map[string]int64{}}
	for line := range strings.Lines(read("/proc/net/dev")) {
		name, counters, _ := strings.Cut(strings.TrimSpace(line), ":")
		if f := strings.Fields(counters); len(f) >= 13 {
			n.Packets[name] = Packets{In: number(f[1], 10), Out: number(f[9], 10)}
			n.Drops[name+" in"], n.Drops[name+" out"] = number(f[2], 10)+number(f[3], 10), number(f[10], 10)+number(f[11], 10)
		}
	}
	return n
}

func parseNetwork(read func(string) string, relayPorts []uint16) Network {
	n := parseInterfaces(read)
	snmp := read("/proc/net/snmp")
	n.Drops["sockets in"], n.Drops["sockets out"] = snmpCounter(snmp, "Udp:", "RcvbufErrors"), snmpCounter(snmp, "Udp:", "SndbufErrors")
	n.Drops["ip in"], n.Drops["ip out"] = snmpCounter(snmp, "Ip:", "InDiscards"), snmpCounter(snmp, "Ip:", "OutDiscards")
	for line := range strings.Lines(read("/proc/net/softnet_stat")) {
		if f := strings.Fields(line); len(f) > 1 {
			n.Drops["backlog in"] += number(f[1], 16)
		}
	}
	for line := range strings.Lines(read("/proc/net/udp") + read("/proc/net/udp6")) {
		if f := strings.Fields(line); len(f) == 13 {
			_, port, _ := strings.Cut(f[1], ":")
			if slices.Contains(relayPorts, uint16(number(port, 16))) {
				n.Drops["relay sockets in"] += number(f[12], 10)
			}
		}
	}
	return n
}

// Since returns what was counted after an earlier reading, without the places that dropped nothing.
func (n Network) Since(before Network) Network {
	change := Network{map[string]Packets{}, map[string]int64{}}
	for name, p := range n.Packets {
		change.Packets[name] = p.Since(before.Packets[name])
	}
	for place, drops := range n.Drops {
		if drops > before.Drops[place] {
			change.Drops[place] = drops - before.Drops[place]
		}
	}
	return change
}

// snmpCounter reads a table in which each protocol has a line of names, and then one of values.
func snmpCounter(table, protocol, name string) int64 {
	column := -1
	for line := range strings.Lines(table) {
		switch f := strings.Fields(line); {
		case len(f) == 0 || f[0] != protocol:
		case column < 0:
			column = slices.Index(f, name)
		case column < len(f):
			return number(f[column], 10)
		}
	}
	return 0
}

func number(text string, base int) int64 {
	n, _ := strconv.ParseInt(text, base, 64)
	return n
}
