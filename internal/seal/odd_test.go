package seal

import (
	"bytes"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestAReplysDateCanAlwaysBeShown(t *testing.T) {
	source, stream := newSource(1, alice)
	for _, second := range []int64{math.MinInt64, -1 << 40, 1 << 40, math.MaxInt64} {
		envelope := written(func(to io.Writer) error {
			return alice.SealReply(to, ReturnAddress{stream, source.ReplyKey.main.recipient}, Label{}, time.Unix(second, 0), strings.NewReader("thanks"))
		})
		if _, err := testkit.Must(source.OpenReply(bytes.NewReader(envelope), false)).Time.MarshalJSON(); err != nil {
			t.Error(err)
		}
	}
}

func TestAKeyForRepliesOfLowOrderIsKnownToBeUseless(t *testing.T) {
	source, stream := newSource(1, alice)
	for replyTo, usable := range map[string]bool{source.ReplyKey.main.recipient: true, "age1qqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqq5cu47z": false} {
		envelope := written(func(to io.Writer) error {
			return write(to, tip, source.Secret.SigningKey(), head{Stream: stream, To: []string{alice.Card().recipient}, ReplyTo: replyTo}, strings.NewReader("hello"))
		})
		if _, address, err := alice.OpenTip(bytes.NewReader(envelope), stream, false); err != nil || address.IsUsable() != usable {
			t.Errorf("%.12s is usable: %v, %v", replyTo, address.IsUsable(), err)
		}
	}
}
