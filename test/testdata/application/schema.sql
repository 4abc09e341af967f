CREATE TABLE counters (id int PRIMARY KEY, value int NOT NULL);
INSERT INTO counters SELECT n, 0 FROM generate_series(1, 200) n;
