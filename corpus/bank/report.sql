SELECT count(*), pg_sleep(5) FROM holidays
