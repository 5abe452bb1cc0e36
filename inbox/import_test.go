//go:build unix

package inbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"lanternpost/inbox/internal/postgres"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// postgresInbox is the folder of an earlier release's inbox, and a server with its databases.
type postgresInbox struct {
	t      *testing.T
	dir    string
	beside fs.FS
	server *pgtest.Server
	names  []string // of its databases
}

func newPostgresInbox(t *testing.T, dir string, beside fs.FS, dumps ...string) *postgresInbox {
	p := &postgresInbox{t: t, dir: dir, beside: beside, server: pgtest.Start(t)}
	for i, dump := range dumps {
		p.names = append(p.names, fmt.Sprint("tips", i+1))
		p.server.SQL("create database " + p.names[i])
		p.sql(p.names[i], string(must(fs.ReadFile(beside, dump))))
	}
	if !exists(dir, keyFile) {
		check(keys.FromSeed([32]byte{1}).Save(filepath.Join(dir, keyFile)))
	}
	p.name(p.names, p.server)
	return p
}

// postgresOfFormat6 has twelve sources. Each has sent "1", which was acknowledged and answered, and after the earlier dumps "2".
// The first has also sent a file. Commit cc7f4c5d's has one database, and 81d37841's has two and a roll.
func postgresOfFormat6(t *testing.T, release, age string) *postgresInbox {
	dir, beside := t.TempDir(), must(fs.Sub(unzipped(t, "postgres-6"), release))
	check(os.CopyFS(dir, must(fs.Sub(beside, "folder"))))
	return newPostgresInbox(t, dir, beside, must(fs.Glob(beside, age+"-*.sql"))...)
}

func (p *postgresInbox) sql(database, statements string) {
	conn := must(pgx.Connect(p.t.Context(), pgtest.URL(database, p.server)+"&application_name=test"))
	must(conn.Exec(p.t.Context(), statements))
	check(conn.Close(p.t.Context()))
}

// name writes settings with these databases.
func (p *postgresInbox) name(databases []string, hosts ...*pgtest.Server) {
	var urls []string
	for _, name := range databases {
		urls = append(urls, pgtest.URL(name, hosts...)+"&standby=none&pool_max_conns=8")
	}
	p.write(ConfigFile, fmt.Sprintf("address = 'inbox.test:1'\npostgres = %s\nmore_postgres = %s\n", quote(urls[0]), quote(append([]string{}, urls[1:]...))))
}

func (p *postgresInbox) write(name, text string) {
	check(os.WriteFile(filepath.Join(p.dir, name), []byte(text), 0o600))
}

// wantRefusal also wants the folder to be as it was.
func (p *postgresInbox) wantRefusal(options ImportOptions, words string) {
	p.t.Helper()
	if err := Import(p.t.Context(), p.dir, options); err == nil || !strings.Contains(err.Error(), words) {
		p.t.Fatalf("got %v, want %q", err, words)
	} else if parts, _ := partsOfStore(filepath.Join(p.dir, storeDir)); len(parts) > 0 || exists(p.dir, PostgresConfigFile) {
		p.t.Fatalf("a refusal has left %v", parts)
	}
}

// imported returns the new settings.
func (p *postgresInbox) imported(options ImportOptions) Config {
	p.t.Helper()
	const written = "select pg_snapshot_xmax(pg_current_snapshot())"
	before := p.server.SQL(written)
	if err := Import(p.t.Context(), p.dir, options); err != nil {
		p.t.Fatal(err)
	} else if p.server.SQL(written) != before {
		p.t.Error("the import has written to the server")
	}
	return settingsIn(p.dir)
}

func TestAPostgresStoreWithoutSealsOpensWhole(t *testing.T) {
	t.Parallel()
	imported := func(format int) func() (kv.DB, error) {
		c := newPostgresInbox(t, t.TempDir(), oldStores(t, format), "postgres.sql").imported(ImportOptions{})
		return func() (kv.DB, error) { return c.openShard(0) }
	}
	checkFormat1(t, "postgres.txt", imported(1))
	checkFormat2(t, "postgres.json", imported(2))
}

// With two databases, the source that has only had word of a file is in the first.
func TestAPostgresInboxOfFormat3Or5OpensWhole(t *testing.T) {
	t.Parallel()
	for _, format := range []int{3, 5} {
		for kind, dumps := range map[string][]string{"postgres": {"postgres.sql"}, "sharded": {"postgres.sql", "second/postgres.sql"}} {
			t.Run(fmt.Sprint(format, kind), func(t *testing.T) {
				dir, beside := oldInbox(t, format, kind)
				checkOldInbox(t, newPostgresInbox(t, dir, beside, dumps...).imported(ImportOptions{}), beside)
			})
		}
	}
}

type notesOfFormat6 struct {
	Written  time.Time
	States   []string
	Messages []Message
	Bytes    int64
}

func (p *postgresInbox) start(options ImportOptions) (r *rig, old notesOfFormat6) {
	check(json.Unmarshal(must(fs.ReadFile(p.beside, "notes.json")), &old))
	c := p.imported(options)
	identity, _, err := c.identity()
	r = &rig{t: p.t, ctx: testkit.Context(p.t), config: c, identity: must(identity, err)}
	(&peerRig{rig: r}).run()
	if options.WentBack {
		r.wantHeld(WentBack)
		check(r.resumeAs(WentBackSendReplies))
	} else {
		r.wantHeld(Imported)
		check(r.resumeAs(Latest))
	}
	return r, old
}

func TestSourcesAndConsumersCarryOnAcrossAnImport(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"cc7f4c5d", "81d37841"} {
		t.Run(release, func(t *testing.T) {
			r, old := postgresOfFormat6(t, release, "latest").start(ImportOptions{})
			held := map[MessageID]Message{}
			for _, m := range r.all() {
				held[m.ID] = m
			}
			for _, m := range old.Messages {
				if r.wantSameJSON("message", held[m.ID], m); m.Attachment != nil && !bytes.Equal(must(io.ReadAll(must(r.OpenAttachment(r.ctx, m.Ref)))), bytes.Repeat([]byte("plan "), 14_000)) {
					t.Error("the file has changed")
				}
			}
			if status := must(r.Status(r.ctx)); len(held) != len(old.Messages) || status.Bytes-status.Remembered != old.Bytes {
				t.Errorf("%d messages of %d bytes became %d, and %+v", len(old.Messages), old.Bytes, len(held), status)
			}
			for _, state := range old.States {
				source := r.resume(must(message.ParseState(state)))
				if err := r.send(source, "3"); err != nil || string(must(source.Receive(r.ctx)).Body) != "thanks" {
					t.Fatalf("a source got %v", err)
				}
			}
			unread := map[string]int{}
			for page := must(r.Next(r.ctx, "desk", Step{})); len(page) > 0; page = must(r.Next(r.ctx, "desk", Step{Ack: Refs(page)})) {
				for _, m := range page {
					unread[string(m.Body)]++
				}
			}
			if got := fmt.Sprint(unread); got != "map[:1 2:12 3:12]" {
				t.Errorf("the consumer was given %s", got)
			}
		})
	}
}

func TestAnInboxThatNamesPostgresSaysHowToLeaveIt(t *testing.T) {
	t.Parallel()
	p := &postgresInbox{t: t, dir: t.TempDir()}
	p.write(ConfigFile, "postgres = 'postgres:///tips'")
	_, loading := LoadConfig(filepath.Join(p.dir, ConfigFile))
	_, opening := Open(t.Context(), Config{Dir: p.dir, Postgres: "postgres:///tips"})
	if !errors.Is(loading, errPostgres) || !errors.Is(opening, errPostgres) || exists(p.dir, storeDir) {
		t.Errorf("got %v and %v", loading, opening)
	}
	p.wantRefusal(ImportOptions{}, "identity.key is missing")
	p.write(ConfigFile, "postgres = ''")
	p.wantRefusal(ImportOptions{}, "names no PostgreSQL database")
}

func TestImportRefusesWrongDatabasesAndKeys(t *testing.T) {
	t.Parallel()
	p, anyway := postgresOfFormat6(t, "81d37841", "latest"), ImportOptions{WentBack: true}
	p.server.SQL("create database emptied template tips2")
	p.sql("emptied", "delete from lanternpost_data")
	for list, words := range map[string]string{
		"tips2 tips1": "was made as database 2 of 2", "tips1": "was made as database 1 of 2", "tips1 tips2 tips2": "was made as database 1 of 2",
		"tips1 postgres": "database 2: the database holds no store", "tips1 emptied": "database 2: the database holds no store", "tips1 misspelt": "no host of the URL answers",
	} {
		p.name(strings.Fields(list), p.server)
		p.wantRefusal(anyway, words)
	}
	p.name(p.names, p.server)
	own := string(must(os.ReadFile(filepath.Join(p.dir, storeKeyFile))))
	p.write(storeKeyFile, string(must(os.ReadFile(filepath.Join(p.dir, keyFile)))))
	p.wantRefusal(anyway, postgres.ErrSeal.Error())
	p.write(storeKeyFile, own)
	p.sql("tips2", "update lanternpost_data set value = value || 'x' where key >= 'd' and key < 'e'")
	p.wantRefusal(anyway, "a row of table 'd' does not open")
}

func TestImportRefusesWhileAProcessRunsOrTheFolderHasAStore(t *testing.T) {
	t.Parallel()
	p := postgresOfFormat6(t, "cc7f4c5d", "latest")
	process := must(pgx.Connect(t.Context(), pgtest.URL("tips1", p.server)))
	p.wantRefusal(ImportOptions{WentBack: true}, postgres.ErrRunning.Error())
	check(process.Close(t.Context()))
	check(os.Remove(filepath.Join(p.dir, keyFile))) // as in the folder of a program that sets Config.Identity
	p.imported(ImportOptions{})

	check(os.Rename(filepath.Join(p.dir, PostgresConfigFile), filepath.Join(p.dir, ConfigFile)))
	if err := Import(t.Context(), p.dir, ImportOptions{}); !errors.Is(err, ErrHasStore) {
		t.Errorf("a second import gave %v", err)
	}
}

func TestImportRefusesADatabaseThatLacksAFoldersLastCommit(t *testing.T) {
	t.Parallel()
	postgresOfFormat6(t, "cc7f4c5d", "earlier").wantRefusal(ImportOptions{}, "a folder has noted a commit")
	p := postgresOfFormat6(t, "81d37841", "earlier")
	p.write("primary-1.json", "{")
	p.wantRefusal(ImportOptions{}, "primary-1.json is damaged")
	p.write("primary-1.json", "{}") // a killed process has noted it only in its slot
	p.wantRefusal(ImportOptions{}, "database 1: "+postgres.ErrBehind.Error())
	r, old := p.start(ImportOptions{WentBack: true})
	if err := r.send(r.resume(must(message.ParseState(old.States[1]))), "3"); !errors.Is(err, message.ErrLost) {
		t.Errorf("a source whose message is lost got %v", err)
	}
}

func TestImportAsksTheFolderOfEveryProcessOnTheRoll(t *testing.T) {
	t.Parallel()
	p, knowing := postgresOfFormat6(t, "81d37841", "earlier"), t.TempDir()
	check(os.CopyFS(knowing, os.DirFS(p.dir)))
	for _, name := range must(filepath.Glob(filepath.Join(p.dir, "primary-*"))) {
		check(os.Remove(name))
	}
	p.sql("tips1", "insert into lanternpost_roll values ('second.test:1', current_date)")
	p.wantRefusal(ImportOptions{}, "for each of inbox.test:1, second.test:1")
	options := ImportOptions{Folders: map[string]string{"inbox.test:1": p.dir}}
	p.wantRefusal(options, "for each of second.test:1")
	options.Folders["second.test:1"] = filepath.Join(knowing, "misspelt")
	p.wantRefusal(options, "misspelt")
	options.Folders["second.test:1"] = knowing
	p.wantRefusal(options, "a folder has noted a commit")
	delete(options.Folders, "second.test:1")
	options.Gone = []string{"second.test:1"}
	p.imported(options)
}

func TestImportKeepsARefusalUntilARestoreHasBeenAccepted(t *testing.T) {
	t.Parallel()
	p := postgresOfFormat6(t, "cc7f4c5d", "latest")
	cluster := p.server.SQL("select system_identifier from pg_control_system()")
	note := func(fields string) { p.write("primary-1.json", fmt.Sprintf(`{%q: {%s}}`, cluster, fields)) }
	record := func(fields string) { p.sql("tips1", fmt.Sprintf("update lanternpost_run set record = '{%s}'", fields)) }
	record(`"Refused": ` + cluster)
	p.wantRefusal(ImportOptions{}, "already refused")
	record("")
	for _, fields := range []string{`"Reached": 1000000`, `"Refused": "00000001"`} {
		note(fields)
		p.wantRefusal(ImportOptions{}, "already refused")
	}
	record(`"Accepted": 1`)
	p.imported(ImportOptions{})
}

// The folder knows nothing, so only the standby can tell.
func TestImportRefusesAPrimaryThatIsBehindItsStandby(t *testing.T) {
	t.Parallel()
	p := newPostgresInbox(t, t.TempDir(), oldStores(t, 2), "postgres.sql")
	standby := p.server.Standby()
	p.name(p.names, standby, p.server)
	p.server.Stop()
	putBack := p.server.Snapshot()
	p.wantRefusal(ImportOptions{}, "no host of the URL answers as a primary")
	p.server.Resume()
	p.server.SQL("create table later as select generate_series(1, 200000)")
	p.server.Stop()
	putBack()
	p.server.Resume()
	p.wantRefusal(ImportOptions{}, postgres.ErrBehind.Error())

	standby.Stop()
	testkit.Eventually(t, "its session to end", func() bool { return p.server.SQL("select count(*) from pg_stat_replication") == "0" })
	p.wantRefusal(ImportOptions{}, "cannot be asked")
	p.imported(ImportOptions{Gone: []string{filepath.Dir(standby.Socket())}})
}

// A primary on an old disk can pass a standby's place in the log, and its transaction IDs, with other writes.
func TestImportLooksForEachCommitThatAStandbyOrAnotherFolderHas(t *testing.T) {
	t.Parallel()
	p, other := postgresOfFormat6(t, "cc7f4c5d", "latest"), &postgresInbox{dir: t.TempDir()}
	cluster, options := p.server.SQL("select system_identifier from pg_control_system()"), ImportOptions{Folders: map[string]string{"other.test:1": other.dir}}
	note := func(transaction int) {
		other.write("primary-1.json", fmt.Sprintf(`{%q: {"Confirmed": {"Started": 1, "Transaction": %d}}}`, cluster, transaction))
	}
	other.write(ConfigFile, "")
	note(1_000_000)
	p.wantRefusal(options, "a folder has noted a commit")
	note(3) // which was given up when the dump was loaded

	const stamp = `'\x007000000000000000'`
	p.sql("tips1", "insert into lanternpost_data values ("+stamp+", xid8send(pg_current_xact_id()))")
	p.name(p.names, p.server, p.pausedStandby())
	p.sql("tips1", "delete from lanternpost_data where key = "+stamp)
	p.wantRefusal(options, "is further on")
	p.name(p.names, p.server)
	p.imported(options)
}

func (p *postgresInbox) pausedStandby() *pgtest.Server {
	standby := p.server.Standby()
	standby.SQL("select pg_wal_replay_pause()")
	testkit.Eventually(p.t, "a pause", func() bool { return standby.SQL("select pg_get_wal_replay_pause_state()") == "paused" })
	return standby
}

func TestImportReadsThePrimaryThatWasPromotedLast(t *testing.T) {
	t.Parallel()
	p := postgresOfFormat6(t, "cc7f4c5d", "latest")
	former := p.server
	stranger := pgtest.Start(t)
	stranger.SQL("create database tips1")
	p.name(p.names, former, stranger)
	p.wantRefusal(ImportOptions{}, "is no standby of")
	promoted := former.Standby()
	promoted.Promote()
	p.sql("tips1", "set synchronous_commit = off; delete from lanternpost_data")
	p.server = promoted
	p.name(p.names, former, p.server)
	p.imported(ImportOptions{})
}

func TestImportTakesADamagedPieceFromAnotherHostOrLeavesItOut(t *testing.T) {
	t.Parallel()
	for _, withSoundHost := range []bool{true, false} {
		p := postgresOfFormat6(t, "cc7f4c5d", "latest")
		if withSoundHost {
			p.name(p.names, p.server, p.pausedStandby())
		}
		p.sql("tips1", `update lanternpost_data set value = value || 'x' where key >= 'l' and key < 'm' and substring(key from 25) = '\x01'`)
		r, old := p.start(ImportOptions{})
		for _, m := range old.Messages {
			if m.Attachment == nil {
				continue
			} else if _, err := io.ReadAll(must(r.OpenAttachment(r.ctx, m.Ref))); (err == nil) != withSoundHost {
				t.Errorf("with a sound host: %t, reading the file gave %v", withSoundHost, err)
			}
		}
		if len(r.all()) != len(old.Messages) {
			t.Error("other messages are missing")
		}
	}
}
