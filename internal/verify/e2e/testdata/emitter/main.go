// Command emitter obeys lines of "emit PREFIX COUNT", "flush" and "close", and answers each with its counts. Every event is a violation.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"rove.example/rove/client"
)

func main() {
	rove, err := client.New(client.Options{Name: "till"})
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var verb, prefix string
		var count int
		_, _ = fmt.Sscan(lines.Text(), &verb, &prefix, &count) // only emit has all three
		for i := range count {
			rove.Emit(ctx, "parcel", fmt.Sprint(prefix, i), "released", client.String("route", "import"))
		}
		switch verb {
		case "flush":
			err = rove.Flush(ctx)
		case "close":
			err = rove.Close(ctx)
		}
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(rove.Stats().Emitted, rove.Stats().Dropped)
	}
}
