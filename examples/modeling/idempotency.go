package modeling

import (
	"context"
	"errors"
	"slices"

	"jubilee.example/jubilee"
)

// commitOnce applies request and stores response, unless requestID has been applied. It returns the stored response.
func commitOnce(ctx context.Context, session *jubilee.Session, requestID string, request jubilee.CommitRequest, response []byte) ([]byte, error) {
	key := "request/" + requestID
	request.Conditions = append(slices.Clip(request.Conditions), jubilee.RequireKeyAbsent(key))
	request.Writes = append(slices.Clip(request.Writes), jubilee.PutValue(key, response))
	_, commitErr := session.Commit(ctx, request)
	if commitErr == nil {
		return response, nil
	} else if !errors.Is(commitErr, jubilee.ErrConditionFailed) {
		return nil, commitErr
	}
	// The error names only one false condition, and the first call may have made others false too.
	result, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	if err != nil {
		return nil, err
	} else if !result.Items[0].Exists {
		return nil, commitErr
	}
	return result.Items[0].Value, nil
}
