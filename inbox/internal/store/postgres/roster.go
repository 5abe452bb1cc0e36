package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

const askRoster = `select lower(current_setting('synchronous_standby_names')), lower(current_setting('cluster_name')),
		array(select slot_name::text from pg_get_replication_slots() where slot_type = 'physical' and not active),
		coalesce(array_agg(lower(application_name)), '{}'), coalesce(array_agg(standby), '{}')
	from (` + listSenders + `) senders`

var (
	errLeftOut = errors.New("the URL leaves out a standby, so a primary on an old disk could go unnoticed")

	standbyCount = regexp.MustCompile(`^\s*(any|first)?\s*\d+\s*\(`)
	standbyName  = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()"]+`)
)

// roster is what a primary knows of the standbys that can confirm its commits. It shows no addresses, so they are counted.
type roster struct {
	names     []string
	least     int // there are at least so many
	connected int
}

// namesIn returns those of a synchronous_standby_names that the server has accepted.
func namesIn(setting string) (names []string) {
	for _, name := range standbyName.FindAllString(standbyCount.ReplaceAllString(setting, ""), -1) {
		if name[0] == '"' {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		names = append(names, name)
	}
	return distinct(names)
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func rosterOf(ctx context.Context, conn *pgx.Conn) (r roster, _ error) {
	var setting, own string
	var idleSlots, clients, seen []string
	var isStandby []bool
	if err := conn.QueryRow(ctx, askRoster).Scan(&setting, &own, &idleSlots, &clients, &isStandby); err != nil {
		return r, err
	}
	named := namesIn(setting)
	for i, client := range clients {
		if slices.Contains(named, client) || isStandby[i] && slices.Contains(named, "*") {
			seen = append(seen, client)
		}
	}
	r.connected = len(seen)
	seen = distinct(append(seen, slices.DeleteFunc(idleSlots, func(slot string) bool { return slot == own || !slices.Contains(named, slot) })...))
	r.least = max(len(seen), len(named)-1, min(len(named), 1)) // one name may be the primary's, for when it is a standby
	r.names = distinct(append(seen, named...))
	return r, nil
}

// check refuses a URL whose other hosts are too few. A standby that has connected anew can count twice for a while, so that may pass.
func (r roster) check(others []other) error {
	hosts, servers := 0, map[int64]bool{}
	for _, o := range others {
		if !errors.Is(o.failure, errStranger) && (o.failure != nil || !servers[o.started]) {
			hosts, servers[o.started] = hosts+1, true
		}
	}
	if hosts >= max(r.least, r.connected) {
		return nil
	}
	err := fmt.Errorf("%w: the primary has at least %d (its names are %q), and the URL has hosts for %d; list every server in the URL, as in "+
		"postgres://inbox@db1,db2,db3/tips, and take any that is gone for good out of synchronous_standby_names", errLeftOut, max(r.least, r.connected), r.names, hosts)
	if hosts >= r.least {
		return fmt.Errorf("%w: %w", errAwaited, err)
	}
	return err
}
