package jubilee_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

func TestSpansDescribeCallsWithoutKeys(t *testing.T) {
	t.Parallel()
	recorder := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
	session := jubileetest.NewCluster(t, jubileetest.Options{Client: jubilee.Options{TracerProvider: provider}}).Client.NewSession()
	ctx, parent := provider.Tracer("application").Start(t.Context(), "request")

	result, err := session.RunTransaction(ctx, jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		if _, err := tx.GetItem(ctx, "private-key"); err != nil {
			return err
		}
		return tx.AddWrites(jubilee.PutValue("private-key", []byte("private-value")))
	})
	require.NoError(t, err)
	_, err = session.Commit(ctx, jubilee.CommitRequest{
		Conditions: []jubilee.Condition{jubilee.RequireKeyAbsent("private-key")}, Writes: []jubilee.Write{jubilee.DeleteKey("private-key")},
	})
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	_, err = session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys("private-key", "other")})
	require.NoError(t, err)
	_, err = session.Settle(ctx, result.ID)
	require.NoError(t, err)

	spans := map[string]sdktrace.ReadOnlySpan{}
	for _, span := range recorder.Ended() {
		spans[span.Name()] = span
		require.NotContains(t, fmt.Sprint(span.Attributes(), span.Status(), span.Events()), "private")
	}
	require.Len(t, spans, 5)
	require.Equal(t, parent.SpanContext(), spans["jubilee.RunTransaction"].Parent())
	require.Equal(t, spans["jubilee.RunTransaction"].SpanContext(), spans["jubilee.GetItems"].Parent())
	require.Contains(t, spans["jubilee.RunTransaction"].Attributes(), attribute.String("jubilee.transaction_id", result.ID.String()))
	require.Contains(t, spans["jubilee.Commit"].Attributes(), attribute.String("error.type", "condition_failed"))
	require.Equal(t, codes.Error, spans["jubilee.Commit"].Status().Code)
	require.Contains(t, spans["jubilee.Read"].Attributes(), attribute.Int("jubilee.key_count", 2))
	require.Contains(t, spans["jubilee.Settle"].Attributes(), attribute.String("jubilee.outcome", "committed"))
}

func BenchmarkReadWithTracing(b *testing.B) {
	for _, name := range []string{"none", "unsampled", "sampled"} {
		b.Run(name, func(b *testing.B) {
			var options jubilee.Options
			if sampler := map[string]sdktrace.Sampler{"unsampled": sdktrace.NeverSample(), "sampled": sdktrace.AlwaysSample()}[name]; sampler != nil {
				options.TracerProvider = sdktrace.NewTracerProvider(sdktrace.WithSampler(sampler))
			}
			session := jubileetest.NewCluster(b, jubileetest.Options{Client: options}).Client.NewSession()
			request := jubilee.ReadRequest{Keys: jubilee.SelectKeys("card")}
			b.ReportAllocs()
			for b.Loop() {
				if _, err := session.Read(context.Background(), request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
