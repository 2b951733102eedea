# Example alerts for Prometheus. They expect the job "crosscut" to scrape every voter and to give
# each a "site" label; docs/monitoring.md has such a job. alerts-test.yml tests them.
groups:
  - name: crosscut-results
    rules:
      - alert: CrosscutClusteringOld
        expr: time() - max by (site) (crosscut_clustering_timestamp_seconds) > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has had no new clustering for over 26 hours."
      - alert: CrosscutNoClustering
        expr: count by (site) (crosscut_ready) unless on (site) crosscut_clustering_timestamp_seconds
        for: 26h
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has run for over 26 hours, and has no clustering."
      - alert: CrosscutStale
        expr: min by (site) (crosscut_stale) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Reads at {{ $labels.site }} are marked stale."
      - alert: CrosscutRoundRefused
        expr: max(crosscut_round_refused) == 1
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: A round was refused and no retry has published. GET /v1/rounds gives the reason.
      - alert: CrosscutRoundSlow
        expr: max(crosscut_round_running_seconds) > 15 * 60
        labels: {severity: warning}
        annotations:
          summary: A round has been running for over 15 minutes.
      - alert: CrosscutNearTrafficBound
        expr: max(crosscut_clustering_bytes / crosscut_clustering_bound_bytes) > 0.8
        labels: {severity: warning}
        annotations:
          summary: The last round used over 80% of its bytes. One that passes the bound is refused.

  - name: crosscut-sites
    rules:
      # The other rules need a voter that answers, so they are silent when none does.
      - alert: CrosscutSiteDown
        expr: max by (site) (up{job="crosscut"}) == 0 or absent(up{job="crosscut"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No voter of {{ $labels.site }} answers. Unless it is a hub that stands by, no round can run."
      - alert: CrosscutTrouble
        expr: crosscut_trouble == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $labels.kind }} trouble. 'crosscut status' says what."
      - alert: CrosscutCertificateExpiring
        expr: min by (site, holder) (crosscut_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.holder }} at {{ $labels.site }} has under 30 days left."
      - alert: CrosscutFilesShort
        expr: process_open_fds{job="crosscut"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used over 80% of its open files."
      - alert: CrosscutVoterDown
        expr: up{job="crosscut"} == 0 or crosscut_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} of {{ $labels.site }} is down or has not caught up."
      - alert: CrosscutNodeDown
        expr: max by (site, member) (crosscut_node_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} does not answer the leader of {{ $labels.site }}."
      - alert: CrosscutNoLeader
        expr: max by (site) (crosscut_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has no leader, so it takes no transfers and joins no round."
      # A lost standby stops no round, and is a trouble.
      - alert: CrosscutSiteUnreachable
        expr: >
          max by (site, peer) (crosscut_site_reachable) == 0
          unless max by (site, peer) (crosscut_site_needed) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} cannot reach {{ $labels.peer }}, so rounds are refused."
      - alert: CrosscutDiskFilling
        expr: predict_linear(crosscut_disk_free_bytes[6h], 24 * 3600) < crosscut_disk_floor_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will be too full to take transfers within a day."
      - alert: CrosscutAuditLogFailing
        expr: increase(crosscut_audit_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, so it refuses look-ups and changes."

  - name: crosscut-clients
    rules:
      - alert: CrosscutFeedSilent
        expr: sum by (site) (increase(crosscut_rows_saved_total[6h])) == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has been sent no new transfer for hours."
      - alert: CrosscutIngestFailing
        expr: >
          sum by (site) (rate(crosscut_http_requests_total{route="POST /v1/transfers", status!="200"}[5m]))
          / sum by (site) (rate(crosscut_http_requests_total{route="POST /v1/transfers"}[5m])) > 0.05
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} refuses over 5% of its batches."
      - alert: CrosscutIngestSlow
        expr: >
          histogram_quantile(0.99, sum by (site, le)
          (rate(crosscut_http_request_seconds_bucket{route="POST /v1/transfers"}[5m]))) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "One batch in a hundred waits over a second at {{ $labels.site }}."
      - alert: CrosscutTokensRefused
        expr: sum by (site) (increase(crosscut_http_requests_total{status=~"401|403"}[15m])) > 50
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is refusing many tokens. Its audit log has the addresses, most under trail=anonymous."
