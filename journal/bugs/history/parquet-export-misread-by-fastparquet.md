# fastparquet misread exports

**Found by.** A model-made input in the style of public reports. The reproduction is
`parquet-export-misread-by-fastparquet`.

**Symptom.** It returned wrong times without an error, or refused the file.

**Cause.** The files used the optional delta encodings.

**Fix.** They use the plain and the dictionary encodings. fastparquet and pyarrow then agreed on every column but
`states`, a list of records that fastparquet does not read. fastparquet gives the times in UTC without a zone.

**Tests.** `TestParquetHasOnlyEncodingsThatEveryReaderHas`.

**Cost.** Times compress less well. That was not measured.
