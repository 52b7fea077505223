package jubileetest_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

// addVote is the code under test. It repeats a commit whose outcome is unknown, under the same ID.
func addVote(ctx context.Context, session *jubilee.Session) error {
	request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter("card/1", "votes", 1)}}
	result, err := session.Commit(ctx, request)
	if errors.Is(err, jubilee.ErrOutcomeUnknown) {
		request.ID = result.ID
		_, err = session.Commit(ctx, request)
	}
	return err
}

func ExampleCluster_InjectUnknownOutcome() {
	cluster, err := jubileetest.StartCluster(jubileetest.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx, session := context.Background(), cluster.Client.NewSession()
	for _, shouldCommit := range []bool{true, false} {
		cluster.InjectUnknownOutcome(shouldCommit)
		fmt.Println("error:", addVote(ctx, session))
	}
	result, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card/1")})
	if err != nil {
		panic(err)
	}
	fmt.Println("votes:", result.Items[0].Counters["votes"])
	// Output:
	// error: <nil>
	// error: <nil>
	// votes: 2
}
