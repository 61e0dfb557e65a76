# Settings were lost in twins

Status: fixed

Tasks that seemed only to read a database, a client or a model ran in forks, and a short list of counters
said whether one had changed it. All that the list left out was lost with no word.

| Kind | What went wrong | Now |
|---|---|---|
| SQLite | Pragmas, functions, collations, limits, `text_factory` and writes to blobs were lost. Forks shared the state of `random()` | An authoriser sees each statement, and the class counts calls. Only listed ones are reads |
| boto3 | Event handlers and options were lost, and so was what a handler had collected | Its objects are compared, but for listed caches. That takes 2 ms a task |
| ONNX Runtime | Attributes and options were lost. A twin could build another model, if a link or the weights had been replaced | Compared likewise. The file is noted as it is read, and a model that draws random numbers has no twins |
| SQLAlchemy | The pool was closed in case a fork followed, so even the original lost its connection's settings | No twins |

A server keeps a connection's settings and temporary tables, and any `SELECT` may make one. So no check
here could make an engine safe.

The mistake was to list the changes, when a new kind of change must count as one. Twins have since been [deleted](forks-of-used-processes-repeat-rows.md).
