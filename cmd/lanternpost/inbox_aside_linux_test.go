package main

import (
	"strings"
	"testing"

	"lanternpost/internal/testkit"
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

func TestARepeatedImportNamesTheFirstCopyAndKeepsTheMachinesAddress(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.setUpPostgres()
	o.makeInbox()
	o.stopInbox()
	o.shell(`echo 'own_address = "second.test:7400"' >>tips/inbox.toml`)
	for _, want := range []string{"Imported", "tips-store."} {
		var said string
		testkit.Eventually(t, "the inbox's sessions to end", func() bool {
			said = o.shell("lanternpost inbox import 2>&1 || true")
			return !strings.Contains(said, "stop every process")
		})
		if !strings.Contains(said, want) {
			t.Errorf("it does not say %q: %s", want, said)
		}
		o.shell("grep own_address tips/inbox.toml && mv tips/inbox.toml.postgres tips/inbox.toml") // as if it had been killed before its last step
	}
}
