SELECT count(*), pg_sleep(5) FROM exchange_rates
