package shadow

import (
	"context"
	_ "embed" // The catalog queries are embedded files.
	"encoding/json"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
)

//go:embed properties.sql
var propertiesQuery string

// allowedProperties has, for each kind of object in properties.sql, the catalog columns
// that staging either reproduces or does not depend on. NAME allows any value, and
// NAME=A|B only those. A column that a new PostgreSQL adds is therefore a restriction.
var allowedProperties = map[string]string{
	"table": `relkind=r|p relpersistence=p relam=0|2 relisshared=false relrowsecurity=false relispopulated=true relrewrite=0
		oid relname relnamespace reltype reloftype relowner relfilenode reltablespace relpages reltuples relallvisible relallfrozen
		reltoastrelid relhasindex relnatts relchecks relhasrules relhastriggers relhassubclass relforcerowsecurity relreplident
		relispartition relfrozenxid relminmxid relacl reloptions relpartbound`,
	"column": `attidentity=|a|d attgenerated=|s|v attstorage=p|e|m|x attcompression=|p|l
		attrelid attname atttypid attlen attnum attcacheoff atttypmod attndims attbyval attalign attnotnull atthasdef atthasmissing
		attisdropped attislocal attinhcount attcollation attstattarget attacl attoptions attfdwoptions attmissingval`,
	"index": `amname=btree|hash|gin|gist|spgist|brin|bloom|hnsw|ivfflat
		indexrelid indrelid indnatts indnkeyatts indisunique indnullsnotdistinct indisprimary indisexclusion indimmediate indisclustered
		indisvalid indcheckxmin indisready indislive indisreplident indkey indcollation indclass indoption indexprs indpred`,
	"constraint": `contype=c|f|n|p|t|u|x conperiod=false
		oid conname connamespace condeferrable condeferred conenforced convalidated conrelid contypid conindid conparentid confrelid
		confupdtype confdeltype confmatchtype conislocal coninhcount connoinherit conkey confkey conpfeqop conppeqop conffeqop
		confdelsetcols conexclop conbin`,
	"trigger": `tgenabled=O|A|D|R is_inactive_constraint=false
		oid tgrelid tgparentid tgname tgfoid tgtype tgisinternal tgconstrrelid tgconstrindid tgconstraint tgdeferrable tginitdeferred
		tgnargs tgattr tgargs tgqual tgoldtable tgnewtable`,
	"partition key": `partstrat=h|l|r partexprs=NULL partrelid partnatts partdefid partattrs partclass partcollation`,
	"child table":   `relispartition=true inhdetachpending=false inhrelid inhparent inhseqno`,
	"dependency":    `classid=pg_attrdef|pg_class|pg_constraint|pg_policy|pg_proc|pg_publication_rel|pg_rewrite|pg_statistic_ext|pg_trigger|pg_type`,
}

// checkProperties returns an *unsupported.Error if t has a property that allowlist lacks.
func (t *table) checkProperties(ctx context.Context, connection *pgx.Conn, allowlist map[string]string) error {
	allowedValues := map[string]map[string][]string{}
	for kind, entries := range allowlist {
		allowedValues[kind] = map[string][]string{}
		for entry := range strings.FieldsSeq(entries) {
			column, values, isRestricted := strings.Cut(entry, "=")
			allowedValues[kind][column] = []string{}
			if isRestricted {
				allowedValues[kind][column] = strings.Split(values, "|")
			}
		}
	}
	encoded, err := json.Marshal(allowedValues)
	if err != nil {
		return err
	}
	var unknownProperty string
	err = connection.QueryRow(ctx, propertiesQuery, t.OID, string(encoded)).Scan(&unknownProperty)
	if err != nil {
		return fmt.Errorf("list the properties of %s: %w", t.QualifiedName, err)
	}
	if unknownProperty != "" {
		return unsupported.New(unsupported.UseRanges, "staging has no rule for a property of %s: %s", t.QualifiedName, unknownProperty)
	}
	return nil
}
