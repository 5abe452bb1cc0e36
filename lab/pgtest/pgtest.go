//go:build unix

// Package pgtest runs throwaway PostgreSQL servers for tests.
package pgtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lab/fault"
)

// Variable names the folder that holds PostgreSQL's programs. Without it, tests
// that need a server are skipped.
const Variable = "LANTERNPOST_TEST_POSTGRES"

// Server is one PostgreSQL server. It listens only on a socket in its own folder, so
// it competes for no port, and it ends with its test.
type Server struct {
	t             testing.TB
	self, primary cluster
	process       *fault.Process
}

func newServer(t testing.TB) *Server {
	if os.Getenv(Variable) == "" {
		t.Skip("set " + Variable + " to PostgreSQL's bin folder")
	}
	dir, err := os.MkdirTemp("", "pgtest") //nolint:usetesting // another user must be able to reach it
	s := &Server{t: t, self: cluster{Bin: os.Getenv(Variable), Data: filepath.Join(dir, "data"), Host: dir, Port: 5432}}
	s.check(err)
	t.Cleanup(s.Destroy)
	s.check(s.self.Claim())
	return s
}

// Start starts an empty server.
func Start(t testing.TB) *Server {
	s := newServer(t)
	s.check(s.self.Init("autovacuum = off"))
	s.Resume()
	return s
}

// Standby starts a copy of s, and makes s wait for it at every commit.
func (s *Server) Standby() *Server {
	standby := newServer(s.t)
	standby.primary = s.self
	standby.Resume()
	s.SQL("alter system set synchronous_standby_names = '*'")
	s.Stop() // a reload takes effect only some time later
	s.Resume()
	// The server ignores what a standby confirms while it catches up, and may not ask again for 10 s.
	testkit.Eventually(s.t, "the standby to catch up", func() bool { return s.SQL("select state from pg_stat_replication") == "streaming" })
	return standby
}

// URL names a database on whichever of the servers is the primary.
func URL(database string, servers ...*Server) string {
	var all []cluster
	for _, s := range servers {
		all = append(all, s.self)
	}
	return urlOf(database, all...)
}

// Socket returns the path at which the server listens.
func (s *Server) Socket() string { return filepath.Join(s.self.Host, ".s.PGSQL.5432") }

// SQL runs a statement, and returns its output.
func (s *Server) SQL(statement string) string {
	output, err := s.self.SQL(statement)
	s.check(err)
	return output
}

// Resume starts a stopped server.
func (s *Server) Resume() {
	command := s.self.Command(s.primary)
	process, err := fault.Spawn(exec.Command(command[0], command[1:]...), s.logPath(), func(error) {})
	s.check(err)
	s.process = process
	s.check(s.self.Await())
}

// Stop ends the server as a crash would.
func (s *Server) Stop() {
	if s.process != nil {
		s.process.End(syscall.SIGQUIT)
	}
}

// Destroy ends the server as a crash would, and deletes its disk.
func (s *Server) Destroy() {
	s.Stop()
	s.check(os.RemoveAll(s.self.Host))
}

// Snapshot copies the disk of a stopped server. It returns a function that puts the copy in the disk's place, while the server is stopped.
func (s *Server) Snapshot() (putBack func()) {
	snapshot := s.self.Data + ".snapshot"
	_, err := fault.Run("cp", "-a", s.self.Data, snapshot)
	s.check(err)
	return func() {
		s.check(os.RemoveAll(s.self.Data))
		s.check(os.Rename(snapshot, s.self.Data))
	}
}

// Promote makes a standby the primary.
func (s *Server) Promote() { s.check(s.self.Promote()) }

func (s *Server) logPath() string { return filepath.Join(s.self.Host, "log") }

func (s *Server) check(err error) {
	if err != nil {
		log, _ := os.ReadFile(s.logPath())
		s.t.Fatalf("%v\n%s", err, log)
	}
}
