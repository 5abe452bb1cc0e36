package lanternpost_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"

	"lanternpost"
)

// Any protocol that takes a dialer runs over the network.
func ExampleClient_DialContext() {
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "hello, whoever you are")
	}))
	defer site.Close()

	client, err := lanternpost.New(exampleNetwork().Config) // an app would use LoadConfig
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	web := site.Client()
	web.Transport.(*http.Transport).DialContext = client.DialContext
	response, err := web.Get(site.URL)
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	fmt.Println(string(page), err)
	// Output: hello, whoever you are <nil>
}

// Two accounts on one phone should not share an exit's view of them.
func ExampleClient_Isolate() {
	network := exampleNetwork()
	client, err := lanternpost.New(network.Config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	for _, account := range []string{"work", "private"} {
		isolated := client.Isolate()
		defer isolated.Close()
		stream, err := isolated.OpenStream(network.InboxAddress)
		if err != nil {
			log.Fatal(err)
		}
		defer stream.Close()
		if _, err := stream.Send(context.Background(), []byte("hello")); err != nil {
			log.Fatal(err)
		}
		fmt.Println(account, "saved:", stream.Flush(context.Background()) == nil)
	}
	// Output:
	// work saved: true
	// private saved: true
}

func ExampleClient_Watch() {
	client, err := lanternpost.New(exampleNetwork().Config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	for status := range client.Watch(context.Background()) {
		if status.State != lanternpost.Starting { // until then, status.Problem says what is slow
			fmt.Println(status.State, "with", status.Relays, "relays")
			break
		}
	}
	// Output: idle with 10 relays
}

func ExampleError() {
	client, err := lanternpost.New(exampleNetwork().Config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	_, err = client.DialContext(context.Background(), "tcp", "127.0.0.2:443")
	if failure, ok := errors.AsType[*lanternpost.Error](err); ok {
		fmt.Println("not allowed:", errors.Is(err, lanternpost.ErrNotAllowed), "retry:", failure.Retryable())
	}
	// Output: not allowed: true retry: false
}
