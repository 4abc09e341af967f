# `\copy` decoded some bytes unlike PostgreSQL

Found by an independent model tester.

**Symptom.** BIG5, EUC-JP and KOI8-U files landed a few other characters than psql stores.

**Cause.** The tables of golang.org/x/text follow WHATWG.

**Fix.** Only single-byte encodings are accepted whose every byte decodes as in PostgreSQL.

**Cost.** A file in another encoding must be saved as UTF-8.

**Test.** `TestAcceptedEncodingsDecodeAsInPostgreSQL` in internal/sql/proposal.
