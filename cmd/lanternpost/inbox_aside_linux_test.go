package main

import (
	"strings"
	"testing"
)

func TestEveryStoreThatIsSetAsideIsNamed(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.makeInbox()
	o.shell("lanternpost inbox backup backup.tar")
	o.stopInbox()
	const restore = "lanternpost inbox restore --yes backup.tar"
	o.shell(restore)
	again := o.shell(restore)
	o.startInbox()
	for _, said := range []string{again, o.shell("lanternpost inbox status")} {
		if strings.Count(said, "tips-store.") != 2 {
			t.Errorf("it does not name both: %s", said)
		}
	}
}
