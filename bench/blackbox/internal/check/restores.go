package check

import (
	"time"

	"lanternpost/internal/lab/journal"
)

// service checks that one who follows the manual's steps acts on each message once, whatever is restored.
func (v Verdict) service(events []journal.Event) {
	type message struct {
		stream string
		version
	}
	ids, named, inboxes := map[message]string{}, map[[2]string]message{}, map[string]inbox{}
	for _, e := range events {
		switch {
		case e.Kind == journal.DiskLost:
			inboxes[e.Host] = inbox{diskLost: e.Time}
		case e.Kind == journal.Trimmed && inboxes[e.Host].keptDiskSince(e.Began):
			v.broke(Skipped, e, "a trim deleted the message at %d, which the service was never given", e.Cursor)
		case e.Kind == journal.Read && e.Key != "":
			m, id := message{e.Stream, version{place{e.Number, e.Name}, e.Digest}}, [2]string{e.Host, e.Key}
			if other, used := named[id]; used && other != m {
				v.broke(Skipped, e, "%v has the ID of %v", m.version, other.version)
			} else if used {
				v.Counts["repeats known by their IDs"]++
			} else if ids[m] != "" {
				v.broke(Duplicate, e, "the service acted on %v as %s and as %s", m.version, ids[m], e.Key)
			}
			ids[m], named[id] = e.Key, m
		}
	}
}

// uploads is what became of one stream's files.
type uploads struct {
	inbox     string
	sent      map[version]time.Time // when each message and file first was
	receipts  map[version]journal.Event
	read      map[version]bool
	told      []journal.Event
	savedSent time.Time // when that with the latest receipt was first sent
}

// files checks that a source which has gone on with its inbox's last disk was told of as many lost files as are gone.
func (v Verdict) files(events []journal.Event) {
	streams, disks := map[string]*uploads{}, map[string]inbox{}
	for _, e := range events {
		if e.Kind == journal.DiskLost {
			disks[e.Host] = inbox{diskLost: e.Time}
		}
		if e.Kind == journal.Opened && streams[e.Stream] == nil {
			streams[e.Stream] = &uploads{inbox: e.Peer, sent: map[version]time.Time{}, receipts: map[version]journal.Event{}, read: map[version]bool{}}
		}
		if u := streams[e.Stream]; u != nil {
			u.apply(e)
		}
	}
	for _, u := range streams {
		if disks[u.inbox].keptDiskSince(u.savedSent) {
			v.settleFiles(u, disks)
		}
	}
}

func (u *uploads) apply(e journal.Event) {
	switch content := (version{place{e.Number, e.Name}, e.Digest}); {
	case e.Kind == journal.Sent && u.sent[content].IsZero():
		u.sent[content] = e.Time
	case e.Kind == journal.Saved:
		u.savedSent = u.sent[content]
		if e.Name != "" {
			u.receipts[content] = e
		}
	case e.Kind == journal.Read:
		u.read[content] = true
	case e.Kind == journal.ToldLost:
		u.told = append(u.told, e)
	}
}

// settleFiles counts from each lost file on, since a source cannot be told of a loss before it has the receipt.
func (v Verdict) settleFiles(u *uploads, disks map[string]inbox) {
	var gone []journal.Event
	for file, receipt := range u.receipts {
		if !u.read[file] && !disks[u.inbox].keptDiskSince(u.sent[file]) && disks[receipt.Host].keptDiskSince(u.sent[file]) {
			gone = append(gone, receipt)
		}
	}
	for _, receipt := range gone {
		var lost, told uint64
		for _, other := range gone {
			if !other.Time.Before(receipt.Time) {
				lost++
			}
		}
		for _, e := range u.told {
			if !e.Time.Before(receipt.Time) {
				told += uint64(e.Files)
			}
		}
		if told < lost {
			v.broke(SilentLoss, receipt, "%d files are gone from %s on, and their source was told of %d", lost, receipt.Name, told)
			return
		}
	}
}
