package message

import "testing"

// Whatever a hello holds, it names a stream only to someone who has that stream's secret.
func FuzzParseHello(f *testing.F) {
	secret := Secret{1}
	stream := IDOfKey(secret.SigningKey().ID())
	genuine := bodyOf(Greeting{Hello: Hello{Version: Version}, Stream: stream}.Frame(secret, []byte{1}))
	if hello, err := ParseHello([]byte{1}, genuine); err != nil || hello.Stream != stream {
		f.Fatalf("the hello was not taken on its own connection: %v", err)
	}
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, body []byte) {
		if hello, err := ParseHello([]byte{2}, body); err == nil && hello.Stream == stream {
			t.Error("a hello for another connection was taken")
		}
	})
}
