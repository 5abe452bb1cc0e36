package postgres

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lanternpost/inbox/internal/pause"
)

// terms are those of one comparison.
type terms struct {
	patient bool     // with hosts that are slow to answer, even if the run has a verdict
	gone    []string // hosts and processes that the operator excuses
	accept  bool     // the operator accepts a restore
	dry     bool     // no verdict is written
}

// compare holds the present primary against the URL's other hosts, and records the verdict.
func (l *lineage) compare(ctx context.Context, t terms) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 4*l.finder.config.ConnectTimeout)
	defer cancel()
	conn, err := l.finder.connect(ctx, func(*pgx.ConnConfig) {})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	primary, clusters := nameOf(l.finder.chosen.Load().way), l.memory.recall()
	before, err := progressOf(ctx, conn)
	if err != nil {
		return err
	}
	stored, err := readRecord(ctx, conn)
	if err != nil {
		return err
	}
	known := clusters[before.Cluster].with(knowledge{Accepted: stored.Accepted})
	if t.accept {
		known = knowledge{Accepted: max(time.Now().UnixMicro(), known.Accepted+1)}
	}
	l.memory.add(before.Cluster, knowledge{Accepted: known.Accepted})
	defer func() {
		if errors.Is(err, errOldDisk) && !t.accept {
			known.Sign = l.memory.recall()[before.Cluster].Sign
			err = errors.Join(err, stored.publishRefusal(ctx, conn, known, before.run))
		}
	}()
	if err := l.vet(ctx, conn, known, before); err != nil {
		return err
	}
	listed, err := rosterOf(ctx, conn)
	if err != nil {
		return err
	}

	found := stored.Verdict
	if found.Run != before.run && known.Verdict.Run == before.run {
		found = known.Verdict
	}
	judged, excused := found.Run == before.run, t.gone
	if judged {
		excused = found.Gone
	} else if before.promoted && found.Run.Cluster == before.Cluster && found.Run.Timeline < before.Timeline {
		excused = append(excused, found.Primary) // to promote a standby is to name its primary as gone
	}
	patience := l.finder.config.ConnectTimeout
	if judged && !t.patient {
		patience = rivalWait
	}
	var others []other
	if !l.alone {
		others = askOthers(ctx, l.finder.config, patience, []string{primary}, before)
	}
	after, err := progressOf(ctx, conn) // last, so that no healthy standby is past it
	if err != nil {
		return err
	}
	for i, o := range others {
		switch {
		case o.held <= after.written && o.next <= after.next:
		case o.timeline < after.Timeline: // it may be a former primary, with commits that nobody was told of
			others[i].replays, others[i].restrained = false, false
		default:
			l.memory.add(after.Cluster, knowledge{Accepted: known.Accepted, Reached: o.next}) // which a promoted standby must have too
			return l.refuse(known, after.run, "the standby at "+o.name+" is further on")
		}
	}
	if t.accept {
		stored = record{Verdict: stored.Verdict, Accepted: known.Accepted}
		if err := changeRecord(ctx, conn, func(r *record) { *r = stored }); err != nil {
			return err
		} else if _, err := conn.Exec(ctx, endEnlisted); err != nil { // or they would go on noting commits under a number that is void
			return err
		}
	}
	if err := listed.check(others); err != nil && !l.alone {
		return err
	}
	gone, err := await(others, judged, excused, listed.connected)
	if err != nil {
		return err
	} else if stored.refuses(known, before.run) {
		return l.refuse(known, before.run, stored.Sign)
	}
	reached := verdict{before.run, primary, gone, unproven(others, judged, found), startsOf(others), found.Unheard, found.Until}
	if !judged {
		if reached.Unheard, reached.Until, err = found.witnessesNeeded(ctx, conn, before, others); err != nil {
			return err
		}
	}
	waitIsOver := t.accept || reached.Until != 0 && after.now >= reached.Until
	heard := func(process string) bool {
		return waitIsOver || process == l.process || slices.Contains(t.gone, process)
	}
	if reached.Unheard = without(reached.Unheard, heard); t.dry {
		return awaitProcesses(reached)
	}
	if judged {
		reached.Primary = found.Primary // another process's URL may spell it otherwise
	}
	if !reflect.DeepEqual(reached, stored.Verdict) || stored.Accepted != known.Accepted {
		err := changeRecord(ctx, conn, func(r *record) {
			if r.Verdict.Run == reached.Run { // others may have been heard meanwhile
				reached.Unheard = without(r.Verdict.Unheard, heard)
			}
			if r.Verdict = reached; r.Accepted < known.Accepted {
				*r = record{Verdict: reached, Accepted: known.Accepted}
			}
		})
		// A server whose disk is full can still be read. Other processes then compare it for themselves.
		if err != nil && (t.gone != nil || !hasCode(err, diskFull)) {
			return err
		}
	}
	if reached.Unheard != nil && t.gone != nil { // the operator's word is kept, and those that run will soon be heard
		return nil
	} else if err := awaitProcesses(reached); err != nil {
		return err
	} else if err := l.enrol(ctx, conn); err != nil && !hasCode(err, diskFull) {
		return err
	}
	l.memory.add(before.Cluster, knowledge{Accepted: known.Accepted, Verdict: reached})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.covered, l.doubted, l.reported = before, slices.Concat(reached.Gone, reached.Unproven), ""
	return nil
}

// settle is compare, but gives the standbys time to connect.
func (l *lineage) settle(ctx context.Context, t terms) error {
	for began := time.Now(); ; {
		if err := l.compare(ctx, t); !errors.Is(err, errAwaited) || time.Since(began) > standbyPatience || !pause.For(ctx, standbyPause) {
			return err
		}
	}
}

// await says which hosts stand in the way of a run, or else returns those that remain excused.
// Before its verdict, each must share the primary's history. Afterwards, none that may not must be able to confirm a commit.
func await(others []other, judged bool, excused []string, connected int) (gone []string, _ error) {
	var reasons, absent, silent []string
	anyReplays := slices.ContainsFunc(others, func(o other) bool { return o.replays })
	anySyncs := slices.ContainsFunc(others, func(o other) bool { return o.receives && !o.unsynced })
	for _, o := range others {
		if o.receives {
			connected--
		}
		isExcused := slices.Contains(excused, o.name) && !o.informed
		switch {
		case o.confirmsUnsynced() && !anySyncs:
			reasons = append(reasons, o.name+" runs with fsync off, so a power cut would lose what it has confirmed; turn that on, or stop that standby")
		case o.agrees():
		case o.stuck() && (isExcused || !judged || !anyReplays):
			reasons = append(reasons, o.name+" receives the primary's log but does not replay it; if that lasts, the primary may be on older files, "+
				`so follow "A primary on an old disk" in docs/database.md, or else stop that standby or copy it anew`)
		case isExcused:
			if gone = append(gone, o.name); o.failure != nil {
				silent = append(silent, o.why())
			}
		case !judged:
			reasons, absent = append(reasons, o.why()), append(absent, o.name)
		}
	}
	if absent != nil {
		named := slices.Concat(absent, gone)
		reasons = append(reasons, fmt.Sprintf("start or mend each, or, if you are sure that the primary is on its latest disk, run `lanternpost inbox standby-gone %s`", strings.Join(named, " ")))
	} else if connected > 0 && silent != nil {
		reasons = append(reasons, "a standby that counts as gone may be confirming commits, but "+strings.Join(silent, ", and ")+"; let the inbox in there, or stop that standby")
	}
	if reasons != nil {
		return nil, fmt.Errorf("%w: %s", errAwaited, strings.Join(reasons, "; "))
	}
	return gone, nil
}

// Hindrance returns what the standbys, or the primary's disk, need of the operator. It records only a refusal, and reports no other failure.
func (d *DB) Hindrance(ctx context.Context) error {
	if err := d.lineage.compare(ctx, terms{dry: true, patient: true}); IsHindrance(err) {
		return err
	}
	return nil
}

// IsHindrance tells whether an error is one that Hindrance reports.
func IsHindrance(err error) bool {
	return errors.Is(err, errAwaited) || errors.Is(err, errOldDisk) || errors.Is(err, errLeftOut)
}

// Hosts returns those of the URL's hosts that have a name, with or without its port, unless the URL has standby=none.
func (d *DB) Hosts(name string) (names []string) {
	for _, h := range hostsOf(&d.finder.config.Config) {
		if !d.alone && (strings.EqualFold(name, h[0].Host) || strings.EqualFold(name, nameOf(h[0]))) {
			names = append(names, nameOf(h[0]))
		}
	}
	return names
}

// Excuse lets every process use the primary, until its next start, without some of the Hosts or of the Roll. It fails if other hosts are awaited too.
func (d *DB) Excuse(ctx context.Context, hosts []string) error {
	return d.lineage.settle(ctx, terms{gone: hosts})
}

// AcceptRestore makes every process forget how far the primary once was. It fails while a standby is further on.
// A Hindrance may remain.
func (d *DB) AcceptRestore(ctx context.Context) error {
	err := d.lineage.settle(ctx, terms{accept: true, patient: true})
	if errors.Is(err, errAwaited) || errors.Is(err, errLeftOut) {
		return nil
	}
	return err
}
