//go:build unix

package inbox

import (
	"fmt"
	"testing"

	"lanternpost/lab/pgtest"
)

func TestRepeatsMendPostgres(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	checkRepeatsMend(t, newRig(t, inPostgres(pgtest.URL("postgres", server)+alone), Config{}), func([]byte) {
		server.SQL(`update lanternpost_data set value = set_byte(value, 100, get_byte(value, 100) # 1)
			where key >= 'l' and key < 'm' and substring(key from 25) = '\x01'`)
	})
}

func TestARepeatMendsAFileOfAnEarlierReleaseInPostgres(t *testing.T) {
	t.Parallel()
	for _, format := range []int{3, 5} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			dir, beside := oldInbox(t, format, "postgres")
			checkOldFileIsMended(t, Config{Dir: dir, Postgres: pgtest.URL("postgres", withDump(t, beside)) + alone}, beside)
		})
	}
}
