package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
)

// A plan that reads the whole table would survive until the next ANALYZE, however much the table grew.
func TestWritesAreIndexLookupsInATinyTable(t *testing.T) {
	t.Parallel()
	server, sql := storeserver.StartPostgres(t), newStatements("jubilee")
	connection, err := pgx.Connect(t.Context(), server.URL+"&password="+server.Password)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	execute := func(statement string) (output string) {
		results, err := connection.PgConn().Exec(t.Context(), statement).ReadAll()
		require.NoError(t, err)
		for _, row := range results[len(results)-1].Rows {
			output += string(row[0]) + "\n"
		}
		return output
	}
	execute(sql.createTable + ";" + sessionSQL + ";" + sql.barrier) // As in every table that has been opened.
	for rowCount := 1; rowCount <= 10; rowCount++ {
		execute(fmt.Sprintf("INSERT INTO jubilee (shard, key, value) VALUES (%d, '', '')", rowCount))
		execute("VACUUM ANALYZE jubilee")
		for _, statement := range []string{sql.update, sql.remove} {
			plan := execute("DEALLOCATE ALL; PREPARE write AS " + statement + "; EXPLAIN EXECUTE write('{}', '{}', '{}', '{}')")
			_, inner, _ := strings.Cut(plan, "Function Scan")
			require.Contains(t, inner, "Index Cond", "plan for %d rows:\n%s", rowCount, plan)
		}
	}
}
