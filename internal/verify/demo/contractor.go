package demo

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/bench"
)

const (
	accessListKey       = "acl/roadmap"
	cardKey             = "card/roadmap"
	contractorBoardsKey = "boards/carl"
	contractor          = "carl"
	boardName           = "roadmap"
	removalCounter      = "removals"
	publicText          = "Paint the office"
	confidentialText    = "Acquire Initech"
)

var errAccessDenied = errors.New("access denied")

// contractorCase is a board, its manager Ana and the contractor Carl. No token of Ana's reaches Carl.
type contractorCase struct {
	servers       [2]*jubilee.Client
	manager, carl *jubilee.Session
	narrate       func(format string, arguments ...any)
	removal       jubilee.CommitRequest
	// removalVersion is set once the removal is committed.
	removalVersion jubilee.Version
}

func newContractorCase(servers [2]*jubilee.Client, narrate func(string, ...any)) *contractorCase {
	return &contractorCase{servers: servers, manager: servers[0].NewSession(), carl: servers[1].NewSession(), narrate: narrate}
}

// requireEqual returns a violation unless actual equals expected.
func requireEqual[T comparable](subject string, expected, actual T) error {
	if expected != actual {
		return fmt.Errorf("%w: %s: expected %v, actual %v", bench.ErrViolation, subject, expected, actual)
	}
	return nil
}

func (c *contractorCase) playCase(ctx context.Context) error {
	for _, playStep := range []func(context.Context) error{c.createBoard, c.loadPageDuringRemoval, c.retryRemoval, c.verifyFinalState} {
		if err := playStep(ctx); err != nil {
			return fmt.Errorf("play the contractor case: %w", err)
		}
	}
	return nil
}

func (c *contractorCase) createBoard(ctx context.Context) error {
	c.narrate("Ana creates a board with the contractor Carl as a member: three keys, one transaction.")
	if _, err := c.manager.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{
		jubilee.PutItem(accessListKey, nil, map[string][]byte{"ana": []byte("admin"), contractor: []byte("guest")}, nil),
		jubilee.SetField(contractorBoardsKey, boardName, nil),
		jubilee.PutValue(cardKey, []byte(publicText)),
	}}); err != nil {
		return err
	}
	text, err := c.readCardAsContractor(ctx)
	if err != nil {
		return err
	}
	c.narrate("Carl reads the card: %q.", text)
	return requireEqual("the card that Carl reads as a member", publicText, text)
}

// readCardAsContractor authorizes and fetches in one snapshot.
func (c *contractorCase) readCardAsContractor(ctx context.Context) (string, error) {
	result, err := c.carl.Read(ctx, jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists(accessListKey, contractor)},
		Keys:       jubilee.SelectKeys(cardKey),
	})
	if err != nil {
		return "", err
	}
	return string(result.Items[0].Value), nil
}

// loadPageDuringRemoval has Ana act between Carl's access check and his read of the card.
func (c *contractorCase) loadPageDuringRemoval(ctx context.Context) error {
	var text string
	_, err := c.carl.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		text = ""
		_, isMember, err := snapshot.GetField(ctx, accessListKey, contractor)
		if err != nil {
			return err
		}
		if !isMember {
			return errAccessDenied
		}
		if c.removalVersion == 0 {
			c.narrate("Carl reloads the page. His access check passes, and before the card is fetched:")
			if err := c.removeThenPost(ctx); err != nil {
				return err
			}
			if err := c.showLeakOfSeparateRead(ctx); err != nil {
				return err
			}
		}
		card, err := snapshot.GetItem(ctx, cardKey)
		text = string(card.Value)
		return err
	})
	switch {
	case errors.Is(err, errAccessDenied):
		c.narrate("Carl's page reads both keys in one snapshot instead, so it restarts: access denied.")
		return requireEqual("the removal was submitted before Carl was denied", true, c.removalVersion != 0)
	case err != nil:
		return err
	default:
		c.narrate("Carl's page is one snapshot, with the old access list. Its card is %q.", text)
		return requireEqual("the card that Carl reads with the old access list", publicText, text)
	}
}

func (c *contractorCase) removeThenPost(ctx context.Context) (err error) {
	c.narrate("  Ana removes Carl from the access list, and the board from Carl's list, in one transaction.")
	if c.removal.ID, err = c.servers[0].NewTransactionID(ctx, accessListKey); err != nil {
		return err
	}
	c.removal.Writes = []jubilee.Write{
		jubilee.DeleteField(accessListKey, contractor),
		jubilee.AddCounter(accessListKey, removalCounter, 1),
		jubilee.DeleteField(contractorBoardsKey, boardName),
	}
	result, err := c.manager.Commit(ctx, c.removal)
	if err != nil {
		return err
	}
	c.removalVersion = result.Version

	c.narrate("  Her session token moves to the other server, where she posts a confidential card.")
	if c.manager, err = c.servers[1].ResumeSession(c.manager.GetToken()); err != nil {
		return err
	}
	_, err = c.manager.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(cardKey, []byte(confidentialText))}})
	return err
}

// showLeakOfSeparateRead fetches the card as a page would that trusts its earlier access check.
func (c *contractorCase) showLeakOfSeparateRead(ctx context.Context) error {
	result, err := c.servers[1].NewSession().Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(cardKey)})
	if err != nil {
		return err
	}
	text := string(result.Items[0].Value)
	c.narrate("A page that fetched the card in a separate read would now leak it: %q.", text)
	return requireEqual("the card after its acknowledged commit", confidentialText, text)
}

func (c *contractorCase) retryRemoval(ctx context.Context) error {
	c.narrate("The removal is sent again under its ID, as after a lost reply.")
	result, err := c.manager.Commit(ctx, c.removal)
	if err != nil {
		return err
	}
	return requireEqual("the version of the repeated removal", c.removalVersion, result.Version)
}

// verifyFinalState uses a new session for the board, so no token helps it to see the commits.
func (c *contractorCase) verifyFinalState(ctx context.Context) error {
	result, err := c.servers[0].NewSession().Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(accessListKey, contractorBoardsKey, cardKey)})
	if err != nil {
		return fmt.Errorf("read the board: %w", err)
	}
	_, err = c.readCardAsContractor(ctx)
	if err != nil && !errors.Is(err, jubilee.ErrConditionFailed) {
		return fmt.Errorf("read the card as Carl: %w", err)
	}
	accessList, boards, card := result.Items[0], result.Items[1], result.Items[2]
	if err := errors.Join(
		requireEqual("Carl is denied", true, err != nil),
		requireEqual("the member count", 1, len(accessList.Fields)),
		requireEqual("Carl's board count", 0, len(boards.Fields)),
		requireEqual("the number of times that the removal applied", 1, accessList.Counters[removalCounter]),
		requireEqual("the card", confidentialText, string(card.Value)),
	); err != nil {
		return err
	}
	c.narrate("Verified: the removal applied once and to both keys, the card is stored, and Carl cannot read it.")
	return nil
}
