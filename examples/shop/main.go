// Command shop runs a small shop for one day on a local fleet: it takes an order with change, refunds a part, pays a
// supplier, and reconciles from webhooks. Meanwhile its host fails over, and a server is restored from a snapshot.
//
// shop.go, client.go and books.go are what a shop would write. deployment.go and day.go simulate its operators,
// its customer and the faults. See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"
)

const timeout = 5 * time.Minute

type options struct {
	// program is the name or absolute path of lodestone.
	program, databaseURL string
}

func main() {
	o := options{program: "lodestone"}
	flag.StringVar(&o.databaseURL, "database", "",
		"`URL` of an empty PostgreSQL database; its password is in $LODESTONE_DATABASE_PASSWORD (required)")
	flag.Parse()
	if o.databaseURL == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runDay(ctx, o, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "shop:", err)
		os.Exit(1)
	}
}
