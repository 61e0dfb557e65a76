# Prometheus alerts for a cluster that is in danger, and for what the memory manager exists to prevent.
groups:
  - name: slackwater
    rules:
      # Only the leader answers, so a scrape job is down when none of its schedulers does. Give each
      # cluster a job_name that starts with "slackwater". The last line covers any other set-up.
      - alert: SlackwaterSchedulerDown
        expr: >
          max by (job) (up{job=~"slackwater.*"}) == 0
          or on () absent(slackwater_start_time_seconds)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No scheduler answers, so no job is running.
          action: Read its log and start it again; accepted jobs go on. If it runs, check the key.

      # For a cluster that shrinks to nothing when idle, add `and slackwater_wanted_workers > 0`.
      - alert: SlackwaterNoWorkers
        expr: sum without (state) (slackwater_workers) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The scheduler has no workers, so jobs wait.
          action: "`slackwater status` says which were lost, and why."

      # `increase` misses a failure that comes before a new scheduler's first scrape.
      - alert: SlackwaterJobFailed
        expr: >
          increase(slackwater_jobs_failed_total[15m]) > 0
          or (slackwater_jobs_failed_total > 0 and time() - slackwater_start_time_seconds < 900)
        labels: { severity: warning }
        annotations:
          summary: A job has failed.
          action: "`slackwater history --state failed` has its user, name and error."

      - alert: SlackwaterWorkersSilent
        expr: slackwater_workers{state="silent"} > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Workers are frozen, or the scheduler is cut off from them.
          action: "`slackwater status` names them."

      # A silent worker is dropped within seconds, and then counts as absent for an hour.
      - alert: SlackwaterWorkersLost
        expr: >
          sum without (worker) (slackwater_worker_absent)
            > 0.1 * (sum without (state) (slackwater_workers) > 0)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Over a tenth as many workers are frozen, cut off or dead as are working.
          action: "`slackwater status` says which were lost, and why."

      - alert: SlackwaterStateFolder
        expr: slackwater_state_failing > 0 or slackwater_state_full > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The scheduler's state folder is nearly full, or can't be written.
          action: "`slackwater status` names the user who has the most there."

      # A store that refuses only some requests shows as failing only part of the time.
      - alert: SlackwaterStoreFailing
        expr: avg_over_time(slackwater_store_failing[5m]) > 0.4
        labels: { severity: critical }
        annotations:
          summary: The store is failing, so results would be lost with their workers.
          action: "`slackwater status` has the error, and any right that is missing."

      - alert: SlackwaterUnprotected
        expr: slackwater_unprotected > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No standby scheduler could take over now.
          action: "`slackwater status` says whether one is behind or missing."

      - alert: SlackwaterStaleHolders
        expr: increase(slackwater_drops_unconfirmed_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Recorded holders are not answering, so copies are spilled instead of dropped.
          action: Look for frozen, overloaded or cut-off workers in `slackwater status`.

      - alert: SlackwaterResultsLost
        expr: >
          increase(slackwater_tasks_recomputed_total[15m]) > 100
          and increase(slackwater_tasks_recomputed_total[15m])
            > 0.05 * increase(slackwater_tasks_finished_total[15m])
        labels: { severity: warning }
        annotations:
          summary: Over 5% of the work is recomputation of lost results.
          action: Find out why workers are dying. `slackwater explain KEY` shows a result's fate.

      - alert: SlackwaterReplicaThrash
        expr: >
          rate(slackwater_refetched_bytes_total[10m]) > 1e6
          and rate(slackwater_refetched_bytes_total[10m])
            > 0.2 * rate(slackwater_copied_bytes_total[10m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over 20% of copying brings back results that were dropped.
          action: The hottest results don't fit together. Raise the cap, or run their jobs apart.

      - alert: SlackwaterSpillStorm
        expr: >
          rate(slackwater_paused_seconds_total[5m])
            > 0.1 * sum without (state) (slackwater_workers)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Workers are paused for over 10% of the time.
          action: "`slackwater status` gives the reasons, and the job that holds the most."

      - alert: SlackwaterSpillChurn
        expr: >
          rate(slackwater_read_back_bytes_total[30m]) > 1e7
          and increase(slackwater_read_back_bytes_total[30m])
            > 3 * max_over_time(slackwater_disk_bytes[30m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The same spilled results are being read back again and again.
          action: The working set is larger than memory. Add workers, or raise their cap.
