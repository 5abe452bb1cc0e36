package postgres

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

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
		config, _, err := parseURL(url)
		if testkit.Must(0, err); config.ConnConfig.Password != want {
			t.Errorf("%s has the password %q", url, config.ConnConfig.Password)
		}
	}
}
