package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/fault"
	"lanternpost/lab/pgtest"
	"lanternpost/lab/postgres"
	"lanternpost/lanterntest"
)

// operator does what docs/database.md says. Each database machine is a folder and a loopback address.
type operator struct {
	newsroom
	page, bin    string
	root, port   string
	url, address string
	stopInbox    func()
}

var machines = map[string]string{"db1": "127.0.0.11", "db2": "127.0.0.12", "db3": "127.0.0.13"}

func newOperator(t *testing.T) *operator {
	o := &operator{newsroom: newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}, page: manualPages(t)["docs/database.md"], bin: t.TempDir()}
	self := testkit.Must(os.Executable())
	o.check(os.Symlink(self, filepath.Join(o.bin, "lanternpost")))
	return o
}

var (
	codeBlock = regexp.MustCompile("(?ms)^ *```[a-z]*\n(.*?)^ *```")
	codeSpan  = regexp.MustCompile("`([^`\n]+)`")
)

// says returns the page's first block of code that holds a text, or else its first inline code that does.
func (o *operator) says(text string, kinds ...*regexp.Regexp) string {
	o.Helper()
	for _, kind := range append(kinds, codeBlock, codeSpan) {
		for _, match := range kind.FindAllStringSubmatch(o.page, -1) {
			if strings.Contains(match[1], text) {
				return match[1]
			}
		}
	}
	o.Fatalf("the page has no code with %q", text)
	return ""
}

// shell runs lines on the inbox's machine.
func (o *operator) shell(lines ...string) string {
	o.Helper()
	command := o.command()
	command.Path, command.Args = "/bin/sh", []string{"sh", "-c", strings.Join(lines, "\n")}
	command.Env = append(command.Env, "PATH="+o.bin+":"+os.Getenv(pgtest.Variable)+":"+os.Getenv("PATH"), "URL="+o.url)
	output, err := command.CombinedOutput()
	if err != nil {
		o.Fatalf("%s: %v\n%s", lines, err, output)
	}
	return strings.TrimSpace(string(output))
}

// commandOn runs lines as the server's user. Servers keep to their machine's address, and take little memory.
func (o *operator) commandOn(machine, lines string) []string {
	folder := filepath.Join(o.root, machine)
	return postgres.AsOwner("sh", "-c", fmt.Sprintf(`cd %[1]s; export HOME=%[1]s PGHOST=%[1]s PGPORT=%[2]s PATH=%[3]s:$PATH
		pg_ctl() { command pg_ctl -s -l log -o '-h %[4]s -k %[1]s -B 16MB' "$@"; }
		%[5]s`, folder, o.port, os.Getenv(pgtest.Variable), machines[machine], strings.ReplaceAll(lines, "/etc/tips", o.root)))
}

func (o *operator) on(machine, lines string) string {
	o.Helper()
	output, err := fault.Run(o.commandOn(machine, lines)...)
	o.check(err)
	return output
}

func here(command, input string) string { return command + " <<'END'\n" + input + "\nEND" }

const psql = "psql -XAtq -v ON_ERROR_STOP=1 postgres"

func (o *operator) sql(machine, statements string) string {
	o.Helper()
	return o.on(machine, here(psql, statements))
}

func (o *operator) makeMachines() {
	if os.Getenv(pgtest.Variable) == "" {
		o.Skip("set " + pgtest.Variable + " to PostgreSQL's bin folder")
	}
	o.root = testkit.Must(os.MkdirTemp("", "manual")) // another user must be able to reach it
	_, o.port, _ = net.SplitHostPort(testkit.ServerAddress())
	o.Cleanup(func() {
		for machine := range machines {
			o.lose(machine)
		}
		o.check(os.RemoveAll(o.root))
	})
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	certificate := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	certificate.Subject.CommonName = "db"
	for machine, address := range machines {
		o.check(postgres.Server{Data: filepath.Join(o.root, machine)}.Claim())
		certificate.IPAddresses = append(certificate.IPAddresses, net.ParseIP(address))
		certificate.DNSNames = append(certificate.DNSNames, address) // for libpq 14
	}
	for name, block := range map[string]*pem.Block{
		"server.crt": {Type: "CERTIFICATE", Bytes: testkit.Must(x509.CreateCertificate(rand.Reader, certificate, certificate, key.Public(), key))},
		"server.key": {Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))},
	} {
		o.on("db1", here("umask 077; cat >/etc/tips/"+name, string(pem.EncodeToMemory(block))))
	}
}

// lose ends a machine's server as a power cut would, if it runs.
func (o *operator) lose(machine string) {
	o.on(machine, "test ! -e data/postmaster.pid || pg_ctl -D data stop -m immediate")
}

func (o *operator) setUpPostgres() {
	o.makeMachines()
	o.on("db1", o.says("initdb")+" --no-sync && cp /etc/tips/server.* data")
	o.on("db1", here("cat >>data/postgresql.conf", o.says("listen_addresses")))
	o.on("db1", here("cat >>data/pg_hba.conf", o.says("hostssl")))
	o.on("db1", o.says("data start", codeSpan))
	o.sql("db1", o.says("create role"))
	o.copyPrimary("db2", "db1")
	o.copyPrimary("db3", "db1")
	o.url = o.shell(strings.NewReplacer("db1", machines["db1"]+":"+o.port, "db2", machines["db2"]+":"+o.port, "db3", machines["db3"]+":"+o.port,
		"/etc/tips", o.root).Replace(o.says("URL='")), `printf %s "$URL"`)
}

func (o *operator) copyPrimary(machine, primary string) {
	o.on(machine, strings.NewReplacer("db2", machine, "db1", machines[primary]).Replace(o.says("pg_basebackup")))
}

func (o *operator) copyAnew(machine, primary string) {
	o.lose(machine)
	o.on(machine, o.says("mv data"))
	testkit.Eventually(o, "the slot to be dropped", func() bool {
		_, err := fault.Run(o.commandOn(primary, here(psql, strings.ReplaceAll(o.says("pg_drop_replication_slot"), "db2", machine)))...)
		return err == nil
	})
	o.copyPrimary(machine, primary)
}

// promote returns the new primary.
func (o *operator) promote() string {
	var answers []string
	for _, number := range []string{"2", "3"} {
		var answer string
		testkit.Eventually(o, "a standby to answer", func() bool {
			answer, _ = fault.Run(o.commandOn("db"+number, here(psql, o.says("pg_last_wal_receive_lsn")))...)
			return answer != ""
		})
		answers = append(answers, "ANSWER"+number, answer)
	}
	chosen, other := "db3", "db2"
	if o.sql("db2", strings.NewReplacer(answers...).Replace(o.says("ANSWER2"))) == "t" {
		chosen, other = other, chosen
	}
	o.on(other, o.says("data stop"))
	o.on(chosen, o.says("data promote"))
	o.copyAnew(other, chosen)
	return chosen
}

// holdBack stops a standby from getting any more of the log.
func (o *operator) holdBack(machine string) (kill func()) {
	var pid int
	testkit.Eventually(o, "the standby to follow", func() bool {
		pid, _ = strconv.Atoi(o.sql(machine, "select pid from pg_stat_wal_receiver where status = 'streaming'"))
		return pid != 0
	})
	o.check(syscall.Kill(pid, syscall.SIGSTOP))
	killed := false
	kill = func() {
		if !killed {
			killed = true
			o.check(syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	o.Cleanup(kill)
	return kill
}

func (o *operator) makeInbox() {
	o.address = o.shell(fmt.Sprintf(`lanternpost inbox --dir tips init --address %s --api %s --postgres "$URL"`, testkit.ServerAddress(), testkit.ServerAddress()))
	o.startInbox()
}

func (o *operator) startInbox() {
	o.stopInbox = o.start("inbox", "run")
	o.awaitBytes(0)
}

func (o *operator) send(text string) {
	o.Helper()
	o.run("Saved", "send", "--to", o.address, text)
}

func (o *operator) wantTexts(want string) {
	o.Helper()
	remote := testkit.Must(inbox.Connect(testkit.Must(inbox.LoadConfig(filepath.Join(o.dir, "tips", inbox.ConfigFile)))))
	defer remote.Close()
	var texts []string
	o.awaitBytes(0)
	for _, m := range testkit.Must(remote.Next(o.Context(), "test", inbox.Step{})) {
		texts = append(texts, string(m.Body))
	}
	if got := strings.Join(texts, " "); got != want {
		o.Fatalf("the inbox holds %q, and should hold %q", got, want)
	}
}

func (o *operator) rotateKey() {
	o.stopInbox()
	advice := o.shell(regexp.MustCompile("`(lanternpost inbox rotate-key)`").FindStringSubmatch(manualPages(o.T)["docs/inbox.md"])[1])
	if !strings.Contains(advice, "whole folder") {
		o.Errorf("rotate-key does not ask for a copy of the whole folder: %s", advice)
	}
	o.startInbox()
}

func (o *operator) backUpPostgres() { o.shell(o.says("export PG"), o.says("pg_dump")) }

func (o *operator) restorePostgres() {
	o.stopInbox()
	o.shell(o.says("export PG"), o.says("pg_restore"))
	o.startInbox()
}

func TestTheManualsStepsForPostgresLoseNothing(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.setUpPostgres()
	o.makeInbox()
	o.send("one")

	// An archiver is no standby, and a standby can be copied anew.
	command := o.commandOn("db1", "mkdir archive; exec pg_receivewal --synchronous -D archive")
	archiver := testkit.Must(fault.Spawn(exec.Command(command[0], command[1:]...), filepath.Join(o.dir, "archiver.log"), func(error) {}))
	defer archiver.End(syscall.SIGKILL)
	var counts string
	testkit.Eventually(t, "the archiver to follow", func() bool {
		counts = o.sql("db1", "select sync_priority > 0 from pg_stat_replication where application_name = 'pg_receivewal' and flush_lsn is not null")
		return counts != ""
	})
	if counts != "f" {
		t.Error("commits may be confirmed by an archiver")
	}
	o.copyAnew("db3", "db1")
	o.send("two")

	// db3 alone confirms a message. The primary is lost, and both standbys restart.
	release := o.holdBack("db2")
	o.send("three")
	o.lose("db1")
	release()
	for _, standby := range []string{"db2", "db3"} {
		o.lose(standby)
		o.on(standby, o.says("data start", codeSpan))
	}
	primary := o.promote()
	o.wantTexts("one two three")

	// The URL's first host is now a standby, which falls behind.
	o.copyAnew("db1", primary)
	o.holdBack("db1")
	o.send("four")
	o.backUpPostgres()
	o.rotateKey()
	o.send("five")
	o.restorePostgres()
	o.wantTexts("one two three four")
}

func TestTheManualsBackupOfAServerWithoutAStandby(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.url = pgtest.URL("postgres", pgtest.Start(t)) + "&standby=none&pool_max_conns=8"
	o.makeInbox()
	o.send("one")
	o.backUpPostgres()
	o.shell("URL=postgres:///tips?host=/nowhere", o.says("export PG"), "! {", o.says("pg_dump"), "}") // which must spare the last backup
	o.send("two")
	o.restorePostgres()
	o.wantTexts("one")
}

func TestTheManualsDumpAndRestoreDestroyNoOnlyCopy(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.url = pgtest.URL("postgres", pgtest.Start(t)) + "&standby=none"
	restore := func(dump string) {
		o.stopInbox()
		o.shell(o.says("export PG"), strings.Replace(o.says("pg_restore"), "tips.dump", dump, 1))
		o.startInbox()
	}
	o.makeInbox()
	o.send("one")
	o.backUpPostgres()
	o.send("two")

	// The restore is a mistake, and so is a backup after the database has been emptied.
	o.shell(o.says("export PG"), o.says("tips-aside"))
	restore("tips.dump")
	o.stopInbox()
	o.shell(o.says("export PG"), `psql -Xc 'drop table lanternpost_data' "$TOOLS_URL"`, "rm tips/database.count")
	o.startInbox()
	o.backUpPostgres()
	restore("tips.dump.~1~")
	o.wantTexts("one")
	restore("tips-aside.*")
	o.wantTexts("one two")
}

func TestTheFilesThatRotateKeyNamesAreAllThatAnotherMachineNeeds(t *testing.T) {
	t.Parallel()
	o := stoppedWith(t, "one")
	o.shell("cp -Rp tips other")
	advice := o.shell("lanternpost inbox --dir other rotate-key")
	named := regexp.MustCompile(`Copy only (\S+), (\S+) and (\S+) to`).FindStringSubmatch(advice)
	if named == nil || !strings.Contains(manualPages(t)["docs/inbox.md"], fmt.Sprintf("Copy only `%s`, `%s` and `%s`", named[1], named[2], named[3])) {
		t.Fatalf("the command and the manual do not name the same three files: %s", advice)
	}
	o.shell("cd other && cp -p " + strings.Join(named[1:], " ") + " ../tips")
	o.startInbox()
	o.send("two")
	o.wantTexts("one two")
}

func TestTheManualsRestoreOfAnEmbeddedStoreKeepsTheNewKey(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.makeInbox()
	o.send("one")
	o.stopInbox()
	o.shell(o.says("tar -cf"))
	o.rotateKey()
	o.send("two")
	o.stopInbox()
	o.shell(o.says("tar -xf"))
	o.startInbox()
	o.run("error.*lost", "replies", "--timeout", "30s")
	o.run("Saved", "send", "three")
	o.wantTexts("one three")
}
