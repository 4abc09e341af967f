SELECT count(*), pg_sleep(5) FROM tax_rates
