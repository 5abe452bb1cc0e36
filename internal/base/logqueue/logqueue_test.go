package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderBlocksNobodyAndHearsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q, began := New(writer), time.Now()
		const lines, size = 5000, 1000
		for i := range lines {
			fmt.Fprintf(q, "%*d\n", size-1, i)
			synctest.Wait()
		}
		if q.Close(); time.Since(began) != closeWait {
			t.Errorf("writing and closing took %v", time.Since(began))
		}
		read := make(chan []byte)
		go func() {
			text, _ := io.ReadAll(reader)
			read <- text
		}()
		synctest.Wait()
		fmt.Fprintln(q, "later")
		q.Close()
		writer.Close()
		got := strings.Split(string(<-read), "\n")
		const kept = 1 + maxQueued/size
		for i, line := range got[:kept] {
			if strings.TrimSpace(line) != fmt.Sprint(i) {
				t.Fatalf("line %d is %q", i, line)
			}
		}
		if rest := got[kept:]; len(rest) != 3 || !strings.HasSuffix(rest[0], fmt.Sprint(" lines=", lines-kept)) || rest[1] != "later" {
			t.Errorf("the log ends with %.300q", rest)
		}
	})
}
