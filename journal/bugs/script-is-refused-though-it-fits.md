# A small script can be killed for memory on a small, busy worker

Status: open

- **Found by:** an independent record of several users' calls under faults, on an overloaded machine
- **Showed as:** A submitted script that allocates almost nothing began, and then ended with status 125: "its driver needs 83 MiB or more, and does not fit a worker's cap of 256 MiB". No fault had touched its worker, which had one slot, a spill disk of 400 MB and a store on S3. It was one of 243 requests.
- **Cause:** Not found. The words come from `Endings.cannot_fit`, so the worker judged that the script could neither fit alone nor be paged. A script with a client takes about 83 MiB, and such a store raises the worker's overhead to about 102 MiB, which leaves about 70 MiB for all else.
- **Tried:** Three runs of the same seed on a quieter machine, with that decision traced, never reached it. Nor did a small script after pandas tasks or beside them, with or without room to page. It is not known whether 0.5 does the same.
- **Fix:** None yet. Until then, run scripts on larger workers, and give small ones `--resources scripts=0`.
- **Test:** None reproduces it yet.
