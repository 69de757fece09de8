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
	rove, err := client.New(client.Options{Name: "quiet"})
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if key := lines.Text(); key != "" {
			rove.Emit(context.Background(), "parcel", key, "scanned", client.String("depot", "north"), client.Int("grams", 7))
		}
	}
	if err := rove.Close(context.Background()); err != nil {
		log.Fatal(err)
	}
	fmt.Println(rove.Stats().Acked)
}
