//go:build unix

// Package pgtest runs throwaway PostgreSQL servers for tests.
package pgtest

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// Variable names the folder that holds PostgreSQL's programs. Without it, tests
// that need a server are skipped.
const Variable = "LANTERNPOST_TEST_POSTGRES"

// Server is one PostgreSQL server. It listens only on a socket in its own folder, so
// it competes for no port, and it ends with its test.
type Server struct {
	t     testing.TB
	dir   string
	owner *syscall.Credential // PostgreSQL refuses to run as root
}

func newServer(t testing.TB) *Server {
	if os.Getenv(Variable) == "" {
		t.Skip("set " + Variable + " to PostgreSQL's bin folder")
	}
	s := &Server{t: t}
	var err error
	s.dir, err = os.MkdirTemp("", "pgtest") //nolint:usetesting // another user must be able to reach it
	s.check(err)
	t.Cleanup(s.Destroy)
	if os.Geteuid() == 0 {
		account, err := user.Lookup("postgres")
		s.check(err)
		uid, _ := strconv.Atoi(account.Uid)
		gid, _ := strconv.Atoi(account.Gid)
		s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		s.check(os.Chown(s.dir, uid, gid))
	}
	return s
}

// Start starts an empty server.
func Start(t testing.TB) *Server {
	s := newServer(t)
	s.run("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--no-locale", "-D", "data")
	s.Resume()
	return s
}

// Standby starts a copy of s, and makes s wait for it at every commit.
func (s *Server) Standby() *Server {
	standby := newServer(s.t)
	standby.run("pg_basebackup", "--no-sync", "--write-recovery-conf", "--checkpoint=fast", "-d", URL("postgres", s), "-D", "data")
	standby.Resume()
	s.SQL("alter system set synchronous_standby_names = '*'")
	s.Stop() // a reload takes effect only some time later
	s.Resume()
	return standby
}

// URL names a database on whichever of the servers is the primary.
func URL(database string, servers ...*Server) string {
	var hosts []string
	for _, s := range servers {
		hosts = append(hosts, s.dir)
	}
	return fmt.Sprintf("postgres:///%s?user=postgres&port=5432&host=%s", database, strings.Join(hosts, ","))
}

// Socket returns the path at which the server listens.
func (s *Server) Socket() string { return filepath.Join(s.dir, ".s.PGSQL.5432") }

// SQL runs a statement, and returns its output.
func (s *Server) SQL(statement string) string {
	return s.run("psql", "-XAt", "-d", URL("postgres", s), "-c", statement)
}

// Resume starts a stopped server.
func (s *Server) Resume() {
	s.run("pg_ctl", "start", "-w", "-D", "data", "-l", "log", "-o", "-c listen_addresses= -c wal_retrieve_retry_interval=100ms -p 5432 -k "+s.dir)
}

// Stop ends the server as a crash would.
func (s *Server) Stop() { s.run("pg_ctl", "stop", "-m", "immediate", "-D", "data") }

// Destroy ends the server as a crash would, and deletes its disk.
func (s *Server) Destroy() {
	_ = s.command("pg_ctl", "stop", "-m", "immediate", "-D", "data").Run() // it may be stopped already
	s.check(os.RemoveAll(s.dir))
}

// Promote makes a standby the primary.
func (s *Server) Promote() { s.run("pg_ctl", "promote", "-w", "-D", "data") }

func (s *Server) command(program string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(os.Getenv(Variable), program), args...)
	command.Dir, command.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.owner}
	return command
}

func (s *Server) run(program string, args ...string) string {
	output, err := s.command(program, args...).CombinedOutput()
	if err != nil {
		log, _ := os.ReadFile(filepath.Join(s.dir, "log"))
		s.t.Fatalf("%s: %v\n%s\n%s", program, err, output, log)
	}
	return strings.TrimSpace(string(output))
}

func (s *Server) check(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}
