package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestAnInterruptedBackupDoesNotBlameTheInbox(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(errors.New("terminated signal received"))
	if text := fmt.Sprint(Backup(ctx, settingsIn(dir), io.Discard)); !strings.Contains(text, "interrupted") || strings.Contains(text, "running") {
		t.Error(text)
	}
}
