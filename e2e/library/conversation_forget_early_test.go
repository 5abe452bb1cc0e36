package library_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

func TestAnEarlyReleasesConversationIsForgottenUnderANewPassphrase(t *testing.T) {
	p := newPost(t)
	p.cfg.Inbox = ""
	for _, name := range []string{"version1.toml", "version2.toml"} {
		testkit.Must(0, config.WriteSecret(p.cfg.Path, testkit.Must(os.ReadFile(filepath.Join("../../internal/conversation/testdata", name)))))
		queue(p.open(), "which converts it")
		own := p.open()
		testkit.Must(0, p.open().SetPassphrase("five words"))
		if err := own.Forget(); err != nil || !config.IsMissing(p.cfg.Path) {
			t.Errorf("%s stays: %v", name, err)
		}
	}
}
