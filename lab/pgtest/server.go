//go:build unix

package pgtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"lanternpost/lab/fault"
)

// nobody runs the servers in place of root, which they refuse to be.
const nobody = 65534

// cluster is where a server's programs and data are, and where it listens.
type cluster struct {
	Bin, Data string
	Host      string // the folder of its Unix socket
	Port      int
}

// urlOf names a database on whichever of the servers is the primary.
func urlOf(database string, servers ...cluster) string {
	var hosts, ports []string
	for _, s := range servers {
		hosts, ports = append(hosts, s.Host), append(ports, strconv.Itoa(s.Port))
	}
	return fmt.Sprintf("postgres:///%s?user=postgres&port=%s&host=%s", database, strings.Join(ports, ","), strings.Join(hosts, ","))
}

// asOwner makes a command run as the servers' user.
func asOwner(command ...string) []string {
	if os.Geteuid() != 0 {
		return command
	}
	id := strconv.Itoa(nobody)
	return append([]string{"setpriv", "--reuid", id, "--regid", id, "--clear-groups", "env", "--chdir", "/"}, command...)
}

// Claim makes the data folder, and gives it and its parent to the server's user.
func (s cluster) Claim() error {
	if err := os.MkdirAll(s.Data, 0o700); err != nil || os.Geteuid() != 0 {
		return err
	}
	return errors.Join(os.Chown(filepath.Dir(s.Data), nobody, nobody), os.Chown(s.Data, nobody, nobody))
}

// Init makes an empty database in a claimed folder, with lines added to its configuration.
func (s cluster) Init(settings ...string) error {
	if _, err := fault.Run(asOwner(filepath.Join(s.Bin, "initdb"), "--no-sync", "--auth=trust", "--username=postgres", "--no-locale", "-D", s.Data)...); err != nil {
		return err
	}
	return s.addLines("postgresql.conf", append(settings, "wal_keep_size = 1GB", "wal_retrieve_retry_interval = 100ms")...)
}

func (s cluster) addLines(name string, lines ...string) error {
	file, err := os.OpenFile(filepath.Join(s.Data, name), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, strings.Join(lines, "\n"))
	return errors.Join(err, file.Close())
}

// Command runs the server in the foreground. Without a database, it first copies primary's, and is its standby.
func (s cluster) Command(primary cluster) []string {
	const script = `until [ -e "$2/global/pg_control" ]; do
			find "$2" -mindepth 1 -delete
			"$1/pg_basebackup" --dbname "$3" --pgdata "$2" --no-sync --checkpoint fast --write-recovery-conf || sleep 0.2
		done
		bin=$1 data=$2; shift 3; exec "$bin/postgres" -D "$data" "$@"`
	return asOwner("sh", "-c", script, "sh", s.Bin, s.Data, urlOf("postgres", primary), "-h", "", "-k", s.Host, "-p", strconv.Itoa(s.Port))
}

// SQL runs a statement, and returns its output.
func (s cluster) SQL(statement string) (string, error) {
	return fault.Run(filepath.Join(s.Bin, "psql"), "-XAt", "-d", urlOf("postgres", s)+"&connect_timeout=2", "-c", statement)
}

// Await returns once the server answers, or after a minute.
func (s cluster) Await() error {
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if _, err := s.SQL("select 1"); err == nil || time.Since(start) > time.Minute {
			return err
		}
	}
}

// Promote makes a standby the primary.
func (s cluster) Promote() error {
	_, err := s.SQL("select pg_promote()")
	return err
}
