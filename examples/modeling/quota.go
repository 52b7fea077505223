package modeling

import "jubilee.example/jubilee"

func chargeQuota(team, resource string, amount, limit int64) jubilee.Write {
	return jubilee.AddCounterWithin("usage/"+team, resource, amount, 0, limit)
}
