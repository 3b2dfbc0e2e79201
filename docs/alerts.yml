# Prometheus alert rules. They expect the scrape jobs stet-server and stet-store: see operating.md.
groups:
  - name: stet
    rules:
      - alert: StetNodeDown
        expr: up{job=~"stet-(server|store)"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it again; if its disk is lost, start it on an empty one."

      - alert: StetPartitionUnowned
        expr: sum(stet_partitions) < 24 or absent(stet_partitions) # put your --partitions here
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Some manuscripts cannot be saved, and their edits wait on the laptops. Run stet status."

      - alert: StetStoreNodeNotReady
        expr: stet_store_ready == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is not serving, so one more failure stops saving. Its /readyz says why."

      - alert: StetStoreDamaged
        expr: stet_store_damaged == 1 or increase(stet_store_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk. It copies from its peers, but check the hardware."

      - alert: StetErasureLate
        expr: stet_store_erasure_late_seconds > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps deleted text for longer than --erase-within. Its disk cannot keep up, so add store nodes."

      - alert: StetStoreElections
        expr: sum(increase(stet_store_elections_won_total[15m])) > 200
        labels: { severity: warning }
        annotations:
          summary: "The store keeps changing its leader. Look for a slow disk, a starved CPU or a lossy network."

      - alert: StetArchiveBehind
        expr: stet_archive_lag_seconds > 30 or rate(stet_archive_failures_total[6m]) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot keep the archive up to date. Saving goes on, but a cold start would wait. stet status says why."

      - alert: StetArchiveDamaged
        expr: increase(stet_archive_damaged_objects_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damage in the archive, and uploads that again. Run stet restore --check, and look for the cause."

      - alert: StetUnprotected
        expr: max(stet_archive_enabled) == 0 and time() - max(stet_backup_timestamp_seconds) > 36 * 3600
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "There is neither an archive nor a recent backup. Give the store nodes --archive."

      - alert: StetHistoryDiverged
        expr: increase(stet_diverged_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A manuscript's file did not match its log. Unless that server was just paused or cut off, a store went back in time."

      - alert: StetFileFailures
        expr: rate(stet_file_failures_total[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read or write some manuscript's file, so cuts and erasing are late. Its log names it."

      - alert: StetSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(stet_commit_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Saving takes over 50 ms at p99. Check the sync time of the stores' disks."

      - alert: StetBacklog
        expr: stet_backlog_bytes > 16e6
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} orders edits more slowly than they arrive. Add servers, or stores if commits are slow too."

      - alert: StetStuckManuscript
        expr: stet_stuck_manuscripts > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A manuscript cannot be cut, so it keeps its deleted text. stet status names it, and says what to do."

      - alert: StetSubjectLimited
        expr: rate(stet_limited_total[5m]) > 0
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "Somebody keeps meeting --limit-{{ $labels.limit }}. stet status says who: revoke them, or raise the limit."

      - alert: StetOldPin
        expr: max(stet_oldest_pin_seconds) > 30 * 86400
        labels: { severity: info }
        annotations:
          summary: "A laptop has been away for a month. That is safe, but costs storage; if it is lost, stet retire it."

      - alert: StetFileDescriptors
        expr: process_open_fds{job="stet-server"} / process_max_fds > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is running out of sockets. Raise its limit, or add servers."

      - alert: StetBackendFailing
        expr: rate(stet_access_hook_calls_total{result="failed"}[5m]) > 0 or rate(stet_webhook_calls_total{result="failed"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets no answer from your backend, so edits or webhooks are waiting. Its log says why."
