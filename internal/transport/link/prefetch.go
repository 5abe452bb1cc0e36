package link

import (
	"os"
	"strings"

	"lanternpost/internal/base/prefetch"
	"lanternpost/internal/transport/udp"
)

var prefetching = strings.Contains(os.Getenv("X"), "pf")

// prefetch overlaps the cache misses that a batch's packets would otherwise meet one by one.
func (e *Endpoint) prefetch(batch []udp.Datagram) {
	links := make([]*Link, 0, batchSize)
	for _, d := range batch {
		if len(d.Data) < prefixSize {
			continue
		}
		if l := e.byID[be.Uint32(d.Data[1:])]; l != nil {
			prefetch.Value(l)
			links = append(links, l)
		}
	}
	for _, l := range links {
		l.in.key.Prefetch()
		l.out.key.Prefetch()
		prefetch.Value(&l.aliases.known[0])
		prefetch.Value(&l.aliases.known[min(len(l.aliases.known)-1, formerAliases)])
		prefetch.Dynamic(&l.Owner, 128)
		for i := range min(l.repair.flight.Len(), 4) {
			prefetch.Value(l.repair.flight.At(i))
		}
	}
	for _, l := range links {
		for i := range min(l.repair.flight.Len(), 4) {
			if c := l.repair.flight.At(i).cells.Front(); c != nil {
				prefetch.Value(&c.Circuit)
			}
		}
	}
}
