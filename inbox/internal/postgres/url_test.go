package postgres

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

func TestTLSIsVerifiedUnlessTheURLSaysOtherwise(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for url, want := range map[string]bool{
		"postgres://inbox@db1.example.org,db2.example.org/tips": true,
		"host=192.0.2.1 dbname=tips standby=none":               true,
		"postgres://inbox@db1.example.org/tips?sslmode=disable": false,
		"postgres://inbox@db1.example.org/tips?sslmode=":        true,
		"postgres://inbox:sslmode@db1.example.org/tips":         true,
		"host=db1.example.org sslmode = 'require'":              false,
		"postgres://inbox@127.0.0.1/tips":                       false,
		"postgres:///tips?host=/run/postgresql":                 false,
	} {
		hosts, _, err := parseURL(url)
		for _, host := range testkit.Must(hosts, err) {
			for _, way := range waysOf(host) {
				if verified := way.TLSConfig != nil && !way.TLSConfig.InsecureSkipVerify && way.TLSConfig.ServerName == way.Host; verified != want {
					t.Errorf("%s: verified is %v", url, verified)
				}
			}
		}
	}
}

func TestThePasswordFileMayNameAnyOfTheHosts(t *testing.T) {
	file := filepath.Join(t.TempDir(), "pgpass")
	testkit.Must(0, os.WriteFile(file, []byte("b.test:2:tips:inbox:secret\n"), 0o600))
	t.Setenv("PGPASSFILE", file)
	t.Setenv("PGPASSWORD", "")
	for url, want := range map[string]string{
		"postgres://inbox@a.test:1,b.test:2/tips":              "secret",
		"postgres://inbox@a.test:1,b.test:2/tips?standby=none": "secret",
		"user=inbox host=a.test,b.test port=1,2 dbname=tips":   "secret",
		"postgres://inbox:own@a.test:1,b.test:2/tips":          "own",
		"postgres://inbox@a.test:1,c.test:2/tips":              "",
	} {
		hosts, _, err := parseURL(url)
		if testkit.Must(0, err); len(hosts) != 2 || hosts[0].Password != want || hosts[1].Password != want {
			t.Errorf("%s has %d hosts, and the password %q", url, len(hosts), hosts[0].Password)
		}
	}
}
