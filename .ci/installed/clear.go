//go:build ignore

// Clears a parcel, and prints the token that follows that.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"rove.example/rove/client"
)

func main() {
	rove, err := client.New(client.Options{Name: "customs", Nodes: []string{os.Getenv("ROVE_URL")}})
	if err != nil {
		log.Fatal(err)
	}
	ctx := rove.Emit(context.Background(), "parcel", os.Args[1], "cleared")
	fmt.Println(rove.Export(ctx))
	if err := rove.Close(ctx); err != nil {
		log.Fatal(err)
	}
}
