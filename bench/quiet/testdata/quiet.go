package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"syscall"

	"rove.example/rove/client"
)

func main() {
	rove, err := client.New(client.Options{Name: "quiet"})
	if err != nil {
		log.Fatal(err)
	}
	_ = syscall.SetNonblock(0, true) // so that it waits as a server does, and not in a system call
	for lines := bufio.NewScanner(os.NewFile(0, "input")); lines.Scan(); {
		if key := lines.Text(); key != "" {
			rove.Emit(context.Background(), "parcel", key, "scanned", client.String("depot", "north"), client.Int("grams", 7))
		}
	}
	if err := rove.Close(context.Background()); err != nil {
		log.Fatal(err)
	}
	fmt.Println(rove.Stats().Acked)
}
