package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

// startBoard returns a cluster with an access list and a card. An application calls jubilee.Open.
func startBoard() *jubileetest.Cluster {
	cluster, err := jubileetest.StartCluster(jubileetest.Options{})
	exitOnError(err)
	_, err = cluster.Client.NewSession().Commit(context.Background(), jubilee.CommitRequest{Writes: []jubilee.Write{
		jubilee.SetField("acl/7", "ana", []byte("admin")),
		jubilee.SetField("acl/7", "eve", []byte("contractor")),
		jubilee.PutValue("card/1", []byte("Plan the launch")),
	}})
	exitOnError(err)
	return cluster
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// The condition and the card come from one snapshot, so a removed member never gets a later card.
func Example() {
	cluster := startBoard()
	defer cluster.Close()
	ctx, session := context.Background(), cluster.Client.NewSession()

	for _, user := range []string{"ana", "zed"} {
		result, err := session.Read(ctx, jubilee.ReadRequest{
			Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/7", user)},
			Keys:       jubilee.SelectKeys("card/1"),
		})
		if errors.Is(err, jubilee.ErrConditionFailed) {
			fmt.Println(user, "is denied")
			continue
		}
		exitOnError(err)
		fmt.Printf("%s reads %q\n", user, result.Items[0].Value)
	}
	// Output:
	// ana reads "Plan the launch"
	// zed is denied
}

func ExampleSession_RunReadOnly() {
	cluster := startBoard()
	defer cluster.Close()

	var card jubilee.Item
	_, err := cluster.Client.NewSession().RunReadOnly(context.Background(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		_, isMember, err := snapshot.GetField(ctx, "acl/7", "eve")
		if err != nil {
			return err
		}
		if !isMember {
			return errors.New("permission denied")
		}
		card, err = snapshot.GetItem(ctx, "card/1")
		return err
	})
	exitOnError(err)
	fmt.Println(string(card.Value))
	// Output: Plan the launch
}

// The token orders the card after the removal, although another session posts it.
func ExampleSession_RunTransaction() {
	cluster := startBoard()
	defer cluster.Close()
	ctx, session := context.Background(), cluster.Client.NewSession()

	_, err := session.RunTransaction(ctx, jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		role, _, err := tx.GetField(ctx, "acl/7", "ana") // Conflicts only on this field.
		if err != nil {
			return err
		}
		if string(role) != "admin" {
			return errors.New("permission denied")
		}
		tx.AddWrites(jubilee.DeleteField("acl/7", "eve"), jubilee.DeleteField("boards/eve", "7"))
		return nil
	})
	exitOnError(err)

	nextRequest, err := cluster.Client.ResumeSession(session.GetToken())
	exitOnError(err)
	_, err = nextRequest.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("card/2", []byte("Confidential"))}})
	exitOnError(err)

	_, err = cluster.Client.NewSession().Read(ctx, jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/7", "eve")},
		Keys:       jubilee.SelectKeys("card/2"),
	})
	fmt.Println(err)
	// Output: read: condition failed: condition 0 on name "eve" of key "acl/7" is false
}

// A request with an ID can be submitted any number of times.
func ExampleSession_Commit() {
	cluster := startBoard()
	defer cluster.Close()
	ctx, session := context.Background(), cluster.Client.NewSession()

	isMember := []jubilee.Condition{jubilee.RequireFieldExists("acl/7", "ana")}
	id, err := cluster.Client.NewTransactionID(ctx, "card/1")
	exitOnError(err)
	for range 3 {
		_, err = session.Commit(ctx, jubilee.CommitRequest{
			ID: id, Conditions: isMember, Writes: []jubilee.Write{jubilee.AddCounter("card/1", "votes", 1)},
		})
		exitOnError(err)
	}
	result, err := session.Read(ctx, jubilee.ReadRequest{Conditions: isMember, Keys: jubilee.SelectKeys("card/1")})
	exitOnError(err)
	fmt.Println(result.Items[0].Counters)
	// Output: map[votes:1]
}

func ExampleSession_Settle() {
	cluster := startBoard()
	defer cluster.Close()
	session := cluster.Client.NewSession()
	cluster.InjectUnknownOutcome(true) // The commit succeeds, but its reply is lost.

	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := session.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteField("acl/7", "eve")}})
	if unknown, isUnknown := errors.AsType[*jubilee.OutcomeUnknownError](err); isUnknown {
		result, err := session.Settle(context.Background(), unknown.ID)
		exitOnError(err)
		fmt.Println(result.Outcome)
	}
	// Output: committed
}

func ExampleSession_ScanEntries() {
	cluster := startBoard()
	defer cluster.Close()
	session := cluster.Client.NewSession()

	isAdmin := jubilee.RequireFieldEquals("acl/7", "ana", []byte("admin"))
	for entry, err := range session.ScanEntries(context.Background(), "acl/7", jubilee.FieldRange{Limit: 500}, isAdmin) {
		exitOnError(err)
		fmt.Printf("%s: %s\n", entry.Name, entry.Field)
	}
	// Output:
	// ana: admin
	// eve: contractor
}
