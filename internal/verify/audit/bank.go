package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
)

// The bank workload. Accounts 2n and 2n+1 are a pair. A transfer may overdraw an account but not its
// pair, so write skew shows as a negative pair and a lost update as a wrong total. It reads single
// fields, while unconditional transfers move a counter of the same keys. Bounded transfers move
// another counter, which must stay within maxQuota of 0.
const (
	accountCount   = 6
	initialBalance = 5
	balanceName    = "balance"
	creditName     = "credit"
	quotaName      = "quota"
	maxQuota       = 2
	accountPrefix  = "account/"
)

type account struct {
	Index                  int
	Balance, Credit, Quota int64
}

func formatAccountKey(index int) string { return fmt.Sprint(accountPrefix, index) }

func newBalanceWrite(index int, balance int64) write {
	return write{Key: formatAccountKey(index), SetField: &field{Field: balanceName, Value: strconv.AppendInt(nil, balance, 10)}}
}

func selectAccounts(indexes []int, names ...string) []keySelector {
	return convertSlice(indexes, func(index int) keySelector { return keySelector{Key: formatAccountKey(index), Fields: names} })
}

func observeAccounts(recorded *call, items []item) {
	recorded.Accounts = convertSlice(items, func(read item) account {
		index := parseInteger(strings.TrimPrefix(read.Key, accountPrefix))
		return account{int(index), parseInteger(read.Fields[balanceName]), parseInteger(read.Counters[creditName]), parseInteger(read.Counters[quotaName])}
	})
}

func (c *client) createAccounts(ctx context.Context) error {
	s := c.newSubmission(ctx, "")
	for index := range accountCount {
		s.body.Writes = append(s.body.Writes, newBalanceWrite(index, initialBalance))
	}
	if _, output := c.recordCommit(ctx, c.libraries[0], recoveryTimeout, s); output.result != resultCommitted {
		return fmt.Errorf("create accounts: %s", output.Message)
	}
	return nil
}

func (c *client) runBankStep(ctx context.Context) {
	c.changeSession()
	indexes := c.random.Perm(accountCount)
	if c.drawPercent(15) {
		c.transferQuotas(ctx, indexes)
		return
	}
	if c.drawPercent(35) {
		target := selectElement(c.random, []endpoint{c.selectEndpoint(), c.newReadOnlyEndpoint()})
		names := selectElement(c.random, [][]string{nil, {balanceName, creditName, quotaName}})
		recorded, output := c.sendInSession(ctx, target, methodRead, request{Keys: selectAccounts(indexes, names...)})
		observeAccounts(recorded, output.Items)
		return
	}
	source := indexes[0]
	destination := (source&^1 + 2 + c.random.IntN(accountCount-2)) % accountCount
	s := c.newSubmission(ctx, formatAccountKey(source))
	if c.drawPercent(20) {
		s.body.Writes = []write{
			{Key: formatAccountKey(source), AddCounter: &counterDelta{Counter: creditName, Delta: -1}},
			{Key: formatAccountKey(destination), AddCounter: &counterDelta{Counter: creditName, Delta: 1}},
		}
		c.submitCommit(ctx, s)
		return
	}
	c.runReadModifyWrite(ctx, s, selectAccounts([]int{source, source ^ 1, destination}, balanceName), func(recorded *call, items []item) []write {
		observeAccounts(recorded, items)
		read := recorded.Accounts
		amount := (read[0].Balance + read[1].Balance + 1) * 2 / 3 // Two concurrent withdrawals exceed the pair's sum.
		return []write{newBalanceWrite(source, read[0].Balance-amount), newBalanceWrite(destination, read[2].Balance+amount)}
	})
}

// transferQuotas makes concurrent bounded transfers in one direction between the first account and three others.
func (c *client) transferQuotas(ctx context.Context, indexes []int) {
	var calls sync.WaitGroup
	delta := selectElement(c.random, []int64{-1, 1})
	for _, index := range indexes[1:4] {
		s, target, timeout := c.newSubmission(ctx, ""), c.selectEndpoint(), c.selectTimeout()
		s.body.Writes = []write{
			{Key: formatAccountKey(indexes[0]), AddCounter: &counterDelta{quotaName, -delta, -maxQuota, maxQuota}},
			{Key: formatAccountKey(index), AddCounter: &counterDelta{quotaName, delta, -maxQuota, maxQuota}},
		}
		calls.Go(func() { c.recordCommit(ctx, target, timeout, s) })
	}
	calls.Wait()
}

func (k *checker) checkAccounts(c *call) {
	var total account
	for _, first := range c.Accounts {
		total.Balance += first.Balance
		total.Credit += first.Credit
		if total.Quota += first.Quota; first.Quota < -maxQuota || first.Quota > maxQuota {
			k.addViolation("exceeded-bound", "%s", formatJSON(c))
		}
		for _, second := range c.Accounts {
			if first.Index%2 == 0 && second.Index == first.Index+1 && first.Balance+second.Balance < 0 {
				k.addViolation("write-skew", "a pair of accounts is overdrawn: %s", formatJSON(c))
			}
		}
	}
	if len(c.Accounts) == accountCount && (total.Balance != accountCount*initialBalance || total.Credit != 0 || total.Quota != 0) {
		k.addViolation("wrong-total", "%s", formatJSON(c))
	}
}
