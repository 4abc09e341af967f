package install

// HasLoginTriggerSQL is a condition that is true if the application has an enabled event trigger on login. It works under any search_path.
const HasLoginTriggerSQL = `EXISTS (SELECT FROM pg_catalog.pg_event_trigger
	WHERE evtevent OPERATOR(pg_catalog.=) 'login' AND evtenabled OPERATOR(pg_catalog.<>) 'D')`
